"""The colluders and dropouts that docs/internals/training.md states, and rounds while the members change."""

import re
from datetime import timedelta
from pathlib import Path
from typing import NamedTuple

import pytest
from cryptography.hazmat.primitives.serialization import Encoding

from tenbridge.protocol.training import (
    Abstention,
    ConfirmStep,
    ShareStep,
    SumKind,
    SurvivorConfirmation,
    UnmaskStep,
)
from tenbridge.security.certificates import generate_private_key
from tenbridge.training.coordinator_round import Phase
from tenbridge.training.errors import RoundFailedError, RoundProtocolError
from tenbridge.training.quorum import QuorumPolicy
from tenbridge.training.secret_sharing import SHARE_BYTES, combine_shares
from tenbridge.training.statements import StatementSigner
from tests.training.support import SITES, ModelRound, create_verifier, get_authority, get_signer


class DocumentedRow(NamedTuple):
    site_count: int
    threshold: int
    dropout_count: int
    passive_colluder_count: int
    deviating_colluder_count: int


DOCUMENTED_ROWS = [
    DocumentedRow(*map(int, cells))
    for cells in re.findall(
        r"^\|" + r" (\d+) \|" * len(DocumentedRow._fields) + "$",
        (Path(__file__).parents[2] / "docs/internals/training.md").read_text(),
        re.MULTILINE,
    )
]
for_each_documented_row = pytest.mark.parametrize("row", DOCUMENTED_ROWS, ids=lambda row: row.site_count)


def reveals_both_seeds(site_count, colluder_count, abstaining_colluder_count=0):
    """Send half of the honest sites a survivor list with the first site, and the others one without it.

    The colluders confirm both lists, and add the shares that they hold.
    """
    model = ModelRound(site_count)
    participants = SITES[: site_count - abstaining_colluder_count]
    for site in SITES[len(participants) : site_count]:
        model.sites[site].abstention_reason = "no training pairs"
    headers = list(model.run_phases(Phase.MASK)[Phase.MASK].values())
    honest_sites = participants[: site_count - colluder_count]
    colluders, target = participants[len(honest_sites) :], participants[0]

    def recover_seed(recipients, survivor_headers, share_range):
        confirmations = [model.sites[site].run_step(ConfirmStep(survivor_headers)) for site in recipients]
        statement = create_verifier().open_statement(confirmations[0], SurvivorConfirmation)
        step = UnmaskStep(confirmations + [sign_confirmation(site, statement) for site in colluders])
        shares = {site: model.sites[site].run_step(step).by_owner[target] for site in recipients}
        shares |= {site: model.sites[site].state._held_shares[target][share_range] for site in colluders}
        return combine_shares(shares, participants)

    try:
        self_seed = recover_seed(honest_sites[::2], headers, slice(SHARE_BYTES))
        mask_seed = recover_seed(honest_sites[1::2], headers[1:], slice(SHARE_BYTES, None))
    except RoundProtocolError:
        return False
    state = model.sites[target].state
    assert (self_seed, mask_seed) == (state._self_seed, state._mask_seed)
    return True


def sign_confirmation(site, statement):
    return get_signer(site).sign_statement(
        SurvivorConfirmation(statement.round, site, statement.transcript_digest)
    )


def create_round_with_member_counts(member_counts):
    """The coordinator has one member per item, which is the number of members that this site knows."""
    model = ModelRound(len(member_counts))
    for site, member_count in zip(list(model.sites), member_counts, strict=True):
        model.policy = QuorumPolicy(SITES[:member_count], min_participants=1)
        model.sites[site] = model.create_site(site)
    return model


def test_table_covers_small_consortia_and_forty_sites():
    assert [row.site_count for row in DOCUMENTED_ROWS] == [*range(3, 11), 40]


@for_each_documented_row
def test_sites_refuse_a_threshold_below_the_documented_one(row):
    assert row.threshold == 2 * row.site_count // 3 + 1
    model = ModelRound(row.site_count)
    announcements = list(model.run_phase(Phase.TRAIN).values())
    assert model.coordinator.threshold == row.threshold
    with pytest.raises(RoundProtocolError, match=f"is below min_threshold={row.threshold}"):
        model.sites[SITES[0]].run_step(ShareStep(announcements, row.threshold - 1))


@for_each_documented_row
def test_round_tolerates_exactly_the_documented_dropouts(row):
    model = ModelRound(row.site_count)
    model.run_phases(dropouts={Phase.MASK: SITES[: row.dropout_count]})
    model.check_aggregate()
    # Even this smallest sum holds two updates that the colluders do not know.
    assert len(model.coordinator.contributors) == row.passive_colluder_count + 2
    with pytest.raises(RoundFailedError, match=f"needs {row.threshold} sites"):
        ModelRound(row.site_count).run_phases(dropouts={Phase.MASK: SITES[: row.dropout_count + 1]})


@for_each_documented_row
def test_inconsistent_survivor_lists_need_more_than_the_documented_colluders(row):
    assert row.deviating_colluder_count <= row.passive_colluder_count
    # The rounding of the threshold repeats after three abstentions.
    for abstaining_count in range(min(row.deviating_colluder_count, row.site_count - 3, 3) + 1):
        assert not reveals_both_seeds(row.site_count, row.deviating_colluder_count, abstaining_count)
    if row.dropout_count:
        assert reveals_both_seeds(row.site_count, row.deviating_colluder_count + 1)


@pytest.mark.parametrize("remaining_count", range(3, 11))
@pytest.mark.parametrize("updated_count", [0, 2])
def test_round_succeeds_while_sites_count_a_bank_that_leaves_or_joins(remaining_count, updated_count):
    model = create_round_with_member_counts(
        [remaining_count + (index >= updated_count) for index in range(remaining_count)]
    )
    model.run_phases()
    assert model.coordinator.contributors == SITES[:remaining_count]
    model.check_aggregate()


def test_site_that_requires_an_unreachable_threshold_does_not_fail_the_round():
    model = create_round_with_member_counts([40, 5, 5, 5, 5])
    model.run_phase(Phase.TRAIN)
    model.run_phase(Phase.SHARE, silent_sites=SITES[:1])
    with pytest.raises(RoundProtocolError, match="threshold=4 is below min_threshold=27"):
        model.sites[SITES[0]].run_step(model.coordinator.create_step(SITES[0]))
    for phase in (Phase.MASK, Phase.CONFIRM, Phase.UNMASK):
        model.run_phase(phase)
    assert model.coordinator.contributors == SITES[1:5]
    model.check_aggregate()


def test_expired_key_cannot_lower_the_threshold_by_signing_an_abstention():
    key, site = generate_private_key(), SITES[4]
    certificate = get_authority(site).issue_certificate(
        key.public_key(), role="node", name="replaced", hosts=["127.0.0.1"], validity=timedelta(seconds=-1)
    )
    signer = StatementSigner(certificate.public_bytes(Encoding.DER), key, SumKind.WEIGHTS)
    model = ModelRound(5)
    announcements = list(model.run_phase(Phase.TRAIN, silent_sites=[site]).values())
    announcements.append(signer.sign_statement(Abstention(1, site, "no training pairs")))
    with pytest.raises(RoundProtocolError, match="is valid only from"):
        model.sites[SITES[0]].run_step(ShareStep(announcements, 3))
