"""Site credentials, and a round that runs on the state machines alone."""

import hashlib
import random
from dataclasses import dataclass
from functools import cache

import numpy as np
from cryptography.hazmat.primitives.serialization import Encoding

from tenbridge.config import OPERATOR, Consortium, SiteEntry
from tenbridge.protocol.training import (
    ConfirmStep,
    EvaluateStep,
    EvaluationReport,
    MaskStep,
    ShareStep,
    SumKind,
    TrainStep,
    UnmaskStep,
)
from tenbridge.security.certificates import CertificateAuthority, encode_certificate, generate_private_key
from tenbridge.security.tls import TrustStore
from tenbridge.training.coordinator_round import CoordinatorRound, Phase
from tenbridge.training.masking import apply_masks
from tenbridge.training.payload import PayloadLayout
from tenbridge.training.quorum import QuorumPolicy
from tenbridge.training.site_round import SiteRound
from tenbridge.training.statements import StatementSigner, StatementVerifier

BASE_SHA256 = "b" * 64
SITES = tuple(f"site-{index:02}" for index in range(40))


@cache
def get_authority(organisation):
    return CertificateAuthority.create(organisation)


def get_authority_pem(organisation):
    return encode_certificate(get_authority(organisation).certificate).decode()


@cache
def get_signer(site, role="node", kind=SumKind.WEIGHTS):
    key = generate_private_key()
    certificate = get_authority(site).issue_certificate(
        key.public_key(), role=role, name=f"{site}-{role}-0", hosts=["127.0.0.1"]
    )
    return StatementSigner(certificate.public_bytes(Encoding.DER), key, kind)


@cache
def get_certificate_verifier():
    sites = [
        SiteEntry(name=site, ca_certificate=get_authority_pem(site), shard_count=1, nodes=())
        for site in SITES
    ]
    consortium = Consortium(
        ca_certificate=get_authority_pem(OPERATOR), signing_public_key="", coordinators=(), sites=tuple(sites)
    )
    return cache(TrustStore(consortium).verify_certificate)


def create_verifier(round_number=1, kind=SumKind.WEIGHTS):
    return StatementVerifier(round_number, kind, get_certificate_verifier())


@dataclass
class ModelSite:
    """Does what `TrainingService` and the worker do, with a given update in place of training."""

    state: SiteRound
    layout: PayloadLayout
    update: np.ndarray
    statistics: np.ndarray
    abstention_reason: str | None = None
    masked_payload: np.ndarray | None = None

    def run_step(self, step):
        match step:
            case TrainStep():
                self.state.accept_step(step)
                if self.abstention_reason:
                    return self.state.sign_abstention(self.abstention_reason)
                return self.state.advertise_keys()
            case ShareStep():
                return self.state.share_seeds(step)
            case MaskStep():
                payload = self.layout.encode_contribution(
                    self.update, self.statistics, np.random.default_rng(0)
                )
                apply_masks(payload, self.layout, self.state.derive_masks(step))
                self.masked_payload = payload
                return self.state.sign_update(hashlib.sha256(payload).hexdigest())
            case ConfirmStep():
                return self.state.confirm_survivors(step)
            case UnmaskStep():
                return self.state.reveal_shares(step)
            case EvaluateStep():
                return EvaluationReport(is_finite=True, held_out=())


class ModelRound:
    def __init__(
        self, site_count, *, min_participants=1, timeout_s=100.0, seed=0, round_number=1, kind=SumKind.WEIGHTS
    ):
        self.policy = QuorumPolicy(SITES[:site_count], min_participants)
        self.layout = PayloadLayout(site_count, statistics_size=3, parameter_count=32)
        self.coordinator = CoordinatorRound(
            BASE_SHA256,
            self.layout,
            self.policy,
            create_verifier(round_number, kind),
            timeout_s,
            start_time=0.0,
        )
        self._train_step = self.coordinator.create_step(SITES[0])
        self._random = random.Random(seed)
        self._generator = np.random.default_rng(seed)
        self.sites = {site: self.create_site(site) for site in self.policy.members}

    def create_site(self, site):
        kind = self.coordinator.kind
        verifier = create_verifier(self.coordinator.number, kind)
        state = SiteRound(
            site, self._train_step, self.policy, get_signer(site, kind=kind), verifier, self._random.randbytes
        )
        update = self._generator.uniform(-1, 1, self.layout.parameter_count).astype(np.float32)
        statistics = self._generator.integers(1000, size=self.layout.statistics_size, dtype=np.uint32)
        return ModelSite(state, self.layout, update, statistics)

    def deliver_result(self, site, result):
        if self.coordinator.phase is Phase.MASK:
            self.coordinator.masked_sum.add_update(site, result, self.sites[site].masked_payload)
        self.coordinator.record_result(self.coordinator.phase, site, result)

    def run_phase(self, phase, silent_sites=(), send_count=1):
        """Return the results of the sites that answered."""
        self.coordinator.start_phase(phase, 0.0)
        results = {}
        for site in self.coordinator.awaited_sites:
            for _ in range(0 if site in silent_sites else send_count):
                results[site] = self.sites[site].run_step(self.coordinator.create_step(site))
                self.deliver_result(site, results[site])
        assert self.coordinator.check_phase(self.coordinator.reply_timeout_s)
        return results

    def run_phases(self, last_phase=Phase.UNMASK, dropouts=None, send_count=1):
        """`dropouts` maps a phase to the sites that do not answer in it. Returns the results by phase."""
        return {
            phase: self.run_phase(phase, (dropouts or {}).get(phase, ()), send_count)
            for phase in Phase
            if phase.value <= last_phase.value
        }

    def check_aggregate(self):
        """The result must be the mean over exactly the listed contributors, each counted once."""
        mean_update, statistics = self.coordinator.compute_aggregate()
        contributors = [self.sites[site] for site in self.coordinator.contributors]
        expected_update = np.mean([site.update.clip(-1, 1) for site in contributors], axis=0)
        np.testing.assert_allclose(mean_update, expected_update, atol=1 / (32767 // self.layout.site_count))
        np.testing.assert_array_equal(statistics, sum(site.statistics for site in contributors))
