"""The gateway's part in `replication/stop_records.py`."""

from tenbridge.protocol.method import Caller, Method

# A node cannot call a gateway. So the gateway's call has the encoded token replies, and the node answers with
# requests: at once if it has no token yet or is stopping, and otherwise after this time.
TOKEN_EXCHANGE_WAIT_S = 5.0
EXCHANGE_TOKENS = Method("exchange_tokens", bytes, bytes, Caller.OWN_GATEWAY, since_level=2)
