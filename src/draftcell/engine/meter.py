"""The counts that the batch loop keeps. They are plain numbers, since this runs for every ack."""

from array import array
from bisect import bisect_left
from collections import Counter
from collections.abc import Mapping, Sequence
from math import inf

import numpy as np

from draftcell.control.base import Outcome
from draftcell.engine.asks import Asks
from draftcell.engine.limits import FULL, Limit
from draftcell.engine.readers import TOKEN_S, Readers
from draftcell.logbook.scribe import Turns
from draftcell.ports import Clock
from draftcell.protocol.limits import MAX_SEATS, PROMISED_RESUME_S
from draftcell.protocol.phone import Finish
from draftcell.replication.timing import ANSWER_S

WAITS_S = (0.05, 0.1, 0.2, 0.3, 0.5, 0.75, 1.0, 1.5, 2.0, 3.0, 5.0, 10.0)
FIRST_TOKENS_S = (*WAITS_S, 20.0, 40.0, 80.0, 160.0)
REPLIES_S = (0.5, 1.0, 2.5, 5.0, 10.0, 20.0, 40.0, 60.0, 120.0, 240.0, 480.0)
STEPS_S = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5)
TOKENS = (1, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192)
LENGTH_FADE = 0.25  # the weight of a phone's latest turn in its usual draft length

Times = tuple[list[float], list[float], float]  # a batch's waits, those for a first token, and its save


class Histogram:
    """Owns counts by bucket, and the sum of what was counted."""

    def __init__(self, bounds: Sequence[float]) -> None:
        self.bounds = bounds
        self.counts = [0] * (len(bounds) + 1)
        self.sum = 0.0

    @property
    def count(self) -> int:
        return sum(self.counts)

    def add(self, value: float) -> None:
        self.counts[bisect_left(self.bounds, value)] += 1
        self.sum += value


class BatchMeter:
    """One for each verifier."""

    def __init__(self) -> None:
        self.sequences = self.prefilled = 0
        self.seconds = Histogram(STEPS_S)
        self.tokens = Histogram(TOKENS)

    def verified(self, sequences: int, drafted: int, prefilled: int, took_s: float) -> None:
        self.sequences += sequences
        self.prefilled += prefilled
        self.seconds.add(took_s)
        self.tokens.add(sequences + drafted + prefilled)


