"""Synthetic case files for the demo.

Analysts describe a pattern in other words than the case files do, so an untrained model ranks poorly.
Each site has training pairs for only some of the patterns, so it gains from the other sites' updates.
"""

import random
from typing import NamedTuple

from tenbridge.protocol.api import DocumentLine, TrainingPairLine

_CASES_PER_PATTERN = 40
_QUERY_PREFIXES = ("", "suspected ", "cases of ", "alerts about ", "signs of ", "reports on ")
_CUSTOMERS = (
    "retailer",
    "student",
    "pensioner",
    "car dealer",
    "importer",
    "restaurant",
    "landlord",
    "courier",
)
_CITIES = ("Leeds", "Porto", "Lyon", "Graz", "Turku", "Ghent", "Bergen", "Malaga", "Brno", "Cork", "Bari")


class Pattern(NamedTuple):
    name: str
    analyst_query: str
    findings: tuple[str, ...]


class SiteData(NamedTuple):
    documents: list[DocumentLine]
    training_pairs: list[TrainingPairLine]


PATTERNS = (
    Pattern(
        "structuring",
        "smurfing",
        (
            "wire transfers split below the reporting limit",
            "repeated cash deposits just under the threshold",
            "small sums paid in at several branches",
        ),
    ),
    Pattern(
        "mule",
        "money mule",
        (
            "incoming funds forwarded abroad within hours",
            "dormant account receives payments from strangers",
            "holder keeps a commission and passes on the rest",
        ),
    ),
    Pattern(
        "takeover",
        "hijacked profile",
        (
            "password reset from an unknown device",
            "phone number swapped before a large payout",
            "new payee added after a midnight login",
        ),
    ),
    Pattern(
        "invoice",
        "business email compromise",
        (
            "supplier bank details changed by a forged letter",
            "urgent instruction imitating the director",
            "invoice settled to a lookalike vendor",
        ),
    ),
    Pattern(
        "credit",
        "bust-out scheme",
        (
            "credit line raised and then fully drawn",
            "borrower vanished after a perfect repayment record",
            "bounced cheques inflated the available balance",
        ),
    ),
    Pattern(
        "card",
        "skimming ring",
        (
            "cloned cards used at distant cash machines",
            "tampered terminal copied the magnetic stripe",
            "hidden camera recorded the keypad",
        ),
    ),
)


def create_site_data(site_index: int, site_count: int) -> SiteData:
    """Return a site's case files of all patterns, and training pairs for its share of the patterns."""
    generator = random.Random(site_index)
    data = SiteData([], [])
    for pattern_index, pattern in enumerate(PATTERNS):
        for _ in range(_CASES_PER_PATTERN):
            first, second = generator.sample(pattern.findings, 2)
            text = f"{generator.choice(_CUSTOMERS)} in {generator.choice(_CITIES)}: {first}; {second}"
            document_id = f"case-{site_index}{len(data.documents):03}"
            data.documents.append(DocumentLine(document_id, text, {"pattern": pattern.name}))
            if (pattern_index + site_index) % site_count < site_count // 2:
                query = generator.choice(_QUERY_PREFIXES) + pattern.analyst_query
                data.training_pairs.append(TrainingPairLine(query, document_id))
    return data
