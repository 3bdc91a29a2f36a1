"""A repeated reservation is answered from a linearizable read."""

import asyncio
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from tenbridge.errors import UnavailableError
from tenbridge.node.state.rollout import SiteControl
from tenbridge.protocol.versions import Reservation, ReservationReply, Signed, WitnessStatus
from tenbridge.rollout.witness import WitnessState

RESERVATION = Reservation("epoch", 1, bytes(16))


def repeat_reservation(witness, read_effect, require_verified_history=lambda: None):
    witness.reserve_number(RESERVATION)
    replica = Mock(log=Mock(confirm_read=AsyncMock(side_effect=read_effect)))
    replica.state.control.witness, replica.state.applied_term = witness, 1
    replica.commit_command = AsyncMock(
        side_effect=lambda command: witness.reserve_number(command.reservation)
    )
    replica.state.control.record = Signed(b"", b"")
    replica.require_verified_history = require_verified_history
    control = SiteControl(MagicMock(), Mock(get_replica=lambda _: replica), Mock(), Mock(), Mock(), Mock())
    return asyncio.run(control._commit_reservation(Mock(), RESERVATION))


def test_repeated_epoch_is_accepted():
    assert repeat_reservation(WitnessState(), None) == ReservationReply(True, 1)


def test_stale_replica_refuses_a_superseded_epoch():
    witness = WitnessState()
    reply = repeat_reservation(witness, lambda: witness.reserve_number(Reservation("epoch", 2, bytes(16))))
    assert reply == ReservationReply(False, 2)


def test_reply_of_a_recovering_site_says_so():
    assert repeat_reservation(WitnessState(is_recovering=True), None).status == WitnessStatus(0, True)


def test_replica_whose_disk_may_be_old_confirms_no_epoch():
    with pytest.raises(UnavailableError):
        repeat_reservation(
            WitnessState(), None, Mock(side_effect=UnavailableError("no gateway has reported"))
        )


def test_isolated_replica_confirms_no_epoch():
    with pytest.raises(UnavailableError):
        repeat_reservation(WitnessState(), UnavailableError("no majority confirmed the read"))
