"""A loaded encoder takes no page fault on its weights, which would delay the searches after a cutover."""

import re
from pathlib import Path

from tenbridge.encoder.hashed import create_hashed_encoder
from tenbridge.encoder.loading import load_encoder


def test_loading_maps_every_page_of_the_weights(tmp_path):
    path = tmp_path / "model.safetensors"
    path.write_bytes(create_hashed_encoder(65_536).serialize())
    encoder = load_encoder(path, for_server=True)
    mapping = Path("/proc/self/smaps").read_text().split(f"{path.resolve()}\n")[1]
    resident_bytes = 1024 * int(re.search(r"^Rss: +(\d+)", mapping, re.MULTILINE)[1])
    assert resident_bytes >= path.stat().st_size > 2 * 65_536 * encoder.dimension
