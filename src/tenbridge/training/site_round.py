"""A site's side of secure aggregation, without I/O.

The secrets exist only in this object, so a crash is a dropout and can never lead to a second, different
answer. Each step is accepted in one form only. In particular, the site confirms one survivor list, and so
reveals only one kind of share for each peer.
"""

from collections.abc import Callable, Collection

from tenbridge.protocol.training import (
    Abstention,
    AbstentionReason,
    ConfirmStep,
    EncryptedShares,
    KeyAdvertisement,
    MaskStep,
    RevealedShares,
    ShareStep,
    SignedStatement,
    Statement,
    Step,
    SurvivorConfirmation,
    TrainStep,
    UnmaskStep,
    UpdateHeader,
)
from tenbridge.training.errors import RoundProtocolError
from tenbridge.training.masking import KeyPair, Mask, compute_digest, derive_self_mask
from tenbridge.training.quorum import QuorumPolicy
from tenbridge.training.secret_sharing import SEED_BYTES, SHARE_BYTES, split_seed
from tenbridge.training.statements import StatementSigner, StatementVerifier


class SiteRound:
    """Every method may be repeated with the same argument, and then returns the same result."""

    def __init__(
        self,
        site: str,
        step: TrainStep,
        policy: QuorumPolicy,
        signer: StatementSigner,
        verifier: StatementVerifier,
        generate_secret: Callable[[int], bytes],
    ) -> None:
        self.number = verifier.round_number
        self.base_sha256 = step.base_sha256
        self.site_count = step.site_count
        self.splits_by_query = step.splits_by_query
        self._site = site
        self._policy = policy
        self._signer = signer
        self._verifier = verifier
        self._accepted_steps: dict[type[Step], Step] = {TrainStep: step}
        self._signed_statements: dict[type[Statement], tuple[Statement, SignedStatement]] = {}

        self._self_seed = generate_secret(SEED_BYTES)
        self._mask_seed = generate_secret(SEED_BYTES)
        self._mask_keys = KeyPair(self._mask_seed)
        encryption_seed = generate_secret(SEED_BYTES)
        self._encryption_keys = KeyPair(encryption_seed)
        # Unlike the other two seeds, this one is not shared, so unmasking does not reveal it.
        self._group_key_part = compute_digest("group key", encryption_seed)
        self._advertisement = KeyAdvertisement(
            self.number,
            site,
            step.base_sha256,
            policy.members,
            self._encryption_keys.public_key,
            self._mask_keys.public_key,
            compute_digest(self._self_seed),
        )

        self._threshold = 0
        self._participants: dict[str, KeyAdvertisement] = {}
        self._sent_shares: EncryptedShares | None = None
        self._held_shares: dict[str, bytes] = {}
        self._survivors: tuple[str, ...] = ()
        # After `derive_masks`, a key that all masking sites have, and the coordinator does not.
        self.group_key = b""
        # Each digest covers the one before it, so sites that agree on one agree on the whole round so far.
        self._participant_digest = self._mask_digest = self._survivor_digest = b""

    def accept_step(self, step: Step) -> None:
        """Refuse `step` if it differs from an earlier step of its type."""
        if self._accepted_steps.setdefault(type(step), step) != step:
            raise RoundProtocolError(
                f"round={self.number} already received a different {type(step).__name__}"
            )

    def sign_abstention(self, reason: AbstentionReason) -> SignedStatement:
        return self._sign_once(Abstention(self.number, self._site, reason))

    def advertise_keys(self) -> SignedStatement:
        return self._sign_once(self._advertisement)

    def share_seeds(self, step: ShareStep) -> EncryptedShares:
        """Verify the participants, and give each one share of both seeds and a part of `group_key`."""
        self._start_step(step, is_ready=KeyAdvertisement in self._signed_statements)
        if self._sent_shares is None:
            self._verify_participants(step)
            holders = list(self._participants)
            self_shares = split_seed(self._self_seed, holders, self._threshold)
            mask_shares = split_seed(self._mask_seed, holders, self._threshold)
            self._sent_shares = EncryptedShares(
                {
                    site: self._encryption_keys.encrypt_shares(
                        self_shares[site] + mask_shares[site] + self._group_key_part,
                        keys.encryption_key,
                        self._participant_digest,
                    )
                    for site, keys in self._participants.items()
                }
            )
        return self._sent_shares

    def derive_masks(self, step: MaskStep) -> list[Mask]:
        """Return the self mask, and one pairwise mask for each peer that shared its seeds."""
        self._start_step(step, is_ready=self._sent_shares is not None)
        senders = sorted(step.encrypted_shares)
        self._verify_contributors(senders, self._participants)
        messages = {
            site: self._encryption_keys.decrypt_shares(
                step.encrypted_shares[site], self._participants[site].encryption_key, self._participant_digest
            )
            for site in senders
        }
        self._held_shares = {site: message[: 2 * SHARE_BYTES] for site, message in messages.items()}
        self.group_key = compute_digest([message[2 * SHARE_BYTES :] for message in messages.values()])
        self._mask_digest = compute_digest(self._participant_digest, senders)
        return [derive_self_mask(self._self_seed, subtract=False)] + [
            self._mask_keys.derive_pairwise_mask(self._site, site, self._participants[site].mask_key)
            for site in senders
            if site != self._site
        ]

    def sign_update(self, payload_sha256: str) -> SignedStatement:
        return self._sign_once(
            UpdateHeader(self.number, self._site, self.base_sha256, self._mask_digest, payload_sha256)
        )

    def confirm_survivors(self, step: ConfirmStep) -> SignedStatement:
        """Sign the survivor list, provided that every survivor masked with the same peers as this site.

        Without that condition, the coordinator could make a site mask with peers that it then reports to
        everyone else as dropped.
        """
        self._start_step(step, is_ready=UpdateHeader in self._signed_statements)
        headers = self._verifier.open_statements(step.headers, UpdateHeader)
        self._verify_contributors(headers, self._held_shares)
        _verify_transcripts(headers.values(), self._mask_digest)
        self._survivors = tuple(headers)
        self._survivor_digest = compute_digest(self._mask_digest, self._survivors)
        return self._sign_once(SurvivorConfirmation(self.number, self._site, self._survivor_digest))

    def reveal_shares(self, step: UnmaskStep) -> RevealedShares:
        """Reveal one share per peer, once as many sites as the threshold have confirmed this site's list."""
        self._start_step(step, is_ready=SurvivorConfirmation in self._signed_statements)
        confirmations = self._verifier.open_statements(step.confirmations, SurvivorConfirmation)
        self._verify_sites(confirmations, self._survivors, self._threshold)
        _verify_transcripts(confirmations.values(), self._survivor_digest)
        return RevealedShares(
            {
                site: shares[:SHARE_BYTES] if site in self._survivors else shares[SHARE_BYTES:]
                for site, shares in self._held_shares.items()
            }
        )

    def _start_step(self, step: Step, *, is_ready: bool) -> None:
        if not is_ready:
            raise RoundProtocolError(
                f"round={self.number} has not finished the step before {type(step).__name__}"
            )
        self.accept_step(step)

    def _sign_once(self, statement: Statement) -> SignedStatement:
        if type(statement) not in self._signed_statements:
            self._signed_statements[type(statement)] = statement, self._signer.sign_statement(statement)
        first_statement, signed = self._signed_statements[type(statement)]
        if statement != first_statement:
            raise RoundProtocolError(f"round={self.number} already signed another {type(statement).__name__}")
        return signed

    def _verify_participants(self, step: ShareStep) -> None:
        statements = self._verifier.open_statements(step.announcements, Statement)
        participants = {
            site: statement
            for site, statement in statements.items()
            if isinstance(statement, KeyAdvertisement) and statement.base_sha256 == self.base_sha256
        }
        if participants.get(self._site) != self._advertisement:
            raise RoundProtocolError(f"the announcements do not hold this node's keys for site={self._site}")
        min_threshold = self._policy.compute_threshold(
            site for site, statement in statements.items() if isinstance(statement, Abstention)
        )
        if step.threshold < min_threshold:
            raise RoundProtocolError(
                f"threshold={step.threshold} is below min_threshold={min_threshold}; this site's consortium "
                f"file has member_count={len(self._policy.members)}"
            )
        self._threshold = step.threshold
        self._verify_contributors(participants, self._policy.members)
        self._participants = participants
        self._participant_digest = compute_digest(self._threshold, list(participants.values()))

    def _verify_contributors(self, sites: Collection[str], eligible_sites: Collection[str]) -> None:
        self._verify_sites(sites, eligible_sites, self._policy.compute_required_contributors(self._threshold))

    def _verify_sites(self, sites: Collection[str], eligible_sites: Collection[str], min_count: int) -> None:
        if unexpected_sites := sorted(set(sites).difference(eligible_sites)):
            raise RoundProtocolError(f"sites={unexpected_sites} did not finish the previous step")
        if self._site not in sites:
            raise RoundProtocolError(f"site={self._site} is missing from the step that it received")
        if len(sites) < min_count:
            raise RoundProtocolError(f"site_count={len(sites)} is below the required {min_count}")


def _verify_transcripts(
    statements: Collection[UpdateHeader | SurvivorConfirmation], expected_digest: bytes
) -> None:
    if sites := [
        statement.site for statement in statements if statement.transcript_digest != expected_digest
    ]:
        raise RoundProtocolError(f"sites={sites} received other participant or survivor lists than this site")
