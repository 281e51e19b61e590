"""Whether this server's engine gives the fleet's replies. A plug-in's fingerprint is only its own word for that.

Each engine answers the same trial requests, and servers tell each other the hash of those replies. The fleet's hash is
the first that two servers are seen to share. A server that holds text keeps it for good, whatever its own engine gives,
so engines that change one at a time never outvote the one that made the saved text. One that holds none has nothing to
guard, and gives its hash up for one that goes with text.

Text from before 0.4.0 has no hash, nor has text whose folder lost it, and no count of servers can say which engine made
it. So a server that holds text and has no hash, or meets one that may send it such text, is *in doubt*. It keeps no
hash until its engine has reproduced saved replies (`audit`), or a server whose hash goes with text has *vouched* for
it. Until then, it makes no tokens while a server that it has heard stands for another engine.

A server with another hash makes no tokens, but still holds its copies, so that no recovery has to wait for it. Text
passes only between servers that have settled on the same hash, so no reply is continued by an engine that differs.
"""

from collections.abc import Callable

from msgspec.structs import replace

from draftcell.protocol.greeting import Replies
from draftcell.replication.context import logger

DIFFERS = "the engine of %s gives other trial replies than this server's, with the same model"
OTHER_REPLIES = "its engine gives other trial replies than {}, with the same model, so it makes no tokens"


class Agreement:
    """Owns the fleet's hash, and what the other servers last said of their own."""

    def __init__(self, own: int = 0, fleet: int = 0, keep: Callable[[int], object] = lambda fleet: None) -> None:
        """0 is no hash, as of a built-in model. `keep` saves the fleet's for the next start."""
        self.holds_text: Callable[[], bool] = bool
        self.auditing: Callable[[], bool] = bool
        self.refuted = False  # its engine differs from a saved reply
        self.vouched = False
        self._replies = Replies(own, fleet) if own else None
        self._keep = keep
        self._others: dict[str, Replies] = {}

    @property
    def replies(self) -> Replies | None:
        """The same object until they change."""
        if (ours := self._replies) is not None and not (ours.firm or ours.doubt) and self.holds_text():
            self._replies = Replies(ours.own, ours.fleet, firm=bool(ours.fleet), doubt=not ours.fleet)
        return self._replies

    @property
    def in_doubt(self) -> bool:
        return (ours := self.replies) is not None and ours.doubt

    @property
    def objection(self) -> str:
        """Why this server may make no tokens, or nothing."""
        if (ours := self._replies) is None:
            return ""
        if ours.fleet and not ours.doubt:
            return "" if ours.own == ours.fleet else OTHER_REPLIES.format("the fleet's")
        if self.refuted:
            return "its engine does not give the saved replies, with the same model, so it makes no tokens"
        if self.vouched:
            return ""
        if disputed := self.disputed():
            return OTHER_REPLIES.format(f"that of {', '.join(disputed)}")
        return ""

    def disputed(self) -> list[str]:
        """The servers that stand for another engine. One whose hash goes with text stands for that, not for its own."""
        own = self._replies.own if self._replies else 0
        others = self._others.items()
        return sorted(name for name, theirs in others if (theirs.fleet if theirs.firm else theirs.own) != own)

    def to_ask(self) -> list[str]:
        """Until it has settled: they may be put right, or settle themselves, and have no reason to call here."""
        return list(self._others) if (ours := self.replies) is not None and (ours.doubt or not ours.fleet) else []

    def confirmed(self) -> None:
        """Its engine is the one that goes with the text."""
        if (ours := self._replies) is not None and ours.doubt:
            self._settle(Replies(ours.own, ours.own, firm=True))

    def review(self, in_fleet: Callable[[str], object]) -> None:
        """Call often. Its own text comes before another server's word, which may rest on other text or on none."""
        if self.in_doubt:
            self._others = {name: theirs for name, theirs in self._others.items() if in_fleet(name)}
            if self.vouched and not (self.auditing() or self.refuted):
                self.confirmed()

    def heard(self, name: str, theirs: Replies | None) -> bool:
        """False if that server has settled on another hash."""
        if (ours := self.replies) is None or theirs is None:
            return True
        if theirs.doubt and not (ours.firm or ours.doubt):
            self._replies = ours = replace(ours, doubt=True)
            if ours.fleet:
                self._keep(0)
        before = self._others.pop(name, None)
        if theirs.own not in (before and before.own, ours.own):
            logger.warning(DIFFERS, name)
        shared = theirs.fleet or theirs.own in (ours.own, *(other.own for other in self._others.values()))
        offered = theirs.fleet or theirs.own
        self._others[name] = theirs
        if theirs.firm and not ours.firm:
            self.vouched |= offered == ours.own
            # Its own text comes first: the other server may have checked its engine only against text of its own.
            if self.auditing() or (self.refuted and offered == ours.own):
                return offered == ours.own
            ours = self._settle(Replies(ours.own, offered, firm=True))
        elif shared and not ours.fleet and (offered == ours.own or not self.holds_text()):
            ours = self._settle(replace(ours, fleet=offered))
        return ours.doubt or theirs.doubt or theirs.fleet in (0, ours.fleet)

    def _settle(self, ours: Replies) -> Replies:
        self._replies = ours
        if not ours.doubt:
            self._keep(ours.fleet)
        if not ours.doubt and (objection := self.objection):
            logger.warning("this server: %s", objection)
        return ours
