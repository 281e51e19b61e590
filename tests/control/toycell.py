"""A cell with nothing in it but the controller, the client's drafting and the uplink model, in virtual time."""

import random
from collections import Counter
from functools import partial
from heapq import heappop, heappush
from itertools import count

import numpy as np

from draftcell.client.drafting import Chain, Pace
from draftcell.control.base import Outcome, Room
from draftcell.control.cost import VerifierCost
from draftcell.control.crowd import fill_uplink
from draftcell.control.policies import make_controller
from draftcell.lab.scenario import draw, draw_phones, fleet_for
from draftcell.lab.uplink import Uplink
from draftcell.protocol.limits import FLOOR_SHARE, WHOLE_UPLINK
from draftcell.protocol.phone import Ack, Finish, Request, from_phone, stamp

RIGHT, WRONG = 1000, 1001
SAVE_S = 0.004


class Toy:
    """One phone, its drafter, and its session as the server sees it."""

    def __init__(self, cell, spec):
        self.cell, self.spec, self.seat = cell, spec, spec.phone
        self.rng = random.Random(spec.seed)
        self.pipe = cell.uplink.open(str(spec.phone), spec.channel, spec.round_trip_ms)
        self.padding = cell.scenario.uplink.bytes_per_draft_token
        self.pace = Pace()
        self.tokens = self.limit = self.drafted = self.attempt = self.replies = 0
        self.chain = None
        self.serving = self.drafting = False

    def begin(self, request, tokens, emit):
        self.run_to(0)
        self.drafted, self.emit = len(tokens), emit

    def run_to(self, position):
        self.limit = position
        if position <= self.drafted:
            self.attempt, self.drafting = self.attempt + 1, False
        elif not self.drafting:
            self.drafting = True
            self.cell.after(1 / self.spec.draft_tokens_s, partial(self.draft, self.attempt))

    def draft(self, attempt):
        if attempt == self.attempt:
            self.drafted, self.drafting = self.drafted + 1, False
            self.run_to(self.limit)
            self.emit(RIGHT if self.rng.random() < self.agreement else WRONG)

    def send(self, data):
        self.cell.counts["messages"] += self.cell.warm
        self.pipe.up(len(data) + 6, partial(self.arrived, self.replies, data))

    def ask(self):
        group = self.spec.group
        self.replies += 1
        self.agreement = self.spec.agreement + self.rng.uniform(-1, 1) * group.agreement_drift
        self.request = Request("", 0, round(draw(group.reply_tokens, self.rng)))
        self.reply = []
        self.chain = Chain(self.cell, self, self.pace, self, self.request, lambda: None)
        self.pipe.up(round(draw(group.prompt_bytes, self.rng)) + 25, self.start)

    def hear(self, ack):
        cell = self.cell
        if ack.tokens:
            self.tokens += len(ack.tokens) * cell.warm
            cell.longest_wait_s = max(cell.longest_wait_s, cell.now - self.heard_at)
            self.heard_at = cell.now
            self.reply += ack.tokens
        if ack.finish:
            self.chain.stop()
            cell.after(draw(self.spec.group.think_s, self.rng), self.ask)
            return
        if ack.tokens:
            self.chain.advance(self.reply, ack.tokens)
        self.chain.obey(ack)

    def start(self):
        cell = self.cell
        if self.replies == 1:
            cell.control.seat(self.seat, str(self.seat), cell.now)
            cell.uplink.set_shares({str(self.seat): FLOOR_SHARE})
        self.position, self.held, self.serving, self.on_track = 0, [], True, True
        self.heard_at = cell.now + SAVE_S + self.pipe.delay_s
        self.tell(0, cell.control.start(self.seat, cell.now, self.request.max_tokens, 0.0))
        cell.poll()

    def arrived(self, reply, data):
        if reply != self.replies or not self.serving:
            return
        draft = from_phone.decode(data)
        if not draft.follows:
            self.on_track, self.held = True, []
        skip = max(self.position - draft.position, 0)
        self.on_track &= WRONG not in draft.tokens[:skip]
        self.held = self.held + draft.tokens[skip:] if self.on_track else []
        self.cell.control.drafted(self.seat, self.cell.now, len(self.held), draft, len(data))
        self.cell.poll()

    def commit(self, checked):
        remaining = self.request.max_tokens - self.position
        gained = min([*checked, WRONG].index(WRONG) + 1, remaining)
        self.on_track &= WRONG not in self.held[:gained]
        self.held = self.held[gained:] if self.on_track else []
        self.position += gained
        self.serving = gained < remaining
        return Outcome(self.seat, len(checked), gained, len(self.held), remaining - gained)

    def tell(self, gained, order):
        finish = Finish.NOT_YET if self.serving else Finish.LENGTH
        ack = Ack(0, self.position - gained, [RIGHT] * gained, finish, stamp(self.cell.now), order)
        self.cell.after(SAVE_S + self.pipe.delay_s, partial(self.hear, ack))


