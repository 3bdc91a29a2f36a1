import pytest

from tenbridge.errors import CorruptionError
from tenbridge.storage.generation import add_generation_checksum, read_generation


def test_every_flipped_bit_is_detected_also_in_the_file_of_an_earlier_release(tmp_path):
    path = tmp_path / "generation"
    path.write_text("1799493000000\n")
    add_generation_checksum(tmp_path)
    assert read_generation(tmp_path) == 1799493000000
    content = path.read_bytes()
    for bit in range(8 * len(content)):
        path.write_bytes((int.from_bytes(content) ^ 1 << bit).to_bytes(len(content)))
        with pytest.raises(CorruptionError, match="copy it from another node"):
            read_generation(tmp_path)
