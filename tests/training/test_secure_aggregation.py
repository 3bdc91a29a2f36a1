import numpy as np
import pytest
from msgspec.structs import replace

from tenbridge.errors import CorruptionError, UnreachableError
from tenbridge.protocol.training import (
    Abstention,
    ConfirmStep,
    EncryptedShares,
    MaskStep,
    RevealedShares,
    ShareStep,
    UnmaskStep,
)
from tenbridge.training.coordinator_round import MAX_STEP_FAILURES, Phase
from tenbridge.training.errors import RoundFailedError, RoundProtocolError, StepFailedError
from tenbridge.training.payload import PayloadLayout
from tenbridge.training.secret_sharing import SHARE_BYTES
from tests.training.support import SITES, ModelRound, get_signer

AGGREGATION_PHASES = list(Phase)[:-1]


@pytest.mark.parametrize("site_count", [1, 2, 3, 7])
@pytest.mark.parametrize("send_count", [1, 3])
def test_each_update_counts_once(site_count, send_count):
    model = ModelRound(site_count)
    model.run_phases(send_count=send_count)
    assert model.coordinator.contributors == SITES[:site_count]
    assert model.policy.has_private_updates == (site_count >= 3)
    model.check_aggregate()


@pytest.mark.parametrize("phase", AGGREGATION_PHASES)
def test_under_a_third_of_the_sites_may_drop_out_in_any_phase(phase):
    model = ModelRound(10)
    model.run_phases(dropouts={phase: SITES[:3]})
    has_uploaded = phase in (Phase.CONFIRM, Phase.UNMASK)
    assert model.coordinator.contributors == (SITES[:10] if has_uploaded else SITES[3:10])
    model.check_aggregate()


@pytest.mark.parametrize("phase", AGGREGATION_PHASES)
def test_round_fails_with_exactly_two_thirds_of_the_sites(phase):
    with pytest.raises(RoundFailedError, match=f"needs 7 sites in phase={phase}.*site-02: unreachable"):
        ModelRound(9).run_phases(dropouts={phase: SITES[:3]})


def test_forty_sites_at_extreme_values_with_dropouts_in_every_phase():
    model = ModelRound(40)
    for site in model.sites.values():
        site.update = np.resize(np.float32([3e38, -3e38]), model.layout.parameter_count)
    model.run_phases(dropouts={phase: SITES[index:13:5] for index, phase in enumerate(AGGREGATION_PHASES)})
    assert len(model.coordinator.contributors) == 31
    model.check_aggregate()


@pytest.mark.parametrize("site_count", [1, 40, 64, 65, 1000])
def test_sum_of_extreme_values_does_not_overflow(site_count):
    layout = PayloadLayout(site_count, statistics_size=1, parameter_count=4)
    update = np.float32([3e38, -3e38, 1, 0])
    payload = layout.encode_contribution(update, np.uint32([2**32 - 1]), np.random.default_rng(0))
    for section in layout.split_sections(payload):
        section *= site_count
    mean_update, statistics = layout.decode_sum(payload, site_count)
    np.testing.assert_allclose(mean_update, [1, -1, 1, 0], rtol=1e-6)
    assert statistics[0] > 2**32 - 1 - site_count


def test_rounding_keeps_values_far_below_one_level_on_average():
    layout = PayloadLayout(40, statistics_size=0, parameter_count=200_000)
    update = np.full(layout.parameter_count, 1e-4, np.float32)
    payload = layout.encode_contribution(update, np.uint32([]), np.random.default_rng(0))
    assert layout.decode_sum(payload, 1)[0].mean() == pytest.approx(1e-4, rel=0.05)


def test_masked_payload_of_a_zero_update_has_no_zero_words():
    model = ModelRound(3)
    site = model.sites[SITES[0]]
    site.update[:] = 0
    site.statistics[:] = 0
    model.run_phases(Phase.MASK)
    assert all(section.all() for section in model.layout.split_sections(site.masked_payload))


def test_abstaining_sites_do_not_count_toward_the_threshold():
    model = ModelRound(10)
    for site in SITES[:7]:
        model.sites[site].abstention_reason = "opted out of training"
    model.run_phases()
    assert (model.coordinator.threshold, model.coordinator.contributors) == (3, SITES[7:10])
    model.check_aggregate()


def test_two_contributors_of_three_sites_are_too_few():
    model = ModelRound(3)
    model.sites[SITES[0]].abstention_reason = "no training pairs"
    with pytest.raises(RoundFailedError, match=r"needs 3 sites.*site-00: no training pairs"):
        model.run_phases()


