"""How a server with no hash to rely on learns whether the fleet's other engines give its trial replies.

A server of this release tells its hash on any link. One of the last release has none, but checks any sequence that it
is lent, so it is sent the trial replies as drafts. Without lending it refuses them, and its upgrade is awaited.
"""

from array import array
from dataclasses import dataclass
from hashlib import blake2b
from itertools import filterfalse, islice

from draftcell.cell.peers import Peers
from draftcell.engine.lending.borrower import believed
from draftcell.protocol.lending import Borrow, Excerpt, Lent, Loan
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.protocol.phone import SESSION_ID_BYTES
from draftcell.replication.timing import ABSENT_S, LATE_S
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.table import TOKEN_TYPE

NO_CELL = 2**31 - 1
SERIALS = 2**32  # those of a cell's loans are higher, as they hold its epoch
AT_ONCE = 8  # servers. The first that agrees is enough.
MOST_LAPSES = 2  # of loans in a row, after which a server's engine has hung, and others are asked too
NOTHING = Lent(NO_CELL, 0, [])  # every release ignores it, but for the echo


@dataclass
class Progress:
    """Of one server. Its sum numbers each loan, so a late answer counts only if it is to the same question."""

    matched: list[int]  # of each trial reply
    ask_at: float = 0.0
    unanswered: int = 0  # loans, with the one that has not lapsed yet


class Canvass:
    """Owns how far each server of the last release has confirmed the trial replies."""

    def __init__(self, peers: Peers, max_batch_tokens: int) -> None:
        self._peers = peers
        self._longest_draft = max(max_batch_tokens // 2 - 1, 0)  # the rest is for the prompt
        self._progress: dict[str, Progress] = {}
        self._greeted_at: dict[str, float] = {}

    def awaited(self) -> list[str]:
        """Those whose engines this one has not been compared with."""
        return list(filterfalse(self._peers.agreement.knows, self._others()))

    def tick(self, now: float) -> None:
        peers, agreement = self._peers, self._peers.agreement
        agreement.review(peers.fleet.server)
        if not agreement.asking:
            return
        awaited = self.awaited()
        askable = list(filter(self._askable, awaited))
        asked = [*islice(filterfalse(self._hung, askable), AT_ONCE), *filter(self._hung, askable)]
        known = [name for name in self._others() if awaited and agreement.knows(name) and name not in peers.failures]
        # One that differs may be put right, and others may return, be upgraded or settle, with no reason to call here.
        for name in (*asked, *agreement.disputed(), *filterfalse(self._askable, awaited), *known[:AT_ONCE]):
            if name in asked and name in agreement.last_release:
                self._ask(name, now)
            elif now >= self._greeted_at.get(name, -ABSENT_S) + ABSENT_S:
                self._greeted_at[name] = now
                peers.send(name, NOTHING, one_off=True)
        self._progress = {name: each for name, each in self._progress.items() if name in asked}

    def lent(self, name: str, lent: Lent, now: float) -> None:
        agreement, progress = self._peers.agreement, self._progress.get(name)
        if progress is None:
            return
        progress.unanswered = 0
        if lent.serial != sum(progress.matched):
            return
        loans = self._loans(progress)
        for number, verdict in zip(
            loans, believed([loan.excerpt.whole for loan in loans.values()], lent), strict=False
        ):
            _, reply = agreement.trials[number]
            start, end = progress.matched[number], progress.matched[number] + len(verdict.tokens)
            if verdict.tokens != reply[start:end]:
                agreement.compared(name, same=False)
                return
            progress.matched[number] = len(reply) if verdict.finish else end  # a stop string may end it sooner
        progress.ask_at = now + LATE_S * (lent.serial == sum(progress.matched))
        if not self._loans(progress):
            agreement.compared(name, same=True)

    def _hung(self, name: str) -> bool:
        return name in self._progress and self._progress[name].unanswered > MOST_LAPSES

    def _askable(self, name: str) -> bool:
        """It is not known to be down, or to refuse loans."""
        peers = self._peers
        told = name in peers.outbound and peers.outbound[name].settings
        refusing = (told and not peers.shares(name, "lend")) or (
            name in peers.agreement.last_release and not peers.fleet.lend
        )
        return not (refusing or name in peers.failures)

    def _others(self) -> list[str]:
        """The nearest in the fleet file come first."""
        names, me = [server.name for server in self._peers.fleet.servers], self._peers.greeting.sender.name
        at = names.index(me) if me in names else 0
        return [name for name in names[at:] + names[:at] if name != me]

    def _ask(self, name: str, now: float) -> None:
        progress = self._progress.setdefault(name, Progress([0] * len(self._peers.agreement.trials)))
        if now >= progress.ask_at:
            progress.ask_at = now + PROMISED_WAIT_S  # the last loan has lapsed by then, so no batch has a text twice
            progress.unanswered += 1
            self._peers.send(name, Borrow(NO_CELL, sum(progress.matched), None, list(self._loans(progress).values())))

    def _loans(self, progress: Progress) -> dict[int, Loan]:
        loans, me = {}, self._peers.greeting.sender
        for number, ((request, reply), at) in enumerate(
            zip(self._peers.agreement.trials, progress.matched, strict=True)
        ):
            if at < len(reply):
                session = blake2b(f"{number} {me.start} {me.name}".encode(), digest_size=SESSION_ID_BYTES).digest()
                tokens, draft = array(TOKEN_TYPE, reply[:at]).tobytes(), reply[at:-1][: self._longest_draft]
                excerpt = Excerpt(session, request, 0, tokens, hash_of(tokens))
                loans[number] = Loan(excerpt, draft, list(range(-1, len(draft) - 1)))
        return loans
