"""While a server may have missed a revocation, requests wait. Running replies go on, as it normally lasts a moment."""

from collections import deque
from collections.abc import Callable

MOST_HELD = 4  # for one link, whose later requests replace the earlier ones anyway


class Barrier:
    """Owns the links that have spoken while it was down, and what is to be done for each."""

    def __init__(self) -> None:
        self.down = False
        self.held: dict[object, tuple[Callable[[], object], deque[Callable[[], object]]]] = {}

    def hold(self, link: object, check: Callable[[], object], *steps: Callable[[], object]) -> None:
        self.held.setdefault(link, (check, deque(maxlen=MOST_HELD)))[1].extend(steps)

    def lift(self) -> None:
        self.down = False
        while self.held:
            check, steps = self.held.pop(next(iter(self.held)))
            for step in (check, *steps):
                step()
