"""The arithmetic of drafting that all planners share. Arrays have a column for each phone."""

from collections.abc import MutableSequence
from dataclasses import dataclass
from math import ceil
from typing import Any, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from draftcell.protocol.limits import FLOOR_SHARE, WHOLE_UPLINK
from draftcell.settings import CellSettings

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
Flags = NDArray[np.bool_]
Amount = TypeVar("Amount", float, Floats)

FLOOR = FLOOR_SHARE / WHOLE_UPLINK
PACKET_BYTES = 1400
FRAME_BYTES = 6  # a masked WebSocket frame's header
DRAFT_BYTES = 17  # a draft message without its tokens
TOKEN_BYTES = 3
PIECE_OVERHEADS = 3
MOST_SHARES = 12  # no phone gets more than this many equal shares, whatever it claims about itself


@dataclass(frozen=True)
class Uplink:
    """What a cell's uplink charges for a message."""

    bytes_s: float
    token_bytes: float
    message_bytes: float
    packet_overhead_bytes: float

    @classmethod
    def of(cls, cell: CellSettings) -> "Uplink":
        bytes_s, token_bytes = cell.capacity_mbit_s * 1e6 / 8, TOKEN_BYTES + cell.bytes_per_draft_token
        return cls(bytes_s, token_bytes, FRAME_BYTES + DRAFT_BYTES, cell.packet_overhead_bytes)

    @property
    def piece_tokens(self) -> int:
        """How many tokens make a message worth its overhead. A longer draft is best sent as it grows."""
        tokens = (self.message_bytes + self.packet_overhead_bytes) / self.token_bytes
        return 1 if tokens <= 1 else ceil(PIECE_OVERHEADS * tokens)

    @property
    def padded(self) -> bool:
        return self.token_bytes > TOKEN_BYTES

    def airtime_s(self, size: Floats) -> Floats:
        """How long messages of these sizes take on the whole uplink, over a perfect channel."""
        return (size + np.ceil(size / PACKET_BYTES) * self.packet_overhead_bytes) / self.bytes_s

    def draft_airtime_s(self, length: Ints) -> Floats:
        return self.airtime_s(np.where(length > 0, self.message_bytes + self.token_bytes * length, 0.0))


@dataclass(frozen=True)
class Crowd:
    """What is believed about some phones."""

    agreement: Floats
    pace_s: Floats  # to draft one token
    round_trip_s: Floats
    channel: Floats

    def __len__(self) -> int:
        return len(self.agreement)

    def __getitem__(self, which: Ints | Flags) -> "Crowd":
        return Crowd(self.agreement[which], self.pace_s[which], self.round_trip_s[which], self.channel[which])

    def tokens(self, length: Ints) -> Floats:
        return expected_tokens(self.agreement, length)


def one_by_one(column: NDArray[Any]) -> MutableSequence[Any]:
    """The same memory, for reading and writing single items, which NumPy does slowly."""
    return cast("MutableSequence[Any]", column.data)


def expected_tokens(agreement: Amount, length: Ints | float) -> Amount:
    """From checking a chain of this length, the verifier's own token included."""
    return (1 - agreement ** (length + 1)) / (1 - agreement)  # type: ignore[return-value]


def fill_uplink(shares: Floats, least: Floats | None = None) -> Floats:
    """Scale what lies above the floor, so that the shares add up to the whole uplink.

    `least` raises the floor for some phones, as far as it fits.
    """
    least = np.full(len(shares), FLOOR) if least is None else least
    if (spare := 1 - float(least.sum())) < -1e-9:
        return fill_uplink(least) if FLOOR * len(least) < 1 else np.full(len(least), FLOOR)
    extra = np.maximum(shares - least, 0.0) + 1e-12
    return least + extra * (max(spare, 0.0) / max(float(extra.sum()), 1e-12))