def test_min_participants_raises_the_requirement():
    with pytest.raises(RoundFailedError, match="needs 5 sites in phase=mask"):
        ModelRound(5, min_participants=5).run_phases(dropouts={Phase.MASK: SITES[:1]})
    with pytest.raises(RoundFailedError, match="min_round_participants=6"):
        ModelRound(5, min_participants=6).run_phases()


def test_first_key_advertisement_wins():
    model = ModelRound(3)
    step = model.coordinator.create_step(SITES[0])
    second_node = model.create_site(SITES[0])
    model.run_phase(Phase.TRAIN)
    model.deliver_result(SITES[0], second_node.run_step(step))
    model.run_phase(Phase.SHARE)
    with pytest.raises(RoundProtocolError, match="this node's keys"):
        second_node.run_step(model.coordinator.create_step(SITES[0]))


def test_busy_site_is_awaited_until_the_deadline_and_a_silent_one_is_not():
    coordinator = ModelRound(5, timeout_s=1000).coordinator
    coordinator.start_phase(Phase.TRAIN, 0)
    for now in range(1, 500):
        for site in SITES[1:5]:
            coordinator.record_progress(site, now)
        coordinator.record_failure(SITES[0], UnreachableError("refused"))
        assert not coordinator.check_phase(now)
        assert (SITES[0] in coordinator.awaited_sites) == (now < 10)
    with pytest.raises(RoundFailedError, match="missed the deadline of phase=train"):
        coordinator.check_phase(500)


def test_site_whose_step_keeps_failing_is_dropped():
    coordinator = ModelRound(5).coordinator
    coordinator.start_phase(Phase.TRAIN, 0)
    for _ in range(MAX_STEP_FAILURES):
        assert SITES[0] in coordinator.awaited_sites
        coordinator.record_failure(SITES[0], StepFailedError("disk full"))
    assert coordinator.absence_reasons == {SITES[0]: "disk full"}


def test_sum_refuses_a_changed_corrupt_foreign_stale_or_late_update():
    model, next_round = ModelRound(5), ModelRound(5, round_number=2)
    headers = model.run_phases(Phase.MASK, dropouts={Phase.MASK: SITES[4:5]})[Phase.MASK]
    add_update = model.coordinator.masked_sum.add_update
    payload = model.sites[SITES[0]].masked_payload
    other_node = ModelRound(5, seed=1)
    other_header = other_node.run_phases(Phase.MASK)[Phase.MASK][SITES[0]]
    with pytest.raises(RoundProtocolError, match="already sent another update"):
        add_update(SITES[0], other_header, other_node.sites[SITES[0]].masked_payload)
    with pytest.raises(CorruptionError):
        add_update(SITES[0], headers[SITES[0]], payload ^ 1)
    with pytest.raises(RoundProtocolError, match="sent an update for site=site-00"):
        add_update(SITES[4], headers[SITES[0]], payload)
    with pytest.raises(RoundProtocolError, match="round=1 during round=2"):
        next_round.coordinator.masked_sum.add_update(SITES[0], headers[SITES[0]], payload)
    late_header = model.sites[SITES[4]].run_step(model.coordinator.create_step(SITES[4]))
    model.run_phase(Phase.CONFIRM)
    with pytest.raises(RoundProtocolError, match="after the survivor list was fixed"):
        add_update(SITES[4], late_header, model.sites[SITES[4]].masked_payload)
    model.run_phase(Phase.UNMASK)
    model.check_aggregate()


@pytest.mark.parametrize("owner", [SITES[0], SITES[4]], ids=["survivor", "dropout"])
def test_wrong_share_fails_the_round(owner):
    model = ModelRound(5)
    model.run_phases(Phase.CONFIRM, dropouts={Phase.MASK: SITES[4:5]})
    model.coordinator.start_phase(Phase.UNMASK, 0)
    for site in SITES[:4]:
        shares = model.sites[site].run_step(model.coordinator.create_step(site)).by_owner
        model.deliver_result(
            site, RevealedShares(shares | {owner: bytes(SHARE_BYTES)} if site == SITES[1] else shares)
        )
    with pytest.raises(RoundFailedError, match=f"seed of site={owner}"):
        model.coordinator.compute_aggregate()


def test_malformed_result_drops_only_its_sender():
    model = ModelRound(4)
    model.run_phase(Phase.TRAIN)
    model.coordinator.start_phase(Phase.SHARE, 0)
    model.deliver_result(SITES[0], EncryptedShares({}))
    assert model.coordinator.awaited_sites == list(SITES[1:4])