class ToyCell:
    def __init__(self, scenario, settings):
        self.scenario = scenario
        self.now = self.longest_wait_s = 0.0
        self.warm = self.busy = False
        self.counts = Counter()
        self._events, self._serial = [], count()
        cell = fleet_for(scenario, settings).cells[0]
        self.cost = VerifierCost(scenario.verifier.max_batch)
        self.control = make_controller(settings, cell, self.cost)
        self.uplink = Uplink(cell, self)
        self.phones = [Toy(self, spec) for spec in draw_phones(scenario)]

    def time(self):
        return self.now

    def call_at(self, when, callback):
        timer = Cancellable(callback)
        heappush(self._events, (when, next(self._serial), timer))
        return timer

    def after(self, seconds, callback):
        heappush(self._events, (self.now + seconds, next(self._serial), callback))

    def run(self):
        for phone in self.phones:
            self.after(phone.spec.join_s, phone.ask)
        self.after(self.scenario.warmup_s, partial(setattr, self, "warm", True))
        self.tick()
        while self.now < self.scenario.duration_s:
            self.now, _, callback = heappop(self._events)
            callback()
        seconds = self.scenario.duration_s - self.scenario.warmup_s
        self.rates = sorted(phone.tokens / seconds for phone in self.phones)
        self.goodput = sum(self.rates)
        self.slowest = self.rates[len(self.rates) // 20]
        return self

    def tick(self):
        self.after(0.02, self.tick)
        if shares := self.control.shares(self.now):
            fitted = fill_uplink(np.array(list(shares.values()))) * WHOLE_UPLINK
            self.uplink.set_shares({str(seat): int(share) for seat, share in zip(shares, fitted, strict=True)})
        self.give_orders()
        self.poll()

    def give_orders(self):
        for seat, order in self.control.orders(self.now):
            self.phones[seat].tell(0, order)

    def poll(self):
        if self.busy or not self.control.ready(self.now):
            return
        model = self.scenario.verifier
        picked = self.control.pick(self.now, Room(model.max_batch))
        if not picked:
            return
        assert len(picked) == len(dict(picked)) <= model.max_batch
        assert all(0 <= length <= len(self.phones[seat].held) for seat, length in picked)
        drafted = sum(length for _, length in picked)
        ms = model.fixed_ms + model.per_sequence_ms * len(picked) + model.per_token_ms * (drafted + len(picked))
        self.cost.observe(len(picked), drafted, ms / 1000)
        self.busy = True
        self.after(ms / 1000, partial(self.finish, [(seat, self.phones[seat].held[:n]) for seat, n in picked]))
        if self.warm:
            self.counts.update(batches=1, turns=len(picked), drafted=drafted, empty=sum(not n for _, n in picked))

    def finish(self, batch):
        self.busy = False
        outcomes = [self.phones[seat].commit(checked) for seat, checked in batch]
        for outcome, order in zip(outcomes, self.control.verified(self.now, outcomes), strict=True):
            self.phones[outcome.seat].tell(outcome.gained, order)
            if not outcome.remaining:
                self.control.stop(outcome.seat, self.now)
        self.give_orders()
        self.poll()


class Cancellable:
    def __init__(self, callback):
        self.callback = callback

    def cancel(self):
        self.callback = None

    def __call__(self):
        if self.callback:
            self.callback()
