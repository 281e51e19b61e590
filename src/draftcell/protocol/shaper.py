"""Messages between a primary and its cell's shaper, as MessagePack over a WebSocket."""

import msgspec
from msgspec import Struct


class Shares(Struct, array_like=True):
    """Share changes, taken whole or not at all. Each epoch and each link starts with a whole table."""

    cell: int
    epoch: int
    serial: int
    whole: bool
    shares: dict[str, int]  # phone to millionths of the uplink; 0 takes the share away
    addresses: dict[str, str] = {}  # phone to the IP address of its newest link; empty once it has no link


class Applied(Struct, array_like=True):
    serial: int
    refusal: str = ""  # why nothing was applied
    before: dict[str, int] = {}  # the shares that a new epoch's message found, even if it was refused
    unbound: list[str] = []  # of the message's addresses, the phones whose traffic does not pass this shaper
    later: int = 0  # the epoch of a later table, if that is why nothing was applied


shares_decoder = msgspec.msgpack.Decoder(Shares)
applied_decoder = msgspec.msgpack.Decoder(Applied)
