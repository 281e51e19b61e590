"""How a server in doubt learns whether the fleet's other engines give its trial replies.

A server of this release tells its hash on any link. One of the last release has none, but checks any sequence that it
is lent, so it is sent the trial replies as drafts. Without lending it refuses them, and nothing can be learnt from it.
"""

from array import array
from dataclasses import dataclass
from hashlib import blake2b

from draftcell.cell.peers import Peers
from draftcell.engine.lending.borrower import believed
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.protocol.peer import Borrow, Excerpt, Lent, Loan
from draftcell.protocol.phone import SESSION_ID_BYTES
from draftcell.replication.timing import ABSENT_S, LATE_S
from draftcell.sessions.running_hash import hash_of
from draftcell.sessions.table import TOKEN_TYPE

NO_CELL = 2**31 - 1
SERIALS = 2**32  # those of a cell's loans are higher, as they hold its epoch
AT_ONCE = 8  # servers. The first that agrees is enough.
MOST_LAPSES = 2  # of loans in a row, after which a server's engine has hung, and it counts as down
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
        """Those that answer, and may yet show that this server's engine is not the fleet's."""
        return [name for name in self._reachable() if not self._hung(name)]

    def tick(self, now: float) -> None:
        peers, agreement = self._peers, self._peers.agreement
        agreement.review(peers.fleet.server)
        if not agreement.in_doubt or agreement.vouched:
            return
        asked = [*self.awaited()[:AT_ONCE], *filter(self._hung, self._reachable())]
        # One that differs may be put right, and one that is down may return, with no other reason to call here.
        for name in (*asked, *agreement.disputed(), *filter(peers.failures.__contains__, self._unknown())):
            if name in asked and name in agreement.last_release:
                self._ask(name, now)
            elif now >= self._greeted_at.get(name, -ABSENT_S) + ABSENT_S:
                self._greeted_at[name] = now
                peers.send(name, NOTHING)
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

    def _reachable(self) -> list[str]:
        peers = self._peers
        told = {name for name, link in peers.outbound.items() if link.settings}
        refusing = {name for name in told if not peers.shares(name, "lend")}
        return [name for name in self._unknown() if name not in peers.failures and name not in refusing]

    def _unknown(self) -> list[str]:
        """The nearest in the fleet file come first."""
        fleet, me = self._peers.fleet, self._peers.greeting.sender.name
        names = [server.name for server in fleet.servers] if fleet.lend else []
        at = names.index(me) if me in names else 0
        return [name for name in names[at:] + names[:at] if name != me and not self._peers.agreement.knows(name)]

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
