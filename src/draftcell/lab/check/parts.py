"""A run whose history is too large to gather: each machine judges its own, and sends only a small part to be joined.

A cell's promises follow from its own phones, its shaper and the faults. A verifier's rules follow from its batches,
given how long each session's text is. Its server states that, and the join holds it to what the phone asked.
"""

from collections import Counter
from pathlib import Path

import msgspec
from msgspec import Struct

from draftcell.errors import UserError
from draftcell.lab.check import events
from draftcell.lab.check.checker import Checker
from draftcell.lab.check.darkness import FirstWait
from draftcell.lab.check.replies import CheckedReply, stated_reply, text_tokens
from draftcell.lab.check.verdicts import Promise, PromiseVerdict
from draftcell.lab.check.waits import FaultOutage
from draftcell.lab.report.on_time import RiderRequest
from draftcell.lab.report.tally import Work

SUFFIX = ".part"


class SessionSummary(Struct, array_like=True, gc=False):
    text: events.BatchText
    phone: int
    cell: int
    asked_s: float
    shown: int
    length: int
    stored: int | None


class MachinePart(Struct):
    verdicts: dict[Promise, PromiseVerdict]
    sessions: list[SessionSummary]
    notices: list[events.PostingEvent | events.NoticeEvent]
    loads: list[events.LoadEvent]
    served_cells: set[int]
    needed_refusals_s: list[tuple[int, float]]
    stated: set[events.BatchText]  # these four are of the verifiers
    produced: dict[str, int]
    most_tokens: int
    work: dict[int, Work]
    outages: list[FaultOutage]
    longest_s: dict[int, float]
    longest_without_fault_s: float
    excused: int
    counts: list[dict[int, int]]
    reasons: dict[str, int]
    put_off: dict[str, int]
    window_tokens: list[int]
    first_tokens_s: list[tuple[int, FirstWait]]
    reply_times_s: dict[int, list[float]]
    readers: dict[str, RiderRequest]
    left_s: dict[int, float]
    cells_with_shares: set[int]
    seat_changes: dict[int, list[int]]


class PartChecker(Checker):
    """It can make no check that compares one machine's times with another's, apart from the faults'."""

    whole = False

    def judge_part(self, path: Path) -> MachinePart:
        self.read_file(path)
        self._close()
        tally, waits = self.tally, self.waits
        sessions = [
            SessionSummary(self._text(each), each.phone, each.cell, each.asked_s, each.shown, each.length, each.stored)
            for each in self.replies.values()
        ]
        return MachinePart(
            verdicts=dict(self.verdicts),
            sessions=sessions,
            notices=self._notices.all(),
            loads=self.loads,
            served_cells=self._served_cells,
            needed_refusals_s=self._refusals.needed_s,
            stated=self._stated,
            produced=self._caches.produced,
            most_tokens=self._batches.most_tokens,
            work=tally.work,
            outages=waits.outages,
            longest_s=waits.longest_s,
            longest_without_fault_s=waits.longest_without_fault_s,
            excused=waits.excused,
            counts=[*self._counts()],
            reasons=tally.reasons,
            put_off=tally.put_off,
            window_tokens=tally.window_tokens,
            first_tokens_s=tally.first_tokens_s,
            reply_times_s=tally.reply_times_s,
            readers=tally.readers,
            left_s=tally.left_s,
            cells_with_shares=tally.cells_with_shares,
            seat_changes=tally.seat_changes,
        )

    def join(self, paths: list[Path]) -> None:
        """Judge what no part could by itself."""
        self._caches.prefixes |= self.scenario.prefixes
        for number, path in enumerate(paths):
            try:
                part = msgspec.msgpack.decode(path.read_bytes(), type=MachinePart)
            except msgspec.DecodeError as error:
                raise UserError(f"{path}: not a part that `draftcell check --part` wrote: {error}") from None
            if number and [each.fault for each in part.outages] != [each.fault for each in self.waits.outages]:
                raise UserError(f"{path}: was judged with other faults than {paths[0]}")
            cells = {session.cell for session in part.sessions}
            if cells & self.tally.seat_changes.keys() or part.work.keys() & self.tally.work.keys():
                raise UserError(f"{path}: has a cell or a verifier that is in another part too")
            self._take(part)
        end_s = self.scenario.duration_s
        for text in self._stated:
            if (reply := self.replies.get(text.session)) and text != self._text(reply):
                self.verdicts.broken("bench", end_s, f"a verifier took other text for {reply} than was asked")
        self._sum_up()

    def _take(self, part: MachinePart) -> None:
        tally, waits = self.tally, self.waits
        self.verdicts.include(part.verdicts)
        for notice in part.notices:
            self.add_notice(notice)
        for each in part.sessions:
            reply = self.replies[each.text.session] = stated_reply(each.text, each.asked_s, each.phone, each.cell)
            reply.shown, reply.length, reply.stored = each.shown, each.length, each.stored
        self.loads += part.loads
        self._served_cells |= part.served_cells
        self._refusals.needed_s += part.needed_refusals_s
        self._stated |= part.stated
        for session, tokens in part.produced.items():
            self._caches.produced[session] = max(tokens, self._caches.produced.get(session, 0))
        self._batches.most_tokens += part.most_tokens
        for ours, theirs in zip(waits.outages, part.outages, strict=False):
            ours.waits += theirs.waits
            ours.longest_wait_s = max(ours.longest_wait_s, theirs.longest_wait_s)
        if not waits.outages:
            waits.replay(part.outages)
        waits.longest_s |= part.longest_s
        waits.longest_without_fault_s = max(waits.longest_without_fault_s, part.longest_without_fault_s)
        waits.excused += part.excused
        for counts, more in zip(self._counts(), part.counts, strict=True):
            counts.update(more)
        tally.reasons.update(part.reasons)
        tally.put_off.update(part.put_off)
        tally.window_tokens = [sum(both) for both in zip(tally.window_tokens, part.window_tokens, strict=True)]
        tally.first_tokens_s += part.first_tokens_s
        tally.reply_times_s |= part.reply_times_s
        tally.readers |= part.readers
        tally.left_s |= part.left_s
        tally.cells_with_shares |= part.cells_with_shares
        tally.work |= part.work
        tally.seat_changes |= part.seat_changes

    def _counts(self) -> list[Counter[int]]:
        tally, waits = self.tally, self.waits
        before_fault = tally.tokens_before_fault, tally.phone_tokens_before_fault, tally.refusals_before_fault
        return [tally.phone_tokens, tally.cell_tokens, tally.refusals, *before_fault, waits.takeovers, waits.handovers]

    def _text(self, reply: CheckedReply) -> events.BatchText:
        shared = tuple((name, text_tokens(self._caches.prefixes.get(name, ""))) for name in reply.shared)
        return events.BatchText(reply.session, reply.prompt_tokens, shared)
