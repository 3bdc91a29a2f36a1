"""A site's training data, and its stable split into training and held-out pairs."""

import hashlib
from collections import defaultdict
from collections.abc import Sequence

from msgspec import Struct

from tenbridge.training.identifiers import IdentifierFilter

# (query, document text)
Pair = tuple[str, str]

# Nodes truncate a sampled document to this length. No rule recognises the start of an identifier that the
# truncation splits, so the end of such a text is discarded after its identifiers have been removed.
MAX_TEXT_CHARACTERS = 8_192
_DISCARDED_CHARACTER_COUNT = 512

_HELD_OUT_HASH_LIMIT = 2**64 // 16
_MAX_HELD_OUT_SHARE = 0.1


class SiteSample(Struct, frozen=True):
    """`texts` are documents for the statistics and the identifier probes.

    In `negative_pairs`, an analyst has marked the document as not relevant.
    """

    pairs: list[Pair]
    texts: list[str]
    negative_pairs: list[Pair] = []

    def remove_identifiers(self, excluded_terms: Sequence[str]) -> "SiteSample":
        """Pairs and texts that consist of identifiers alone are left out."""
        identifier_filter = IdentifierFilter(excluded_terms)

        def filter_text(text: str) -> str:
            remainder = identifier_filter.remove_identifiers(text)
            return remainder[:-_DISCARDED_CHARACTER_COUNT] if len(text) == MAX_TEXT_CHARACTERS else remainder

        filtered = {
            text: filter_text(text) for text in set(self.texts).union(*self.pairs, *self.negative_pairs)
        }

        def filter_pairs(pairs: list[Pair]) -> list[Pair]:
            return [
                (filtered[query], filtered[text])
                for query, text in pairs
                if filtered[query] and filtered[text]
            ]

        texts = [filtered[text] for text in self.texts if filtered[text]]
        return SiteSample(filter_pairs(self.pairs), texts, filter_pairs(self.negative_pairs))


def split_pairs(pairs: Sequence[Pair], *, by_query: bool = False) -> tuple[list[Pair], list[Pair]]:
    """Return the training pairs and the held-out pairs.

    The hash of a document's text selects 1 in 16 documents, which therefore stay out of training in later
    rounds too. A small site holds out at most a tenth, and none below ten documents. One pseudo-random
    document of each query decides whether the query is held out. The two lists share no query and no
    document, so a pair of which only one side is held out is in neither.

    `by_query` selects queries instead, with all their pairs, as release 0.1.0 did.
    """
    if by_query:
        queries = _select_held_out_texts({query: _hash_text(query) for query, _ in pairs})
        return [pair for pair in pairs if pair[0] not in queries], [
            pair for pair in pairs if pair[0] in queries
        ]
    hashes = {document: _hash_text(document) for document in {document for _, document in pairs}}
    documents = _select_held_out_texts(hashes)
    options_by_query = defaultdict(list)
    for query, document in pairs:
        options_by_query[query].append((_hash_text(f"{hashes[document]} {query}"), document in documents))
    queries = {query for query, options in options_by_query.items() if min(options)[1]}
    return (
        [pair for pair in pairs if pair[0] not in queries and pair[1] not in documents],
        [pair for pair in pairs if pair[0] in queries and pair[1] in documents],
    )


def select_negative_pairs(sample: SiteSample, training_pairs: Sequence[Pair]) -> list[Pair]:
    """Return the negative pairs that have no query or document which `split_pairs` has held out."""
    held_out_texts = set().union(*sample.pairs).difference(*training_pairs)
    return [pair for pair in sample.negative_pairs if held_out_texts.isdisjoint(pair)]


def _select_held_out_texts(hashes: dict[str, int]) -> set[str]:
    candidates = sorted(hashes, key=hashes.__getitem__)[: int(len(hashes) * _MAX_HELD_OUT_SHARE)]
    return {text for text in candidates if hashes[text] < _HELD_OUT_HASH_LIMIT}


def _hash_text(text: str) -> int:
    return int.from_bytes(hashlib.blake2b(text.encode(), digest_size=8).digest())
