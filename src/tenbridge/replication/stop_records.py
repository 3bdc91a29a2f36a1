"""Proves to a starting replica that its disk is the one that its last process left. No I/O.

A replica with that proof has forgotten nothing, and need not wait for a dead voter. Each rule has a
counterexample in journal/restart-proofs.md.
"""

from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from tenbridge.protocol.configuration import Configuration
from tenbridge.replication.messages import Outbox, Position, TokenReply, TokenRequest

NO_TOKEN = 0


class IssuedToken(Struct, frozen=True):
    """`previous_token` was issued to the process that contacted this node before `incarnation` did.

    It `is_restored` if this node has read it from its disk, which may be an old one.
    """

    since_level = 2

    incarnation: int
    token: int
    previous_token: int = NO_TOKEN
    is_restored: bool = False


class StopRecord(Struct, frozen=True):
    """The state of a replica after its last message.

    A record on disk may have been rolled back with the disk, so the issuers of `voter_tokens` and
    `witness_tokens` must confirm it. The latter has at most one entry, of a process that is no voter.
    A record without tokens passes from a process to its successor through `execv`, and never reaches a disk.
    """

    since_level = 2

    term: int
    durable_position: Position
    lease_duration_s: float
    issued_tokens: dict[str, IssuedToken]
    voter_tokens: dict[str, int] = {}
    witness_tokens: dict[str, int] = {}


class RestartTokens:
    """Both sides of one group's token exchange in one process, which need not have a replica.

    A node issues a new token to each process of a peer. It returns the previous one to that process only, so
    it confirms a record at most once, and only if no other process has contacted it since.
    """

    def __init__(self, group: int, name: str, incarnation: int) -> None:
        self._group = group
        self._name = name
        # Tokens start at the random incarnation, so those of different processes differ.
        self._incarnation = self._last_token = incarnation
        # Set by the driver, once every node of the site knows these messages.
        self.is_enabled = False
        self._configuration: Configuration | None = None
        self.issued_tokens: dict[str, IssuedToken] = {}
        self._restored_peers: set[str] = set()
        self._replies: dict[str, TokenReply] = {}
        self._record: StopRecord | None = None
        self._responsive_names: list[str] = []

    def set_configuration(self, configuration: Configuration) -> None:
        """After a change, a peer's next process may recover without contacting this node."""
        self._configuration = configuration
        self.issued_tokens.clear()
        self._restored_peers.clear()

    def restore_record(self, record: StopRecord) -> None:
        """The disk must match `record`."""
        self._record = record
        self.issued_tokens = dict(record.issued_tokens)
        if record.voter_tokens:
            self._restored_peers = set(record.issued_tokens)

    def discard_record(self) -> None:
        self._record = None

    def discard_restored_tokens(self) -> None:
        """Call it when the recovery ends: from then on, another replica's disk may be the old one."""
        while self._restored_peers:
            del self.issued_tokens[self._restored_peers.pop()]

    # The issuer

    def observe_process(self, peer: str, incarnation: int) -> IssuedToken:
        """Call it before any reply to a recovery request."""
        issued, is_restored = self.issued_tokens.get(peer), peer in self._restored_peers
        if issued is None:
            previous_token = NO_TOKEN
        elif issued.incarnation != incarnation:
            previous_token = issued.token
        elif is_restored:
            # That process still runs, and needs a token that outlasts this replica's recovery.
            previous_token = issued.previous_token
        else:
            return issued
        self._last_token += 1
        self._restored_peers.discard(peer)
        issued = self.issued_tokens[peer] = IssuedToken(
            incarnation, self._last_token, previous_token, is_restored
        )
        return issued

    def answer_request(self, sender: str, request: TokenRequest) -> TokenReply | None:
        issued = self.observe_process(sender, request.incarnation)
        if issued.token == request.known_token:
            return None
        return TokenReply(
            self._group,
            self._incarnation,
            request.incarnation,
            issued.token,
            issued.previous_token,
            issued.is_restored,
            self._configuration,
        )

    # The replica that stops and starts

    def send_requests(self, outbox: Outbox) -> None:
        """Keep the voters' tokens current, because they may be down at the stop. Ask the witness once."""
        if self.is_enabled:
            witnesses = self._record.witness_tokens.keys() - self._replies.keys() if self._record else ()
            for peer in (*self._list_voter_peers(), *witnesses):
                known_token = self._replies[peer].token if peer in self._replies else NO_TOKEN
                outbox.append((peer, self.create_request(known_token)))

    def create_request(self, known_token: int = NO_TOKEN) -> TokenRequest:
        return TokenRequest(self._group, self._incarnation, known_token)

    def receive_reply(self, sender: str, reply: TokenReply) -> None:
        if reply.recipient_incarnation == self._incarnation:
            self._replies[sender] = reply
            if sender in self._restored_peers:
                self.observe_process(sender, reply.incarnation)
            if sender not in self._responsive_names:
                self._responsive_names.append(sender)

    def is_record_confirmed(self) -> bool:
        """Any two sets of nodes that can confirm a record share one, and each has a voter."""
        if (record := self._record) is None or not record.voter_tokens:
            return record is not None
        voter_replies = self._list_confirmations(record.voter_tokens)
        if self._list_confirmations(record.witness_tokens):
            return bool(voter_replies)
        # Two disks that are rolled back together would confirm each other.
        return len(record.voter_tokens) == sum(not reply.is_restored for reply in voter_replies)

    def _list_confirmations(self, tokens: dict[str, int]) -> list[TokenReply]:
        return [reply for name, reply in self._replies.items() if tokens.get(name) == reply.previous_token]

    def start_poll(self) -> None:
        """Before a stop, the driver sends further requests, to find out which processes answer."""
        self._responsive_names = []

    def is_poll_complete(self, names: Sequence[str]) -> bool:
        """Return whether the voters among `names` have answered, and one of the others if there is any."""
        silent_names, voters = set(names).difference(self._responsive_names), self._list_voter_peers()
        others = set(names).difference(voters)
        return silent_names.isdisjoint(voters) and not (others and others <= silent_names)

    def add_tokens(self, record: StopRecord, preferred_voters: Sequence[str]) -> StopRecord | None:
        """Return `record` as it may be stored on disk, or None if no voter could confirm it."""
        voters = [
            name
            for name in preferred_voters
            if name in self._replies and self._replies[name].configuration == self._configuration
        ]
        witnesses = [name for name in self._responsive_names if name not in preferred_voters][:1]
        responsive_voters = [name for name in voters if name in self._responsive_names]
        if len(responsive_voters) == 1 or not witnesses:
            voters = (responsive_voters or voters)[:1]
        if not voters:
            return None
        return replace(
            record,
            voter_tokens={name: self._replies[name].token for name in voters},
            witness_tokens={name: self._replies[name].token for name in witnesses},
        )

    def _list_voter_peers(self) -> list[str]:
        voters = self._configuration.voters if self._configuration else ()
        return [name for name in voters if name != self._name]
