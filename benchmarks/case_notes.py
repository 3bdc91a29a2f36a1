"""A corpus of templated case notes: a small vocabulary, and customers and accounts that recur within a case.

It has the interface of the synthetic `Corpus`, and is likewise a function of (seed, site, document index).
"""

# ruff: noqa: SIM905

import functools
import re
from collections import Counter
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from benchmarks.corpus import (
    DOCUMENTS_PER_CASE,
    BaseCorpus,
    Hashes,
    Integers,
    QueryKind,
    QueryPlan,
    compute_hashes,
    create_zipf_table,
    extract_bits,
)

# Each topic has two names, which queries use, and the observations that its notes make.
_TOPICS = [
    line.split("|")
    for line in """\
structuring|smurfing|cash deposits just below the reporting threshold|several deposits at different branches on one day|split payments that avoid identification
money mule|mule account|incoming funds forwarded within hours|credits from unrelated individuals|a student profile with high turnover
account takeover|hijacked login|a password reset from a new device|changed contact details before a transfer|logins from an unusual location
romance scam|dating fraud|payments to a partner met online|repeated emergency transfers abroad|a loan taken to help an online acquaintance
invoice redirection|mandate fraud|changed supplier bank details|a spoofed email from a vendor|an urgent payment to a new beneficiary
card testing|stolen cards|many small declined authorisations|online purchases at unfamiliar merchants|a burst of card not present payments
trade based laundering|over invoicing|invoices that exceed the market price|shipping documents that do not match the goods|amended letters of credit
shell company|front company|no staff or premises|nominee directors at a shared address|round transfers between related entities
sanctions evasion|embargo breach|payments routed through an intermediary bank|removed originator information|a counterparty owned by a listed person
crypto cash out|virtual asset layering|frequent transfers to an exchange|proceeds from a mixing service|rapid conversion of tokens to cash
investment scam|ponzi scheme|promises of guaranteed returns|payouts funded by new investors|transfers to an unlicensed broker
identity theft|synthetic identity|a forged passport at onboarding|one phone number on several applications|an address that cannot be verified
elder abuse|vulnerable customer|a carer making large withdrawals|a new power of attorney|savings drained over a few weeks
cheque fraud|cheque kiting|altered cheques from a closed account|withdrawals against uncleared funds|duplicate cheque deposits by phone
tax evasion|undeclared income|business takings paid into a personal account|transfers to an offshore trust|turnover far above the tax return
payroll fraud|ghost employees|several salaries paid to one account|wages for staff who have left|payroll changes without approval
loan fraud|false application|falsified payslips and statements|a default on the first instalment|loan proceeds withdrawn at once
bribery|corrupt official|consultancy fees without a contract|payments to relatives of a minister|gifts before a public tender
human trafficking|labour exploitation|wages withdrawn by one person|many workers at a single address|late night payments for hotels and travel
gambling abuse|casino laundering|chips bought with cash and barely played|large stakes on both outcomes|winnings paid to a third party
terrorist financing|charity diversion|donations sent to a conflict zone|small transfers to many recipients|collections without a registered charity
phishing|smishing|a link in a fake text message|a passcode disclosed to a caller|credentials entered on a cloned website
insider fraud|staff misconduct|dormant accounts viewed by an employee|manual refunds outside working hours|overridden limits without approval
property laundering|mortgage fraud|a deposit from an unknown source|a quick resale at an inflated price|early repayment of a mortgage in cash
chargeback abuse|refund fraud|disputes after confirmed delivery|refunds to a different card|returns without a matching sale
unlicensed remittance|hawala|pooled cash sent overseas in bulk|payments on behalf of many people|references that name foreign recipients
drug proceeds|narcotics cash|worn notes in small denominations|cash paid in far from home|frequent car hire and prepaid phones
benefit fraud|grant abuse|benefits for several claimants|a support grant for a dormant business|claims under different names
impersonation scam|safe account scam|a caller posing as the police|savings moved to a supposedly safe account|pressure to mislead branch staff
bust out|credit abuse|limits exhausted after a clean history|repayments that later bounced|purchases of goods that resell easily
carousel fraud|missing trader|circular sales of electronics|large refunds of value added tax|a supplier that vanished after one quarter
ransomware|extortion payment|an urgent purchase of cryptocurrency|a payment through an incident response firm|a demand received after an outage
""".splitlines()  # noqa: E501
]
_OPENINGS = (
    "Alert raised on {date} for customer {name} after {first}.",
    "Review of {name}, {occupation} in {city}, opened on {date} because of {first}.",
    "The {city} branch referred {name} on {date}, reporting {first}.",
    "Transaction monitoring flagged {name} for {first}.",
)
_FINDINGS = (
    "The activity shows {second} and is consistent with {topic}.",
    "The analyst found {second}, which suggests {topic}.",
    "Further checks revealed {second}.",
    "There is also evidence of {second} over the last {count} weeks.",
)
_DETAILS = (
    "A total of {amount} {currency} was sent to {counterparty} by {channel}.",
    "The customer received {count} payments from {counterparty} in {month}.",
    "Funds of {amount} {currency} were moved to {country} by {channel}.",
    "The customer was contacted by phone and could not explain the source of the funds.",
    "The customer stated that the payments relate to a family matter.",
    "No adverse media was found for the customer or the counterparty.",
    "The activity is not in line with the expected profile of the customer.",
    "Identity documents on file were checked and are up to date.",
    "A previous alert in {month} was closed without further action.",
    "The counterparty {counterparty} is based in {country} and is not known to the bank.",
    "Statements for the last {count} months were requested and reviewed.",
    "The risk rating of the customer was raised from medium to high.",
    "The relationship manager in {city} has no further information.",
    "Most of the transactions were made by {channel} outside business hours.",
    "The balance fell to {amount} {currency} by the end of {month}.",
    "Screening against sanctions and watch lists returned no match.",
)
_ACCOUNT_SENTENCE = "The transactions were made on account {account}."
_OUTCOMES = (
    "The case was escalated to the money laundering reporting officer.",
    "A suspicious activity report was filed and the account remains under monitoring.",
    "The alert was closed as a false positive.",
    "The account was frozen pending further investigation.",
)
_CITIES = """
London Manchester Leeds Glasgow Bristol Cardiff Belfast Dublin Hamburg Munich Lyon Marseille Milan Turin
Madrid Valencia Porto Antwerp Rotterdam Utrecht Vienna Zurich Geneva Prague Warsaw Krakow Oslo Bergen Malmo
Aarhus Tampere Riga
""".split()
_COUNTRIES = """
Cyprus Malta Turkey Nigeria Ghana Panama Singapore China Latvia Estonia Lebanon Brazil Mexico India Thailand
Georgia
""".split()
_OCCUPATIONS = """
student retiree builder nurse driver consultant trader landlord
""".split()
_CHANNELS = ("wire transfer", "mobile banking", "debit card", "standing order")
_CURRENCIES = ("EUR", "GBP", "USD", "CHF")
_MONTHS = """
January February March April May June July August September October November December
""".split()
_SYLLABLES = """
ba ber co dan del fer gan har ian jo ka lin mar mo na nor o pe ra ri sa sen ta ton u va vic wil ya zi el is
""".split()
_FIRST_NAME_COUNT, _SURNAME_COUNT = 1_000, 30_000
_MIN_DETAIL_COUNT, _MAX_DETAIL_COUNT = 1, 4


