"""What a gateway records about a search, and what it tells other sites about the user."""

import hashlib
import secrets
from functools import lru_cache

from tenbridge.config import GatewayConfig
from tenbridge.protocol.api import SearchRequest
from tenbridge.protocol.audit import QueryOrigin

PSEUDONYM_BYTES = 8
QUERY_DIGEST_BYTES = 16
MAX_CACHED_PSEUDONYMS = 4_096


class SearchAuditor:
    """Digests are keyed, so that nobody without the site's key can test a guessed name or query."""

    def __init__(self, config: GatewayConfig) -> None:
        self._key = hashlib.sha256((config.pseudonym_key or secrets.token_hex()).encode()).digest()
        self._record_query_text = config.record_query_text
        self.get_pseudonym = lru_cache(MAX_CACHED_PSEUDONYMS)(self._compute_pseudonym)

    def create_origin(self, request_id: str, user: str, purpose: str | None) -> QueryOrigin:
        return QueryOrigin(bytes.fromhex(request_id), self.get_pseudonym(user), purpose)

    def describe_query(
        self, origin: QueryOrigin, query: str, search: SearchRequest | None = None
    ) -> dict[str, object]:
        digest = hashlib.blake2b(
            query.encode(), digest_size=QUERY_DIGEST_BYTES, key=self._key, person=b"query"
        )
        fields: dict[str, object] = {
            "pseudonym": origin.pseudonym.hex(),
            "purpose": origin.purpose,
            "query_digest": digest.hexdigest(),
        }
        if self._record_query_text:
            fields["query"] = query
            subjects = {"names": search.names, "identifiers": search.identifiers} if search else {}
            fields.update((name, values) for name, values in subjects.items() if values)
        return fields

    def _compute_pseudonym(self, user: str) -> bytes:
        return hashlib.blake2b(
            user.encode(), digest_size=PSEUDONYM_BYTES, key=self._key, person=b"user"
        ).digest()
