"""A site's training data, and its stable split into training and held-out pairs."""

import hashlib
from collections.abc import Sequence

from msgspec import Struct

from tenbridge.training.identifiers import IdentifierFilter

# (query, document text)
Pair = tuple[str, str]

_HELD_OUT_HASH_LIMIT = 2**64 // 16
_MAX_HELD_OUT_SHARE = 0.1


class SiteSample(Struct, frozen=True):
    """`texts` are documents for the statistics and the identifier probes."""

    pairs: list[Pair]
    texts: list[str]

    def remove_identifiers(self, excluded_terms: Sequence[str]) -> "SiteSample":
        """Pairs and texts that consist of identifiers alone are left out."""
        filter_text = IdentifierFilter(excluded_terms).remove_identifiers
        filtered = {text: filter_text(text) for text in set(self.texts).union(*self.pairs)}
        pairs = [(filtered[query], filtered[document]) for query, document in self.pairs]
        return SiteSample(
            [pair for pair in pairs if all(pair)], [filtered[text] for text in self.texts if filtered[text]]
        )


def split_pairs(pairs: Sequence[Pair]) -> tuple[list[Pair], list[Pair]]:
    """Return the training pairs and the held-out pairs.

    The hash of a query decides, so a held-out query stays held out in later rounds, with all its documents.
    That selects 1 in 16 queries; a small site holds out at most a tenth, and none below ten queries.
    """
    hashes = {
        query: int.from_bytes(hashlib.blake2b(query.encode(), digest_size=8).digest()) for query, _ in pairs
    }
    lowest_hashes = sorted(hashes.values())[: int(len(hashes) * _MAX_HELD_OUT_SHARE)]
    held_out_hashes = {value for value in lowest_hashes if value < _HELD_OUT_HASH_LIMIT}
    return (
        [pair for pair in pairs if hashes[pair[0]] not in held_out_hashes],
        [pair for pair in pairs if hashes[pair[0]] in held_out_hashes],
    )
