"""Whether this server's engine gives the fleet's replies. A plug-in's fingerprint is only its own word for that.

Each engine answers the same trial requests, and servers tell each other the hash of those replies. The fleet's hash is
the first that two servers are seen to share. A server that holds text keeps it for good, whatever its own engine gives,
so engines that change one at a time never outvote the one that made the saved text. One that holds none has nothing to
guard, and gives its hash up for one that goes with text. So one that holds text and has no hash yet, as after an
upgrade, takes no hash but its own engine's from servers that hold none.

A server with another hash makes no tokens, but still holds its copies, so that no recovery has to wait for it. Text
passes only between servers that have settled on the same hash, so no reply is continued by an engine that differs.
"""

from collections.abc import Callable

from draftcell.protocol.peer import Replies
from draftcell.replication.context import logger


class Agreement:
    """Owns the fleet's hash, and what the other servers last said of their own."""

    def __init__(self, own: int = 0, fleet: int = 0, keep: Callable[[int], object] = lambda fleet: None) -> None:
        """0 is no hash, as of a built-in model. `keep` saves the fleet's for the next start."""
        self.holds_text: Callable[[], bool] = bool
        self._replies = Replies(own, fleet) if own else None
        self._keep = keep
        self._others: dict[str, int] = {}

    @property
    def replies(self) -> Replies | None:
        """The same object until they change."""
        if (ours := self._replies) is not None and ours.fleet and not ours.firm and self.holds_text():
            self._replies = Replies(ours.own, ours.fleet, True)
        return self._replies

    @property
    def objection(self) -> str:
        """Why this server may make no tokens, or nothing."""
        if (ours := self._replies) is None or ours.own == ours.fleet or not (ours.fleet or self._others):
            return ""
        others = "the fleet's" if ours.fleet else f"that of {', '.join(sorted(self._others))}"
        return f"its engine gives other trial replies than {others}, with the same model, so it makes no tokens"

    def heard(self, name: str, theirs: Replies | None) -> bool:
        """False if that server has settled on another hash. Those of the last release have none to compare."""
        if (ours := self.replies) is None or theirs is None:
            return True
        if theirs.own not in (self._others.pop(name, None), ours.own):
            logger.warning("the engine of %s gives other trial replies than this server's, with the same model", name)
        shared = theirs.fleet or theirs.own in (ours.own, *self._others.values())
        offered = theirs.fleet or theirs.own
        first = shared and not ours.fleet and (offered == ours.own or not self.holds_text())
        if first or (theirs.firm and not ours.firm):
            self._replies = ours = Replies(ours.own, offered, theirs.firm)
            self._keep(ours.fleet)
            if objection := self.objection:
                logger.warning("this server: %s", objection)
        self._others[name] = theirs.own
        return theirs.fleet in (0, ours.fleet)
