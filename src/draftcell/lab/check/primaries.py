"""Who may check a session: only its cell's primary unless servers lend, and nobody over text that is long saved."""

from collections import Counter, defaultdict, deque
from collections.abc import Mapping
from math import inf

from draftcell.lab.check.events import KILLS, BatchEvent, LeadEvent, SharesEvent
from draftcell.lab.check.replies import CheckedReply
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.check.waits import RESUME_WITHIN_S, Waits


class Primaries:
    """Owns, for each cell, the server that checks it now and how often that has changed.

    A history does not name primaries, but each needs an epoch of its own. A deposed one may go on checking until it
    could have heard the news. Once a rider has moved, the primary of the cell where its session began may check it too.
    """

    def __init__(self, verdicts: Verdicts, waits: Waits, lend: bool, replies: Mapping[str, CheckedReply]) -> None:
        self._verdicts = verdicts
        self._waits = waits
        self.lend = lend
        self._pooled = lend
        self._leads: dict[int, LeadEvent] = {}
        self._checked: set[tuple[str, int]] = set()  # sessions and servers, since there were several models
        self._replies = replies
        self._current: dict[int, int] = {}
        self._deposed_s: dict[tuple[int, int], float] = {}  # by cell and server
        self._terms: Counter[int] = Counter()
        self._epochs: defaultdict[int, set[int]] = defaultdict(set)
        self._checkers: defaultdict[int, set[int]] = defaultdict(set)  # by cell
        self._checkers_of_moved: defaultdict[frozenset[int], set[int]] = defaultdict(set)  # by the cells that may
        self._acks: deque[tuple[float, str, int]] = deque()
        self._long_saved: dict[str, int] = {}

    def shares(self, shares: SharesEvent) -> None:
        self._epochs[shares.cell].add(shares.epoch)

    def led(self, lead: LeadEvent) -> None:
        self._leads[lead.cell] = lead

    def shown(self, reply: CheckedReply, t: float) -> None:
        self._acks.append((t, reply.session, reply.shown))

    def add(self, batch: BatchEvent) -> None:
        while self._acks and self._acks[0][0] < batch.t - RESUME_WITHIN_S:
            _, session, self._long_saved[session] = self._acks.popleft()
        cells = set()
        for job in batch.jobs or ():
            reply = self._replies.get(job.name)
            if job.position is None or reply is None:
                continue
            if reply.moves:
                self._note_moved(reply, batch)
                continue
            cells.add(reply.cell)
            if not self._pooled and reply.cell in self._leads:
                self._judge_helper(self._leads[reply.cell], job.name, batch)
            if job.position < self._long_saved.get(job.name, 0) and not self._may_be_behind(batch):
                self._verdicts.broken("bench", batch.t, f"server {batch.server} checked saved text of {reply}")
        for cell in () if self.lend else cells:
            self._note_checker(cell, batch)

    def finish(self, t: float) -> None:
        for cell, terms in self._terms.items():
            epochs = len(self._epochs[cell])
            if terms > max(epochs, 1) + len(self._waits.outages):  # a fault may end an epoch before the shaper sees it
                what = f"{terms} servers in turn checked cell {cell}, which had {epochs} epochs and no lending"
                self._verdicts.broken("bench", t, what)
        for cells, servers in self._checkers_of_moved.items():
            strangers = servers.difference(*(self._checkers[cell] for cell in cells))
            unseen = sum(max(len(self._epochs[cell]), 1) - len(self._checkers[cell]) for cell in cells)
            if len(strangers) > max(unseen + len(self._waits.outages), 0):
                what = (
                    f"servers {sorted(strangers)} checked riders who had moved, and led none of cells {sorted(cells)}"
                )
                self._verdicts.broken("bench", t, what)

    def _note_moved(self, reply: CheckedReply, batch: BatchEvent) -> None:
        """A cell that it only passed through has as long to hear the news as a deposed primary."""
        behind = self._may_be_behind(batch)
        left = (cell for moved_s, cell in reply.moves if behind or batch.t <= moved_s + RESUME_WITHIN_S)
        if not self.lend:
            self._checkers_of_moved[frozenset((reply.moves[0][1], reply.cell, *left))].add(batch.server)

    def _judge_helper(self, lead: LeadEvent, session: str, batch: BatchEvent) -> None:
        """With no lending, a session may go to another verifier only for a model that its primary lacks.

        It may stay there under the next primary.
        """
        new = (session, batch.server) not in self._checked and batch.t > lead.t + RESUME_WITHIN_S
        self._checked.add((session, batch.server))
        if new and batch.server in lead.alike and not self._may_be_behind(batch):
            what = f"server {batch.server} checked cell {lead.cell}, whose primary had its model and no lending"
            self._verdicts.broken("bench", batch.t, what)

    def _note_checker(self, cell: int, batch: BatchEvent) -> None:
        current = self._current.get(cell)
        if current == batch.server:
            return
        deposed_s = self._deposed_s.get((cell, batch.server), -inf)
        if batch.t <= deposed_s + RESUME_WITHIN_S or (deposed_s > -inf and self._may_be_behind(batch)):
            return
        if current is not None:
            self._deposed_s[cell, current] = batch.t
        self._current[cell] = batch.server
        self._checkers[cell].add(batch.server)
        self._terms[cell] += 1

    def _may_be_behind(self, batch: BatchEvent) -> bool:
        """Whether a fault could have kept the news from this server. Another's death or pause could not."""
        return batch.t <= self._waits.from_s or any(
            batch.t <= outage.repaired_s + RESUME_WITHIN_S
            and outage.fault.kind not in (*KILLS, "drain")
            and (outage.fault.kind != "pause" or outage.fault.befalls(batch.server))
            for outage in self._waits.outages
        )
