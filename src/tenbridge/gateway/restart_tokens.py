"""The gateway confirms the stop records of a site without a fourth node (`replication/stop_records.py`)."""

import secrets
from contextlib import suppress

from tenbridge.errors import UnsupportedMethodError
from tenbridge.protocol.restart_tokens import EXCHANGE_TOKENS, TOKEN_EXCHANGE_WAIT_S
from tenbridge.replication.messages import TokenReply, TokenRequest, decode_messages, encode_messages
from tenbridge.replication.stop_records import RestartTokens
from tenbridge.service import FALLBACK_INTERVAL_S, TaskSet
from tenbridge.transport.network import Peer, SiteClient

RETRY_INTERVAL_S = 0.25


def start_token_exchanges(site: SiteClient, name: str, tasks: TaskSet) -> None:
    issuers: dict[int, RestartTokens] = {}

    def start_exchanges(peer: Peer, peer_tasks: TaskSet) -> None:
        async def exchange_tokens() -> None:
            replies: list[TokenReply] = []
            with suppress(UnsupportedMethodError):
                while True:
                    payload = await peer.call(
                        EXCHANGE_TOKENS, encode_messages(replies), 2 * TOKEN_EXCHANGE_WAIT_S
                    )
                    requests = [each for each in decode_messages(payload) if isinstance(each, TokenRequest)]
                    for group in {request.group for request in requests} - issuers.keys():
                        issuers[group] = RestartTokens(group, name, secrets.randbits(62))
                    answers = (issuers[each.group].answer_request(peer.name, each) for each in requests)
                    replies = list(filter(None, answers))

        task_name = f"issue tokens to {peer.name}"
        peer_tasks.run_periodically(exchange_tokens, FALLBACK_INTERVAL_S, task_name, retry_s=RETRY_INTERVAL_S)

    site.run_for_each_peer(tasks, start_exchanges)
