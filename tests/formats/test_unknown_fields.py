"""A field or tag of a later release is refused, and never dropped silently."""

import msgspec
import pytest

from tenbridge.protocol.search import SearchOptions, Selection
from tenbridge.replication.messages import CampaignRequest, decode_messages
from tenbridge.storage.commands import FenceCommand, decode_command

encode = msgspec.msgpack.encode


def append_field(value):
    return [*msgspec.to_builtins(value), "surplus"]


def test_command_with_a_surplus_field_is_refused():
    assert decode_command(encode(FenceCommand(3))) == FenceCommand(3)
    with pytest.raises(msgspec.ValidationError):
        decode_command(encode(append_field(FenceCommand(3))))


def test_unknown_replication_message_spares_those_of_other_shards():
    first, last = CampaignRequest(0, 5), CampaignRequest(3, 5)
    payload = encode([first, [127, 1], append_field(CampaignRequest(2, 5)), last])
    assert decode_messages(payload) == [first, last]


@pytest.mark.parametrize("value", [SearchOptions(), Selection()])
def test_search_with_a_surplus_option_is_refused(value):
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(encode(append_field(value)), type=type(value))
