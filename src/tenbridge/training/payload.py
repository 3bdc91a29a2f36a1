"""The integer encoding of a site's contribution, chosen so that the sum over all sites cannot overflow."""

from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from tenbridge.errors import CorruptionError

# Each coordinate of an update is clipped to this magnitude.
MAX_COORDINATE = 1.0
# Up to this many sites, 16-bit words leave each site at least 511 quantization levels per sign.
MAX_SITES_FOR_16_BITS = 64
# Quantizing in blocks keeps the float64 temporaries in the CPU cache.
_BLOCK_SIZE = 1 << 15

Payload = NDArray[np.uint8]


class PayloadLayout(Struct, frozen=True):
    """A payload is a 32-bit check word, the 32-bit statistics, and the quantized update.

    Each of the two sums of a round leaves the other one's section empty.

    Payloads and masks are added word by word, modulo the word size. Every site sets the check word to 1, so
    it equals the number of contributors exactly when all masks were removed.
    """

    site_count: int
    statistics_size: int
    parameter_count: int

    @property
    def byte_count(self) -> int:
        return self._update_offset + self.parameter_count * self._update_type.itemsize

    @property
    def _update_offset(self) -> int:
        return 4 * (1 + self.statistics_size)

    @property
    def _update_type(self) -> np.dtype[Any]:
        return np.dtype("<i2" if self.site_count <= MAX_SITES_FOR_16_BITS else "<i4")

    @property
    def _max_level(self) -> int:
        return int(np.iinfo(self._update_type).max) // self.site_count

    def create_payload(self) -> Payload:
        return np.zeros(self.byte_count, np.uint8)

    def split_sections(self, payload: Payload) -> tuple[NDArray[Any], NDArray[Any]]:
        """Return views of the 32-bit counters and of the update's words."""
        offset = self._update_offset
        return payload[:offset].view("<u4"), payload[offset:].view(self._update_type)

    def encode_contribution(
        self, update: NDArray[np.float32], statistics: NDArray[np.uint32], generator: np.random.Generator
    ) -> Payload:
        """Clip the finite `update` and round it stochastically, which adds no bias and keeps zeros."""
        payload = self.create_payload()
        counters, levels = self.split_sections(payload)
        counters[0] = 1
        counters[1:] = np.minimum(statistics, np.iinfo(np.uint32).max // self.site_count)
        for start in range(0, self.parameter_count, _BLOCK_SIZE):
            block = slice(start, start + _BLOCK_SIZE)
            scaled = np.multiply(update[block], self._max_level / MAX_COORDINATE, dtype=np.float64)
            scaled += generator.random(len(scaled), np.float32)
            levels[block] = np.floor(scaled).clip(-self._max_level, self._max_level)
        return payload

    def decode_sum(
        self, payload: Payload, contributor_count: int
    ) -> tuple[NDArray[np.float32], NDArray[np.uint32]]:
        """Return the mean update and the summed statistics of an unmasked sum."""
        counters, levels = self.split_sections(payload)
        if counters[0] != contributor_count:
            raise CorruptionError(
                f"the masks did not cancel: check_word={counters[0]}, contributor_count={contributor_count}"
            )
        scale = MAX_COORDINATE / (self._max_level * contributor_count)
        return np.multiply(levels, scale, dtype=np.float32), counters[1:]
