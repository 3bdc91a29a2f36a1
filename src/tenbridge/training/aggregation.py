"""The coordinator's running sum of masked updates, and the removal of its masks."""

import hashlib
import threading
from collections.abc import Collection, Mapping

import numpy as np
from numpy.typing import NDArray

from tenbridge.errors import CorruptionError
from tenbridge.protocol.training import KeyAdvertisement, RevealedShares, SignedStatement, UpdateHeader
from tenbridge.training.errors import RoundProtocolError
from tenbridge.training.masking import (
    KeyPair,
    Mask,
    apply_masks,
    compute_digest,
    derive_self_mask,
)
from tenbridge.training.payload import Payload, PayloadLayout
from tenbridge.training.secret_sharing import combine_shares
from tenbridge.training.statements import StatementVerifier


class MaskedSum:
    """Adds each site's update at most once. Thread-safe."""

    def __init__(self, base_sha256: str, layout: PayloadLayout, verifier: StatementVerifier) -> None:
        self.layout = layout
        self._base_sha256 = base_sha256
        self._verifier = verifier
        self._total = layout.create_payload()
        self._headers: dict[str, SignedStatement] = {}
        self._is_closed = False
        self._lock = threading.Lock()

    def add_update(self, site: str, signed_header: SignedStatement, payload: Payload) -> None:
        """Ignore an identical resend. Refuse a different one, and any new update after `close`."""
        header = self._verifier.open_statement(signed_header, UpdateHeader)
        if (header.site, header.base_sha256) != (site, self._base_sha256):
            raise RoundProtocolError(
                f"site={site} sent an update for site={header.site} and base_sha256={header.base_sha256}"
            )
        digest = hashlib.sha256(payload.data).hexdigest()
        if len(payload) != self.layout.byte_count or digest != header.payload_sha256:
            raise CorruptionError(f"the update of site={site} does not match sha256={header.payload_sha256}")
        with self._lock:
            if site in self._headers:
                if self._headers[site].payload != signed_header.payload:
                    raise RoundProtocolError(
                        f"site={site} already sent another update in round={header.round}"
                    )
                return
            if self._is_closed:
                raise RoundProtocolError(
                    f"the update of site={site} arrived after the survivor list was fixed"
                )
            sections = zip(*map(self.layout.split_sections, (self._total, payload)), strict=True)
            for total_words, words in sections:
                total_words += words
            self._headers[site] = signed_header

    def close(self) -> dict[str, SignedStatement]:
        """Fix the survivors, and return their signed headers ordered by site."""
        with self._lock:
            self._is_closed = True
            return dict(sorted(self._headers.items()))

    def remove_masks(self, masks: list[Mask]) -> tuple[NDArray[np.float32], NDArray[np.uint32]]:
        """Return the mean update and the summed statistics. Consumes the sum."""
        apply_masks(self._total, self.layout, masks)
        return self.layout.decode_sum(self._total, len(self._headers))


def recover_masks(
    participants: Mapping[str, KeyAdvertisement],
    masking_sites: Collection[str],
    survivors: Collection[str],
    revealed: Mapping[str, RevealedShares],
) -> list[Mask]:
    """Return the masks that cancel those left in the survivors' sum.

    Those are the survivors' self masks, and their pairwise masks with the `masking_sites` that dropped out.
    Every reconstructed seed is verified against its owner's signed advertisement.
    """
    holders = sorted(participants)
    masks = []
    for owner in masking_sites:
        seed = combine_shares(
            {holder: shares.by_owner[owner] for holder, shares in revealed.items()}, holders
        )
        if owner in survivors:
            is_verified = compute_digest(seed) == participants[owner].self_seed_digest
            masks.append(derive_self_mask(seed, subtract=True))
        else:
            keys = KeyPair(seed)
            is_verified = keys.public_key == participants[owner].mask_key
            masks += [
                keys.derive_pairwise_mask(owner, site, participants[site].mask_key) for site in survivors
            ]
        if not is_verified:
            raise CorruptionError(
                f"the shares of sites={list(revealed)} do not yield the seed of site={owner}"
            )
    return masks
