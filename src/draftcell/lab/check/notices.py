"""Whether each cell had its notices, and each request began with its own cell's latest."""

from collections import Counter, defaultdict

from draftcell.lab.check.events import AskEvent, NoticeEvent, PostingEvent
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.scenario.notices import SEEN_EARLY_S
from draftcell.lab.scenario.spec import Scenario

REPLACED_S = 5.0  # for which a request may still name the one before
SLOWEST_CALL_S = 3.5  # with no fault: a call waits up to 3 s for its prefill, and the next is not made before


class Notices:
    def __init__(self, verdicts: Verdicts, scenario: Scenario, from_s: float) -> None:
        """A stale notice or a slow call is held against the run only after `from_s`."""
        self._verdicts = verdicts
        self._scenario = scenario
        self._from_s = from_s
        self._posted: defaultdict[int, list[NoticeEvent]] = defaultdict(list)
        self._latest: dict[int, PostingEvent] = {}
        self._texts: set[str] = set()
        self._slow_calls: Counter[int] = Counter()
        self._stormbound_s: defaultdict[int, float] = defaultdict(float)  # what calls took beyond that, before `from_s`

    def posted(self, notice: PostingEvent) -> None:
        if not isinstance(notice, NoticeEvent):
            self._latest[notice.cell] = notice
            return
        if len(notice.text.encode()) != self._scenario.notice_bytes or notice.text in self._texts:
            self._verdicts.broken("bench", notice.t, f"the notice {notice.name} is not new text of the right length")
        self._texts.add(notice.text)
        self._posted[notice.cell].append(notice)
        began = self._latest.get(notice.cell, notice).t
        self._slow_calls[notice.cell] += notice.t > began
        self._stormbound_s[notice.cell] += max(min(notice.t + SEEN_EARLY_S, self._from_s) - began - SLOWEST_CALL_S, 0)

    def all(self) -> list[PostingEvent]:
        return [*self._latest.values(), *(notice for notices in self._posted.values() for notice in notices)]

    def asked(self, ask: AskEvent) -> None:
        if (latest := self._latest.get(ask.cell)) and ask.notice == latest.name and latest.text not in self._texts:
            return  # its call has yet to return
        for notice in reversed(self._posted[ask.cell]):
            if notice.name == ask.notice:
                return
            if self._from_s < ask.t and notice.t + REPLACED_S <= ask.t:
                break
        if self._scenario.notice_bytes or ask.notice:
            self._verdicts.broken("exact", ask.t, f"phone {ask.phone} did not ask with the notice of cell {ask.cell}")

    def finish(self) -> None:
        """The last that is due may be too late to count."""
        scenario = self._scenario
        every_s = scenario.notice_every_s or scenario.duration_s
        for cell in scenario.cells if scenario.notice_bytes else ():
            call = self._latest.get(cell)
            unanswered = self._stormbound_s[cell] and call and call.text not in self._texts  # the count may hide it
            if call and unanswered and max(call.t, self._from_s) + SLOWEST_CALL_S + REPLACED_S < scenario.duration_s:
                self._verdicts.broken("bench", call.t, f"a call to publish a notice of cell {cell} never returned")
            held_s = self._slow_calls[cell] * max(SLOWEST_CALL_S - every_s, 0) + self._stormbound_s[cell]
            due = max((scenario.duration_s - held_s) // every_s, 1)
            if (count := len(self._posted[cell])) < due:
                self._verdicts.broken("bench", scenario.duration_s, f"cell {cell} had {count} of its {due:.0f} notices")
