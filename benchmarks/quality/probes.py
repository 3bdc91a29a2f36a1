"""Queries that analysts type to find one document: a rare word, a name, and misspellings of a name."""

import random
import re
import string
from collections import defaultdict
from collections.abc import Mapping

# (query, id of the only document that holds the word or name)
Probe = tuple[str, str]

PROBES_PER_KIND = 200


def create_probes(documents: Mapping[str, str], seed: int) -> dict[str, list[Probe]]:
    """A name is a capitalised word inside a sentence, and a full name has another such word before it."""
    generator = random.Random(seed)
    holders = defaultdict(set)
    for document_id, text in documents.items():
        for word in re.findall(r"[^\W_]+", text.casefold()):
            holders[word].add(document_id)

    def sample_matches(pattern: str) -> list[Probe]:
        probes = {
            (match, document_id)
            for document_id, text in documents.items()
            for match in re.findall(pattern, text)
            if len(holders[match.split()[-1].casefold()]) == 1
        }
        return generator.sample(sorted(probes), min(PROBES_PER_KIND, len(probes)))

    def misspell_probes(probes: list[Probe]) -> list[Probe]:
        return [
            (" ".join(_misspell_word(word, generator) for word in query.split()), document_id)
            for query, document_id in probes
        ]

    names = sample_matches(r"(?<=[a-z,] )[A-Z][a-z]{5,}\b")
    full_names = sample_matches(r"(?<=[a-z,] )[A-Z][a-z]{3,} [A-Z][a-z]{5,}\b")
    return {
        "word": sample_matches(r"\b[A-Za-z]{4,}\b"),
        "name": names,
        "misspelt name": misspell_probes(names),
        "reordered full name": [(", ".join(name.split()[::-1]), holder) for name, holder in full_names],
        "full name, both words misspelt": misspell_probes(full_names),
    }


def _misspell_word(word: str, generator: random.Random) -> str:
    """Insert, delete, substitute or transpose at one random index after the first."""
    index, letter = generator.randrange(1, len(word) - 1), generator.choice(string.ascii_lowercase)
    first, second = word[index : index + 2]
    replacement = generator.choice([letter + first + second, second, letter + second, second + first])
    return word[:index] + replacement + word[index + 2 :]