class ShortQueryStyle(IntEnum):
    TOPIC = 0
    NAME = 1
    NAME_AND_TOPIC = 2
    ACCOUNT = 3


_STYLE_SHARES = (0.45, 0.25, 0.15, 0.15)


class _Cases(NamedTuple):
    """For each note, its own key and the attributes of its case."""

    note_key: Hashes
    key: Hashes
    topic: Integers


class CaseNotes(BaseCorpus):
    def __init__(self, seed: int) -> None:
        self.seed = seed
        self._key = compute_hashes(np.array([seed], np.uint64), 2)
        self._topic_ranks = create_zipf_table(len(_TOPICS), 3, 16)
        self._first_names = self._create_names(_FIRST_NAME_COUNT, 2, 10)
        self._surnames = self._create_names(_SURNAME_COUNT, 3, 50)
        templates = " ".join((*_OPENINGS, *_FINDINGS, *_DETAILS, *_OUTCOMES)).lower()
        words = re.findall(r"[a-z]+", re.sub(r"{\w+}", "", templates))
        self._words_by_frequency = [word for word, _ in Counter(words).most_common()]

    def generate_texts(self, site: ArrayLike, indices: ArrayLike) -> list[str]:
        return [template.format_map(fields) for template, fields in self._describe_notes(site, indices)]

    def list_names(self, site: ArrayLike, indices: ArrayLike) -> list[list[str]]:
        """Return each note's customer, and its counterparty if the text names that."""
        return [
            [fields[key] for key in ("name", "counterparty") if f"{{{key}}}" in template]
            for template, fields in self._describe_notes(site, indices)
        ]

    def compute_topics(self, sites: ArrayLike, indices: ArrayLike) -> Integers:
        return self._describe_cases(sites, indices).topic

    def find_accounts(self, sites: ArrayLike, indices: ArrayLike) -> NDArray[np.bool_]:
        return extract_bits(self._describe_cases(sites, indices).note_key, 0, 1) == 0

    def generate_query_texts(self, plan: QueryPlan, random: np.random.Generator) -> list[str]:
        """A long query is another note of the source's case. `last_word=0` appends no word."""
        sites, indices, kinds, last_word = plan
        sites, indices = np.broadcast_arrays(sites, np.asarray(indices, np.int64))
        styles = random.choice(len(ShortQueryStyle), len(kinds), p=_STYLE_SHARES)
        styles[kinds == QueryKind.IDENTIFIER] = ShortQueryStyle.ACCOUNT
        texts = self.generate_short_queries(sites, indices, styles, random)
        long_positions = np.flatnonzero(kinds == QueryKind.LONG)
        cases = self._describe_cases(sites[long_positions], indices[long_positions])
        new_keys = random.integers(1 << 63, size=len(long_positions)).astype(np.uint64)
        notes = self._choose_sentences(cases._replace(note_key=new_keys))
        for position, (template, fields) in zip(long_positions.tolist(), notes, strict=True):
            texts[position] = template.format_map(fields)
        suffix = ""
        while last_word:
            last_word, rank = divmod(last_word - 1, len(self._words_by_frequency))
            suffix += f"; {self._words_by_frequency[rank]}"
        return [text + suffix for text in texts]

    def generate_short_queries(
        self, sites: ArrayLike, indices: ArrayLike, styles: Integers, random: np.random.Generator
    ) -> list[str]:
        texts = []
        notes, draws = self._describe_notes(sites, indices), random.integers(60, size=(len(styles), 3))
        for (_, fields), style, (subject_draw, first_draw, second_draw) in zip(
            notes, styles.tolist(), draws.tolist(), strict=True
        ):
            subject = fields[("topic", "synonym", "first", "second")[subject_draw % 4]]
            if style == ShortQueryStyle.TOPIC:
                context = fields[("city", "country", "occupation", "channel")[first_draw % 4]]
                extra = ("", fields["month"], fields["currency"], "customer", "suspicious")[second_draw % 5]
                texts.append(f"{subject} {context} {extra}".rstrip())
            elif style == ShortQueryStyle.ACCOUNT:
                texts.append(("", "account ", "payments on account ")[first_draw % 3] + fields["account"])
            elif style == ShortQueryStyle.NAME:
                texts.append(("", "customer ", "alerts for ")[first_draw % 3] + fields["name"])
            else:
                texts.append(f"{fields['name']} {subject}")
        return texts

    def _create_names(self, count: int, syllable_count: int, offset: float) -> list[str]:
        """A table that maps 18 uniform bits to a Zipf-distributed name."""
        hashes = compute_hashes(compute_hashes(self._key, -syllable_count), np.arange(count))
        syllables = np.stack([extract_bits(hashes, 5 * index, 5) for index in range(syllable_count)], axis=1)
        names = ["".join(_SYLLABLES[each] for each in row).capitalize() for row in syllables.tolist()]
        return [names[rank] for rank in create_zipf_table(count, offset, 18).tolist()]

    def _describe_cases(self, sites: ArrayLike, indices: ArrayLike) -> _Cases:
        site_keys, indices = compute_hashes(self._key, sites), np.asarray(indices, np.int64)
        keys = compute_hashes(compute_hashes(site_keys, -1), indices // DOCUMENTS_PER_CASE)
        # Half of the cases follow the common ranking of topics, the others the site's rotation of it.
        rotations = extract_bits(site_keys, 0, 16) * extract_bits(keys, 16, 1)
        topics = (self._topic_ranks[extract_bits(keys, 0, 16)] + rotations) % len(_TOPICS)
        return _Cases(compute_hashes(site_keys, indices), keys, topics)

    def _describe_notes(self, sites: ArrayLike, indices: ArrayLike) -> list[tuple[str, dict[str, str]]]:
        return self._choose_sentences(self._describe_cases(sites, indices))

    def _choose_sentences(self, cases: _Cases) -> list[tuple[str, dict[str, str]]]:
        """Return each note's template and the values of its fields."""
        notes = []
        columns = (
            cases.topic,
            compute_hashes(cases.key, 1),
            compute_hashes(cases.key, 2),
            cases.note_key,
            compute_hashes(cases.note_key, 1),
        )
        for topic, customer, account, layout, values in zip(
            *(each.tolist() for each in columns), strict=True
        ):
            name, synonym, *observations = _TOPICS[topic]
            detail_count = _MIN_DETAIL_COUNT + (layout >> 8) % (_MAX_DETAIL_COUNT - _MIN_DETAIL_COUNT + 1)
            first_detail, detail_step = layout >> 12 & 15, layout >> 16 & 15 | 1
            sentences = [_OPENINGS[layout >> 1 & 3], _FINDINGS[layout >> 3 & 3]]
            sentences += [_DETAILS[(first_detail + each * detail_step) & 15] for each in range(detail_count)]
            if not layout & 1:
                sentences.append(_ACCOUNT_SENTENCE)
            sentences.append(_OUTCOMES[layout >> 5 & 3])
            first, month = (layout >> 20 & 255) % 3, (layout >> 28 & 255) % 12
            fields = {
                "name": self._format_name(customer),
                "city": _CITIES[customer >> 36 & 31],
                "occupation": _OCCUPATIONS[customer >> 41 & 7],
                "country": _COUNTRIES[customer >> 44 & 15],
                "currency": _CURRENCIES[customer >> 48 & 3],
                "account": str(10**9 + account % (9 * 10**9)),
                "topic": name,
                "synonym": synonym,
                "first": observations[first],
                "second": observations[(first + 1 + (layout >> 7 & 1)) % 3],
                "month": _MONTHS[month],
                "date": f"{2019 + (layout >> 36 & 7)}-{month + 1:02}-{1 + (layout >> 39 & 255) % 28:02}",
                "channel": _CHANNELS[layout >> 47 & 3],
                "count": str(2 + (layout >> 49 & 15)),
                "counterparty": self._format_name(values),
                "amount": f"{50 * (2 + (values >> 36) % 2_000):,}",
            }
            notes.append((" ".join(sentences), fields))
        return notes

    def _format_name(self, draw: int) -> str:
        return f"{self._first_names[draw & 0x3FFFF]} {self._surnames[draw >> 18 & 0x3FFFF]}"


@functools.cache
def get_case_notes(seed: int) -> CaseNotes:
    return CaseNotes(seed)