class TestSiteRefusals:
    """A site checks every list that the coordinator relays."""

    def test_threshold_below_that_of_all_members(self):
        model = ModelRound(7)
        announcements = list(model.run_phase(Phase.TRAIN).values())
        with pytest.raises(RoundProtocolError, match="threshold=2 is below min_threshold=5"):
            model.sites[SITES[0]].run_step(ShareStep(announcements[:3], 2))
        with pytest.raises(RoundProtocolError, match="site_count=3 is below the required 5"):
            model.sites[SITES[1]].run_step(ShareStep(announcements[:3], 5))

    @pytest.mark.parametrize(
        "create_statement",
        [
            lambda: get_signer(SITES[0]).sign_statement(Abstention(1, SITES[3], "no training pairs")),
            lambda: get_signer(SITES[3], "gateway").sign_statement(
                Abstention(1, SITES[3], "no training pairs")
            ),
            lambda: get_signer(SITES[3]).sign_statement(Abstention(0, SITES[3], "no training pairs")),
            lambda: get_signer("outsider").sign_statement(Abstention(1, "outsider", "no training pairs")),
            lambda: get_signer(SITES[2]).sign_statement(Abstention(1, SITES[2], "no training pairs")),
            lambda: replace(
                get_signer(SITES[3]).sign_statement(Abstention(1, SITES[3], "no training pairs")),
                signature=b"0",
            ),
        ],
        ids=[
            "other site",
            "gateway",
            "other round",
            "unknown authority",
            "site listed twice",
            "bad signature",
        ],
    )
    def test_invalid_announcement(self, create_statement):
        model = ModelRound(4)
        announcements = list(model.run_phase(Phase.TRAIN, SITES[3:4]).values())
        with pytest.raises(RoundProtocolError):
            model.sites[SITES[0]].run_step(ShareStep([*announcements, create_statement()], 3))

    def test_shares_meant_for_another_site(self):
        model = ModelRound(3)
        model.run_phases(Phase.SHARE)
        model.coordinator.start_phase(Phase.MASK, 0)
        with pytest.raises(RoundProtocolError, match="altered"):
            model.sites[SITES[0]].run_step(model.coordinator.create_step(SITES[1]))

    def test_second_survivor_list(self):
        model = ModelRound(5)
        headers = list(model.run_phases()[Phase.MASK].values())
        with pytest.raises(RoundProtocolError, match="different ConfirmStep"):
            model.sites[SITES[0]].run_step(ConfirmStep(headers[:4]))

    def test_survivor_list_of_two(self):
        model = ModelRound(3)
        headers = list(model.run_phases(Phase.MASK)[Phase.MASK].values())
        with pytest.raises(RoundProtocolError, match="site_count=2 is below the required 3"):
            model.sites[SITES[0]].run_step(ConfirmStep(headers[:2]))

    def test_unmasking_without_enough_confirmations_of_its_own_survivor_list(self):
        model = ModelRound(5)
        headers = list(model.run_phases(Phase.MASK)[Phase.MASK].values())
        confirmations = [
            model.sites[site].run_step(ConfirmStep(headers[:4] if site in SITES[:2] else headers))
            for site in SITES[:5]
        ]
        with pytest.raises(RoundProtocolError, match="site_count=2 is below the required 4"):
            model.sites[SITES[0]].run_step(UnmaskStep(confirmations[:2]))
        with pytest.raises(RoundProtocolError, match="other participant or survivor lists"):
            model.sites[SITES[1]].run_step(UnmaskStep(confirmations[:4]))

    def test_survivor_that_masked_with_other_peers(self):
        model = ModelRound(5)
        model.run_phases(Phase.SHARE)
        model.coordinator.start_phase(Phase.MASK, 0)
        steps = [model.coordinator.create_step(site) for site in SITES[:4]]
        steps[0] = MaskStep({site: steps[0].encrypted_shares[site] for site in (SITES[0], *SITES[2:5])})
        headers = [model.sites[site].run_step(step) for site, step in zip(SITES[:4], steps, strict=True)]
        with pytest.raises(RoundProtocolError, match=r"\['site-00'\] received other"):
            model.sites[SITES[1]].run_step(ConfirmStep(headers))

    def test_step_out_of_order(self):
        model = ModelRound(3)
        model.run_phases(Phase.MASK)
        with pytest.raises(RoundProtocolError, match="has not finished the step before UnmaskStep"):
            model.sites[SITES[0]].run_step(UnmaskStep([]))
