"""Judges a history against the five promises, in one pass, so that memory follows sessions and not events."""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable
from concurrent.futures import ProcessPoolExecutor
from math import inf
from pathlib import Path

from draftcell.lab.check import events
from draftcell.lab.check.audits import audit_caches, audit_tokens
from draftcell.lab.check.batches import BatchRules
from draftcell.lab.check.caches import Caches
from draftcell.lab.check.darkness import FirstWait, dark_spells
from draftcell.lab.check.models import Models
from draftcell.lab.check.notices import Notices
from draftcell.lab.check.primaries import Primaries
from draftcell.lab.check.refusals import Refusals
from draftcell.lab.check.replies import CheckedReply, check_ack, check_saved, check_stored, count_ack, open_reply
from draftcell.lab.check.shares import ShareTables
from draftcell.lab.check.verdicts import Verdicts
from draftcell.lab.check.waits import RESUME_WITHIN_S, Waits
from draftcell.lab.report.tally import Tally
from draftcell.lab.scenario.spec import PhoneSpec, Scenario, draw_phones

BASELINES = ("fifo", "tetris", "naive", "verifier-only")
ASKS_WITHIN_S = 5.0  # a phone that has been in the cell this long must appear in the history


class Checker:
    """`clock_slack_s` is how far apart the clocks of the machines that wrote the history may be.

    Time before `waits_from_s` is not held against a wait or a share. That is for the simulator's storms of faults.
    """

    whole = True  # the history has every machine's events

    def __init__(self, scenario: Scenario, policy: str, clock_slack_s: float = 0.0, waits_from_s: float = -inf) -> None:
        self.scenario = scenario
        self.policy = policy
        self.outsiders = False  # the simulator also runs phones that leave no events, and batches hold their texts
        self.targets: dict[str, list[int]] = {}  # by session, where the simulator's engines are not deterministic
        self.erased: set[str] = set()  # sessions that the simulator's operator may have erased
        self.phones: list[PhoneSpec] = draw_phones(scenario)
        self.verdicts = Verdicts()
        self.waits = Waits(self.verdicts, scenario, policy in BASELINES, clock_slack_s, waits_from_s)
        self.tally = Tally(scenario)
        self.replies: dict[str, CheckedReply] = {}
        self._served_cells: set[int] = set()
        self._refusals = Refusals(scenario)
        self.loads: list[events.LoadEvent] = []
        self._shares = ShareTables(self.verdicts, self.waits, clock_slack_s)
        self._batches = BatchRules(self.verdicts, scenario.verifiers, clock_slack_s)
        self._cells = len(scenario.cells)
        self._homes = len({scenario.homes[cell] for cell in scenario.cells})
        self._has_cache = scenario.verifier.prefill_token_ms > 0
        self._caches = Caches(self.verdicts, scenario.verifiers, self.replies)
        self._notices = Notices(self.verdicts, scenario, waits_from_s)
        lend = scenario.lend or any(station.verifier.absent for station in scenario.stations)
        self._primaries = Primaries(self.verdicts, self.waits, lend, self.replies)
        self._waiting: dict[int, CheckedReply] = {}  # by phone, the admitted reply that has not ended
        self._latest: dict[int, CheckedReply] = {}  # by phone
        self._reads_s: defaultdict[int, list[float]] = defaultdict(list)  # by cell
        self._models = Models(scenario.seed)
        self._seeds: set[int] = set()
        self._now_s = -inf
        self._audited = False
        self._stated: set[events.BatchText] = set()

    def judge(self, history: Iterable[events.Event]) -> Verdicts:
        for event in history:
            self.add(event)
        return self.finish()

    def read_file(self, path: Path) -> None:
        """As `add` for each event, with the audits made beside this pass."""
        with ProcessPoolExecutor(2) as pool:
            tokens = pool.submit(audit_tokens, path, self.scenario)
            caches = pool.submit(audit_caches, path, self.scenario, self.whole)
            self._audited = True
            for event in events.read_history(path):
                self.add(event)
            self.verdicts.include(tokens.result())
            verdicts, self._caches.produced, self._stated = caches.result()
            self.verdicts.include(verdicts)

    def add(self, event: events.Event) -> None:
        if event.t < self._now_s:
            self.verdicts.broken("bench", event.t, "the history goes back in time")
        self._now_s = event.t
        if isinstance(event, events.AckEvent):
            self._ack(event)
            return
        match event:
            case events.BatchEvent():
                self._batches.add(event)
                self.tally.batch(event)
                if not (self._primaries.lend or self.waits.outages or self.waits.handovers):
                    self._batches.at_home(event, min(self._homes + self.waits.moved_early, self._cells))
                if self._has_cache:
                    self._primaries.add(event)
                    if not self._audited:
                        self._caches.add(event)
            case events.SharesEvent():
                self._shares.apply(event)
                self._primaries.shares(event)
                self.waits.served(event.cell, event.epoch)
                self.tally.cells_with_shares.add(event.cell)
            case events.PostingEvent():
                self.add_notice(event)
            case events.PrefixEvent():
                self._prefix(event)
            case events.AskEvent():
                self._ask(event)
            case events.AdmitEvent():
                if reply := self._reply(event):
                    self._admit(reply, event.t)
            case events.RefuseEvent():
                if reply := self._reply(event):
                    self.tally.refused(reply, event.t, event.reason)
                    self._refusals.refused(reply, event.t, event.reason)
                    if reply.admitted_s is not None:
                        self.verdicts.broken("resume", event.t, f"{reply} was admitted, then refused: {event.reason}")
            case events.WaitEvent():
                self.tally.put_off[event.reason] += 1
            case events.LeaveEvent():
                self._stop_waiting(event.phone, event.t)
                self.tally.left_s[event.phone] = event.t
            case events.MoveEvent():
                self._move(event)
            case events.FaultEvent():
                self.waits.fault(event)
                self._caches.fault(event)
            case events.RepairEvent():
                self._shares.repair(event)  # while the outage still counts as open
                self.waits.repair(event)
                self._caches.repair(event)
            case events.ModelEvent():
                self._models.add(event)
                self._primaries.lend |= self._models.several  # any verifier of a session's own model may check it
            case events.LeadEvent():
                self._primaries.led(event)
            case events.LoadEvent():
                self.loads.append(event)
            case events.ReadEvent():
                self._reads_s[event.cell].append(event.t)
            case events.StoredEvent():
                if reply := self.replies.get(event.session):
                    length = len(event.tokens) * self._models.saves(reply, event)
                    reply.stored = max(reply.stored or 0, length)  # a rider who moved leaves a shorter copy
                    if not self._audited:
                        check_stored(self._models.judge_of(reply, event), event, self.verdicts)
                    if event.gone and event.t < self._kept_until_s(reply):
                        self.verdicts.broken("saved", event.t, f"{reply} was gone before it could have expired")
                else:
                    self.verdicts.broken("bench", event.t, f"session {event.session} is stored but was never asked")

    def add_notice(self, notice: events.PostingEvent) -> None:
        self._notices.posted(notice)
        self._caches.prefix(notice)

    def finish(self) -> Verdicts:
        self._close()
        self._sum_up()
        return self.verdicts

    def _close(self) -> None:
        """The history has ended."""
        end_s = self.scenario.duration_s
        for phone in list(self._waiting):
            self._stop_waiting(phone, end_s)
        self._batches.finish(end_s)
        if self._has_cache:
            self._primaries.finish(end_s)
        for reply in self.replies.values():
            reads_s = (*self._reads_s[reply.cell], self._now_s)
            kept = any(reply.progress_s <= t <= self._kept_until_s(reply) for t in reads_s)
            if kept and reply.session not in self.erased:
                check_saved(reply, self._now_s, self.verdicts)

    def _sum_up(self) -> None:
        """The checks that need every cell and every verifier."""
        end_s = self.scenario.duration_s
        self._notices.finish()
        if self._has_cache:
            self._caches.finish(end_s, self.outsiders)
        if sum(reply.stored or 0 for reply in self.replies.values()) > self._batches.most_tokens:
            self.verdicts.broken("bench", end_s, "more tokens are stored than the batches could yield")
        for gap in self._gaps():
            self.verdicts.broken("bench", end_s, gap)
        if any(fault.servers for fault in self.scenario.faults):
            for cell, since_s, t in self._dark_spells():
                what = f"cell {cell} was dark: for {t - since_s:.1f} s, somebody waited and no new request got a token"
                self.verdicts.broken("resume", t, what)

    def answered(self, phones: Container[int] | None = None) -> list[FirstWait]:
        return [wait for phone, wait in self.tally.first_tokens_s if phones is None or phone in phones]

    def unanswered(self, phones: Container[int] | None = None) -> list[FirstWait]:
        """Each such request waited until its phone left or the run ended."""
        left_s, end_s = self.tally.left_s, self.scenario.duration_s
        replies = (
            reply for reply in self.replies.values() if not reply.shown and (phones is None or reply.phone in phones)
        )
        return [(reply.cell, reply.asked_s, min(left_s.get(reply.phone, inf), end_s)) for reply in replies]

    def _kept_until_s(self, reply: CheckedReply) -> float:
        """Retention runs from the last save, and its ack may have taken a whole failover to arrive."""
        return reply.progress_s + self.scenario.retention_s - RESUME_WITHIN_S

    def _dark_spells(self) -> Iterable[FirstWait]:
        return dark_spells(self.answered(), self.unanswered(), self._refusals.needed_s, self.waits)

    def _gaps(self) -> Iterable[str]:
        """What the scenario calls for and the history lacks. An empty history would keep every promise."""
        asked = {reply.phone for reply in self.replies.values()}
        due = [spec for spec in self.phones if spec.join_s + ASKS_WITHIN_S < self.scenario.duration_s]
        if missing := [spec.phone for spec in due if spec.phone not in asked and spec.phone not in self.tally.left_s]:
            yield f"{len(missing)} phones never asked, starting with phone {missing[0]}"
        served = self._served_cells
        if not served:
            yield "no phone was shown a token"
        for cell in sorted({spec.cell for spec in due} - served):
            if cell not in dict(self._refusals.needed_s) or any(cell == spell[0] for spell in self._dark_spells()):
                yield f"no phone of cell {cell} was shown a token"
        for cell in sorted(served - self.tally.cells_with_shares):
            yield f"the shaper of cell {cell} never applied a share"
        if not any(reply.stored for reply in self.replies.values()):
            yield "no stored tokens were read back"
        planned = Counter((str(fault.kind), fault.servers or fault.cell) for fault in self.scenario.faults)
        happened = Counter((each.fault.kind, each.fault.servers or each.fault.cell) for each in self.waits.outages)
        for kind, place in (each for each, count in planned.items() if count > happened[each]):
            where = f"servers {list(place)}" if isinstance(place, tuple) else f"cell {place}"
            yield f"a {kind} fault of {where} never happened"

    def _reply(self, event: events.AdmitEvent | events.RefuseEvent | events.AckEvent) -> CheckedReply | None:
        reply = self.replies.get(event.session)
        if reply is None or reply.phone != event.phone:
            self.verdicts.broken("exact", event.t, f"phone {event.phone} never asked for session {event.session}")
            return None
        return reply

    def _prefix(self, prefix: events.PrefixEvent) -> None:
        if len(prefix.text.encode()) != self.scenario.prefix_bytes.get(prefix.name):
            self.verdicts.broken("bench", prefix.t, f"the prefix {prefix.name} is not of the scenario's length")
        self._caches.prefix(prefix)

    def _ask(self, ask: events.AskEvent) -> None:
        if ask.session in self.replies or ask.seed in self._seeds:
            self.verdicts.broken("bench", ask.t, f"phone {ask.phone} used a session or a seed a second time")
        self._seeds.add(ask.seed)
        self._notices.asked(ask)
        if ask.prefix is not None and ask.prefix not in self._caches.prefixes:
            self.verdicts.broken("bench", ask.t, f"phone {ask.phone} used the prefix {ask.prefix} before it was given")
        if 0 <= ask.phone < len(self.phones) and ask.prefix != self.phones[ask.phone].group.prefix:
            self.verdicts.broken("bench", ask.t, f"phone {ask.phone} did not use its group's prefix")
        recording = self.scenario.recording
        if recording and (ask.prompt not in recording.lines or ask.max_tokens != recording.max_tokens):
            self.verdicts.broken("bench", ask.t, f"phone {ask.phone} made a request that is not in the recording")
        reply = open_reply(ask, self.scenario, self._caches.prefixes, self.targets.get(ask.session))
        if not self._audited:
            self._models.asked(ask, self._caches.prefixes)
        self._latest[ask.phone] = self.replies.setdefault(ask.session, reply)
        self.tally.asked(reply, ask.t)

    def _admit(self, reply: CheckedReply, t: float) -> None:
        if reply.admitted_s is not None:
            self._shares.served(reply.phone, t)
            return  # being admitted again does not restart the wait
        if earlier := self._waiting.get(reply.phone):
            self.verdicts.broken("resume", t, f"{earlier} was never finished, and its phone began another")
            self._stop_waiting(reply.phone, t)
        reply.admitted_s = reply.progress_s = t
        self._waiting[reply.phone] = reply
        self._shares.admit(reply.phone, reply.cell, t)
        self.tally.admitted(reply)
        self.tally.seat(reply.cell, t, 1)
        self._refusals.seated(reply, reply.cell)

    def _ack(self, ack: events.AckEvent) -> None:
        reply = self._reply(ack)
        if reply is None or not ack.tokens:
            return
        if reply.admitted_s is None:
            self.verdicts.broken("bench", ack.t, f"{reply} was shown tokens without being admitted")
            self._admit(reply, ack.t)
        first = reply.shown == 0
        if not self._audited:
            self._models.settle(reply, ack)
        if not (new := count_ack(reply, ack) if self._audited else check_ack(reply, ack, self.verdicts)):
            return
        self._served_cells.add(reply.cell)
        self.waits.served(reply.cell, ack.epoch)
        self._shares.served(reply.phone, ack.t)
        if self.whole:
            self._batches.spend(ack.t, new)
        self.tally.shown(reply, ack.t, new, first)
        if self._has_cache:
            self._primaries.shown(reply, ack.t)
        if self._waiting.get(reply.phone) is reply:
            if reply.shown >= reply.length:
                self._stop_waiting(reply.phone, ack.t, ack.epoch)
                self.tally.reply_times_s[reply.cell].append(ack.t - reply.asked_s)
            else:
                self.waits.judge(reply, ack.t, ack.epoch)
        reply.progress_s, reply.epoch = ack.t, max(reply.epoch, ack.epoch)

    def _move(self, move: events.MoveEvent) -> None:
        """The new cell has as long as a failover to take the session up."""
        if reply := self._waiting.get(move.phone):
            self._shares.release(move.phone, move.t)
            self._shares.admit(move.phone, move.cell, move.t, moved=True)
            self.tally.seat(reply.cell, move.t, -1)
            self._refusals.unseated(reply)
            self.tally.seat(move.cell, move.t, 1)
            self._refusals.seated(reply, move.cell)
        elif not (reply := self._latest.get(move.phone)) or reply.admitted_s is not None:
            return
        reply.moves += ((move.t, reply.cell),)
        reply.cell, reply.epoch = move.cell, 0

    def _stop_waiting(self, phone: int, t: float, epoch: int = 0) -> None:
        if reply := self._waiting.pop(phone, None):
            self.waits.judge(reply, max(t, reply.progress_s), epoch)
            self._shares.release(phone, t)
            self.tally.seat(reply.cell, t, -1)
            self._refusals.unseated(reply)