class CellMeter:
    """One for each cell on a server. It outlasts epochs, so its counts only rise.

    Every time but `outage_s` is taken from this server's clock, so that no phone can raise an alert by what it claims.
    """

    def __init__(self, clock: Clock) -> None:
        self.tokens = self.drafts = self.drafted = self.accepted = 0
        self.prompt_tokens = self.cached_prompt_tokens = 0
        self.refusals = Counter({"full": 0, "other": 0})
        self.limits = Counter[Limit]()  # the refusals of a full cell
        self.limit = Limit.TURNS  # of the latest
        self._shut = Counter[Limit]()  # of those since a new request was last admitted
        self._shut_at = inf  # the first of them, until that has been told
        self.finishes = Counter({"stop": 0, "length": 0})
        self.waits = Histogram(WAITS_S)
        self.first_tokens = Histogram(FIRST_TOKENS_S)
        self.readers = Readers(clock)
        self.asks = Asks(self.readers.gave_up)
        self.replies = Histogram(REPLIES_S)
        self.reply_tokens = Histogram(TOKENS)
        self.saves = Histogram(STEPS_S)
        self.full_at = -inf  # when a phone was last refused for lack of a seat
        self.worst_s: dict[str, float] = {}  # each phone's longest wait that has ended since the live view last looked
        self._noted_s = array("d", [0.0]) * MAX_SEATS  # of those, by seat, which is quicker to look up
        self.outage_s: dict[str, float] = {}  # what phones say that they waited for this primary, for the live view
        self.served_at = array("d", [0.0]) * MAX_SEATS
        self.phones = [""] * MAX_SEATS
        self.length = array("d", [0.0]) * MAX_SEATS
        self._earlier_s = np.zeros(MAX_SEATS)  # each reply's longest wait before the live view last looked
        self._started_at = array("d", [0.0]) * MAX_SEATS
        self._first_at: list[float | None] = [None] * MAX_SEATS  # of each reply's first ack here
        self._asked_at: list[float | None] = [None] * MAX_SEATS  # None for a session that began elsewhere or earlier
        self._began = [(0.0, 0)] * MAX_SEATS  # when each reply started or resumed here, and at which position
        self._doubtful: list[tuple[float, Times]] = []
        self._clock = clock

    def prompted(self, tokens: int, uncached: int) -> None:
        self.prompt_tokens += tokens
        self.cached_prompt_tokens += tokens - uncached

    def started(self, seat: int, now: float, position: int) -> None:
        self.served_at[seat], self.length[seat], self._noted_s[seat] = now, 0.0, 0.0
        self._asked_at[seat] = None if position else now
        self._began[seat] = now, position
        self._started_at[seat], self._first_at[seat], self._earlier_s[seat] = now, None, 0.0
        self.readers.started(seat, self.asks.started(self.phones[seat], now))
        if not position:
            self._shut.clear()

    def rates(self, lengths: Mapping[int, int], now: float) -> list[float]:
        """In tokens a second, of the replies that now have these lengths, by seat. The youngest would say little."""
        began = ((length, *self._began[seat]) for seat, length in lengths.items())
        return [(length - position) / (now - at) for length, at, position in began if now - at >= ANSWER_S]

    def turns(self, seat: int) -> Turns:
        """No wait is given while a successor may have served during it, as after a pause of this server."""
        longest_s = 0.0 if self._doubtful else max(self._earlier_s.item(seat), self._noted_s[seat])
        return Turns(self._first_at[seat], self.served_at[seat], longest_s)

    def stopped(self, seat: int, now: float) -> None:
        """A wait counts even if it ends with no ack, as when the phone resumes after a stall."""
        phone = self.phones[seat]
        self.worst_s[phone] = max(self.worst_s.get(phone, 0.0), now - self.served_at[seat])
        self.readers.ended(seat, now)

    def refused(self, reason: str) -> None:
        full = reason.startswith(FULL)
        self.refusals["full" if full else "other"] += 1
        if full:
            self.full_at, self.limit = self._clock.time(), Limit(reason)
            self._shut_at = self._shut_at if self._shut else self.full_at
            self.limits[self.limit] += 1
            self._shut[self.limit] += 1

    @property
    def out_of_turns(self) -> bool:
        """A request has been refused for want of turns, and none admitted since."""
        return Limit.TURNS in self._shut

    def shut(self) -> str:
        """A sentence for the log, once in each spell in which every new request has long been refused."""
        if not self._shut or self.full_at < self._shut_at + PROMISED_RESUME_S:
            return ""
        shut_s, self._shut_at = self.full_at - self._shut_at, inf
        counts = ", ".join(f"{limit.name.lower()} {count}" for limit, count in self._shut.most_common())
        return f"no new request has been admitted for {shut_s:.0f} s; refusals by limit: {counts}"

    def finished(self, seat: int, now: float, finish: Finish, tokens: int) -> None:
        self.finishes["length" if finish == Finish.LENGTH else "stop"] += 1
        self.reply_tokens.add(tokens)
        self.readers.ended(seat, now)
        if (asked_at := self._asked_at[seat]) is not None:
            self.replies.add(now - asked_at)

    def acknowledged(self, committed_at: float, outcomes: list[Outcome]) -> float:
        """The batch is saved, and its acks have gone out. Returns how long the save held them."""
        now, served_at, length, started_at = self._clock.time(), self.served_at, self.length, self._started_at
        noted_s, phones, waits, firsts = self._noted_s, self.phones, [], []
        due_at = self.readers.due_at
        tokens = drafts = drafted = 0
        for outcome in outcomes:
            seat, checked = outcome.seat, outcome.checked
            since = served_at[seat]
            served_at[seat] = now
            waits.append(wait_s := now - since)
            if wait_s > noted_s[seat]:
                noted_s[seat] = wait_s
                self.worst_s[phones[seat]] = max(wait_s, self.worst_s.get(phones[seat], 0.0))
            if since == started_at[seat]:
                self._first_at[seat] = now
                if self._asked_at[seat] is not None:
                    firsts.append(max(wait_s, self.asks.answered(phones[seat], now)))
            if now <= due_at[seat]:
                due_at[seat] += outcome.gained * TOKEN_S
            length[seat] += (checked - length[seat]) * LENGTH_FADE
            tokens += outcome.gained
            if checked:
                drafts += 1
                drafted += checked
        self.tokens += tokens
        self.drafts += drafts
        self.drafted += drafted
        self.accepted += tokens - len(outcomes) - sum([outcome.ran for outcome in outcomes])
        if (save_s := now - committed_at) > ANSWER_S:  # the phones may have been served by a successor meanwhile
            self._doubtful.append((now, (waits, firsts, save_s)))
        else:
            self._time(waits, firsts, save_s)
        return save_s

    def confirmed(self, sent_at: float) -> None:
        """The standbys have confirmed a write of that time, so the cell was this server's until then."""
        while self._doubtful and self._doubtful[0][0] <= sent_at:
            self._time(*self._doubtful.pop(0)[1])

    def deposed(self) -> None:
        self._doubtful.clear()
        self._shut.clear()
        self.readers = Readers(self._clock)
        self.asks = Asks(self.readers.gave_up)
        self.forget_worst()

    def forget_worst(self) -> None:
        np.maximum(self._earlier_s, np.frombuffer(self._noted_s), out=self._earlier_s)
        self.worst_s, self.outage_s, self._noted_s = {}, {}, array("d", [0.0]) * MAX_SEATS

    def _time(self, waits: list[float], firsts: list[float], save_s: float) -> None:
        counts = self.waits.counts
        for wait_s in waits:
            counts[bisect_left(WAITS_S, wait_s)] += 1
        for wait_s in firsts:
            self.first_tokens.add(wait_s)
        self.waits.sum += sum(waits)
        self.saves.add(save_s)
