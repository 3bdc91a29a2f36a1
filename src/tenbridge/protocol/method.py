"""Remote method descriptors and the identities that may call them."""

import enum
import zlib
from typing import Generic, Literal, TypeVar

import msgspec

from tenbridge.protocol.feature_levels import FIRST_LEVEL, MessageDecoder

RequestT = TypeVar("RequestT")
ReplyT = TypeVar("ReplyT")

Role = Literal["node", "gateway", "coordinator"]


class Identity(msgspec.Struct, frozen=True):
    """The subject of a verified certificate. `site` is `config.OPERATOR` for a coordinator."""

    site: str
    role: Role
    name: str


class Caller(enum.Flag):
    """A caller's relation to the process that it calls."""

    OWN_NODE = enum.auto()
    OWN_GATEWAY = enum.auto()
    FOREIGN_NODE = enum.auto()
    FOREIGN_GATEWAY = enum.auto()
    COORDINATOR = enum.auto()


def classify_caller(caller: Identity, server: Identity) -> Caller:
    if caller.role == "coordinator":
        return Caller.COORDINATOR
    if caller.site == server.site:
        return Caller.OWN_NODE if caller.role == "node" else Caller.OWN_GATEWAY
    return Caller.FOREIGN_NODE if caller.role == "node" else Caller.FOREIGN_GATEWAY


class Empty(msgspec.Struct, frozen=True):
    """The request or reply of a method that needs none."""


class Method(Generic[RequestT, ReplyT]):
    """A remote method. `bulk` methods use a second connection, so that they delay no search or heartbeat."""

    def __init__(
        self,
        name: str,
        request_type: type[RequestT],
        reply_type: type[ReplyT],
        callers: Caller,
        *,
        bulk: bool = False,
        since_level: int = FIRST_LEVEL,
    ) -> None:
        self.name = name
        self.code = zlib.crc32(name.encode())
        self.callers = callers
        self.bulk = bulk
        self.since_level = since_level
        self.decode_request = MessageDecoder(request_type).decode
        self.decode_reply = MessageDecoder(reply_type).decode
