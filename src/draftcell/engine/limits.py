"""The tests by which a cell can be full, and the one way in which it sheds load when it is over any of them."""

from enum import StrEnum

FULL = "the cell is full"


class Limit(StrEnum):
    """Each is what a refused phone is told."""

    TURNS = f"{FULL}; its verifier has no more turns"
    CPU = f"{FULL}; its server is short of CPU"
    UPLINK = f"{FULL}; its uplink has no more shares"
    FLOOR = f"{FULL}; more riders would fall below the floor"
    CACHE = f"{FULL}; the verifier's cache has no room for this session yet"
    FAILOVER = f"{FULL}; with more, replies would resume late after a crash"
    MOVE = f"{FULL}; it must soon move to another server"
    PREFILL = f"{FULL}; prompts are waiting too long for prefill"
    RESUMES = f"{FULL}; the next free seat is for sessions that resume"
    STAFF = f"{FULL}; staff go first"


class Thinning:
    """While there are too many, a newcomer may still take the place of two who have left.

    Refusing all would shed the load twice as fast, but nobody at the station would get a new reply meanwhile.
    There is always one place, since refusing a lone rider protects nobody.
    """

    def __init__(self) -> None:
        self._most = 0

    def note(self, count: int, too_many: bool) -> None:
        self._most = max(self._most * too_many, count)

    def places(self, count: int) -> int:
        return max(self._most - 1, 1) - count

    def admitted(self) -> None:
        self._most -= 1
