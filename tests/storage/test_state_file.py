"""A state file holds the value that was saved last."""

import asyncio

from tenbridge.storage.state_file import StateFile


def test_earlier_value_replaces_one_that_is_being_written(tmp_path):
    async def save_values():
        file = StateFile(tmp_path / "state", str)
        await file.save_value("first")
        await asyncio.gather(file.save_value("second"), file.save_value("first"))

    for _ in range(20):
        asyncio.run(save_values())
        assert StateFile(tmp_path / "state", str).value == "first"
