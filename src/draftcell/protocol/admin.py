"""What a server's admin port returns, as JSON."""

from typing import Literal

from msgspec import Struct

Role = Literal["primary", "standby", "reserve", "catching up", "spare"]


class CellStatus(Struct):
    cell: int
    role: Role
    epoch: int
    serving: bool
    primary: str | None
    standbys: list[str]  # those in step; only a primary fills this in
    waiting_for: str  # why the cell is not served, if this server knows
    phones: int
    sessions: int
    goodput_tokens_s: float


class ServerStatus(Struct):
    """GET /status"""

    name: str
    start: int
    draining: bool
    problem: str  # empty while healthy
    cells: list[CellStatus]
    postponed: str = ""  # in the answer to a reload: what it will apply only later


class StoredSession(Struct):
    """One line of GET /cells/{cell}/sessions, which only a serving primary answers."""

    session: str  # in hex
    tokens: list[int]
