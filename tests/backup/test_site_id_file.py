"""A gateway reports only an intact site id, because any other one closes the site."""

import asyncio
import errno
from unittest.mock import AsyncMock, Mock

import pytest

from tenbridge.gateway.site_id import SiteIdWitness
from tenbridge.protocol.data_loss import create_random_id


def read_reported_id(directory, site_id):
    """Start a witness, answer its first call with `site_id`, and return the id that it sent."""
    site, tasks = Mock(call_leader=AsyncMock(return_value=site_id)), Mock()
    SiteIdWitness(directory, site, tasks)
    asyncio.run(tasks.run_periodically.call_args.args[0]())
    return site.call_leader.call_args.args[2]


def test_first_site_id_is_kept_across_restarts(tmp_path):
    site_id = create_random_id()
    assert read_reported_id(tmp_path, site_id) == ""
    assert [read_reported_id(tmp_path, create_random_id()) for _ in range(2)] == [site_id] * 2


@pytest.mark.parametrize("is_upgraded", [False, True])
@pytest.mark.parametrize("damaged_content", [b"1123456789abcdef", b"\xff123456789abcdef", b"0123", b""])
def test_damaged_site_id_is_learned_again(tmp_path, damaged_content, is_upgraded):
    site_id, path = "0123456789abcdef", tmp_path / "site-id"
    if is_upgraded:
        path.write_text(site_id)
    assert read_reported_id(tmp_path, site_id) == (site_id if is_upgraded else "")
    path.write_bytes(damaged_content)
    assert read_reported_id(tmp_path, site_id) == ""
    assert read_reported_id(tmp_path, site_id) == path.read_text() == site_id


def test_file_of_an_earlier_release_is_used_although_the_disk_is_full(tmp_path, monkeypatch):
    (tmp_path / "site-id").write_text("0123456789abcdef")
    error = OSError(errno.ENOSPC, "No space left on device")
    monkeypatch.setattr("tenbridge.gateway.site_id.write_atomically", Mock(side_effect=error))
    site, tasks = AsyncMock(), Mock()
    SiteIdWitness(tmp_path, site, tasks)
    asyncio.run(tasks.run_periodically.call_args.args[0]())
    assert "0123456789abcdef" in site.call_leader.call_args.args
