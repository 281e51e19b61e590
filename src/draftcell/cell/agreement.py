"""Whether this server's engine gives the fleet's replies. A plug-in's fingerprint is only its own word for that.

Each engine answers the same trial requests, and servers tell each other the hash of those replies. The fleet's hash is
the first that two servers are seen to share. A server that holds text keeps it for good, whatever its own engine gives,
so engines that change one at a time never outvote the one that made the saved text. One that holds none has nothing to
guard, and gives its hash up for one that goes with text.

Text of the last release has no hash, and no count of servers can say which engine made it. So a server that holds text
and has no hash, or meets one that may send it such text, is *in doubt*. It keeps no hash until its engine has
reproduced saved replies (`audit`), or another server has *vouched* for it: one whose hash goes with text, or one of the
last release that gives the same trial replies (`canvass`). Until then, it makes tokens only if it has heard every
server of the fleet file, and none's differ. A silent one may be of the last release, which would go on with any reply.
For the same reason, the fleet's first hash is chosen only by a server that has heard them all.
Once all have *agreed* with its engine, it saves that, and that engine waits for none again unless the last release
returns. A kept hash shows no such thing, since one server's word is enough for it.

A server with another hash makes no tokens, but still holds its copies, so that no recovery has to wait for it. Text
passes only between servers that have settled on the same hash, so no reply is continued by an engine that differs.
"""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from draftcell.protocol.greeting import Replies
from draftcell.protocol.phone import Request
from draftcell.replication.context import logger

DIFFERS = "the engine of %s gives other trial replies than this server's, with the same model"
OTHER_REPLIES = "its engine gives other trial replies than {}, with the same model, so it makes no tokens"
UNCOMPARED = "its engine makes no tokens until it is compared with that of {}: start, upgrade or remove any such server"


def awaits(problem: str, name: str) -> bool:
    """Whether those words of `status` say that an engine waits to be compared with that server's."""
    words = UNCOMPARED.partition("{}")[0] + name
    return f"{words}:" in problem or f"{words} and " in problem


class Agreement:
    """Owns the fleet's hash, and what the other servers last said of their own."""

    def __init__(
        self,
        own: int = 0,
        fleet: int = 0,
        keep: Callable[[int], object] = lambda fleet: None,
        trials: Sequence[tuple[Request, list[int]]] = (),
        had_hash: bool = False,
        agreed: int = 0,
        keep_agreed: Callable[[int], object] = lambda agreed: None,
    ) -> None:
        """0 is no hash, as of a built-in model. `keep` saves the fleet's for the next start. `own` is of `trials`.

        `agreed` is the last hash that every server was heard to share, and `keep_agreed` saves it. None of them is of
        the last release, so if the fleet also `had_hash`, which guards its text, a later engine need not hear them all.
        """
        self.trials = trials
        self.holds_text: Callable[[], bool] = bool
        self.auditing: Callable[[], bool] = bool
        self.awaited: Callable[[], list[str]] = list
        self.refuted = False  # its engine differs from a saved reply
        self.vouched = False
        self.last_release: dict[str, bool] = {}  # its servers, and whether each has given other trial replies
        self._replies = Replies(own, fleet) if own else None
        self._keep = keep
        self._agreed, self._keep_agreed = agreed, keep_agreed
        self._all_heard = bool(agreed) and (had_hash or agreed == own)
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
    def asking(self) -> bool:
        """It needs the word of one server that can vouch for it, or else that of all."""
        if (ours := self.replies) is None or self.vouched:
            return False
        return ours.doubt or not (ours.fleet or self._all_heard)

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
        if self.asking and self._agreed != ours.own and (awaited := self.awaited()):
            return UNCOMPARED.format(awaited[0] + f" and {len(awaited) - 1} more" * (len(awaited) > 1))
        return ""

    def knows(self, name: str) -> bool:
        """How that server's engine compares with this one's."""
        return name in self._others or self.last_release.get(name, False)

    def disputed(self) -> list[str]:
        """The servers that stand for another engine. One whose hash goes with text stands for that, not for its own."""
        own = self._replies.own if self._replies else 0
        names = [name for name, theirs in self._others.items() if (theirs.fleet if theirs.firm else theirs.own) != own]
        return sorted(names + [name for name, differs in self.last_release.items() if differs])

    def confirmed(self) -> None:
        """Its engine is the one that goes with the text."""
        if (ours := self._replies) is not None and ours.doubt:
            self._settle(Replies(ours.own, ours.own, firm=True))

    def compared(self, name: str, same: bool) -> None:
        """That server of the last release has checked the trial replies."""
        if same:
            self.vouched = True
        elif name in self.last_release:
            self.last_release[name] = True
            logger.warning(DIFFERS, name)

    def review(self, in_fleet: Callable[[str], object]) -> None:
        """Call often. Its own text comes before another server's word, which may rest on other text or on none."""
        if self.asking:
            self._note_if_all_agree()
        if self.in_doubt:
            self._others = {name: theirs for name, theirs in self._others.items() if in_fleet(name)}
            self.last_release = {name: differs for name, differs in self.last_release.items() if in_fleet(name)}
            if self.vouched and not (self.auditing() or self.refuted):
                self.confirmed()
        elif self.asking and not self.awaited():
            self._all_heard = True
            for name, theirs in list(self._others.items()):
                self.heard(name, theirs)

    def heard(self, name: str, theirs: Replies | None) -> bool:
        """False if that server has settled on another hash. Those of the last release have none to compare."""
        if (ours := self.replies) is None:
            return True
        if (theirs is None or theirs.doubt) and not (ours.firm or ours.doubt):
            self._replies = ours = replace(ours, doubt=True)
            if ours.fleet:
                self._keep(0)
        before = self._others.pop(name, None)
        if theirs is None:
            self.last_release.setdefault(name, False)
            if self._agreed:
                self._agreed = 0
                self._keep_agreed(0)
            return True
        self.last_release.pop(name, None)
        if theirs.own not in (before and before.own, ours.own):
            logger.warning(DIFFERS, name)
        shared = theirs.fleet or theirs.own in (ours.own, *(other.own for other in self._others.values()))
        offered = theirs.fleet or theirs.own
        self._others[name] = theirs
        if theirs != before:
            self._note_if_all_agree()
        if not theirs.fleet and self.asking and self.awaited():
            return True
        if theirs.firm and not ours.firm:
            self.vouched |= offered == ours.own
            # Its own text comes first: the other server may have checked its engine only against text of its own.
            if self.auditing() or (self.refuted and offered == ours.own):
                return offered == ours.own
            ours = self._settle(Replies(ours.own, offered, firm=True))
        elif shared and not ours.fleet and (offered == ours.own or not self.holds_text()):
            ours = self._settle(replace(ours, fleet=offered))
        return ours.doubt or theirs.doubt or theirs.fleet in (0, ours.fleet)

    def _note_if_all_agree(self) -> None:
        if (ours := self._replies) is not None and self._agreed != ours.own and not (self.awaited() or self.disputed()):
            self._agreed = ours.own
            self._keep_agreed(ours.own)

    def _settle(self, ours: Replies) -> Replies:
        self._replies = ours
        if not ours.doubt:
            self._keep(ours.fleet)
        if not ours.doubt and (objection := self.objection):
            logger.warning("this server: %s", objection)
        return ours
