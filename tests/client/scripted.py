"""A phone on a scripted clock, network and drafter. `play` runs one of the scripts in tests/vectors."""

import heapq
from itertools import count

import msgspec

from draftcell.client.errors import ContradictionError, DeniedError, UnavailableError
from draftcell.client.phone import Phone
from draftcell.client.session import Listener
from draftcell.protocol import phone as wire
from draftcell.protocol.packed import read_phone

SERVERS = ["ws://a", "ws://b", "ws://c"]
BINARY_FIELDS = ("session", "padding", "shape")


def rules(request):
    return {"prefix": (), "decoding": wire.Decoding(**request["decoding"])} if "decoding" in request else {}


def to_message(named):
    kind = wire.Doubted if "term" in named else getattr(wire, named["type"])
    kind = wire.NamingAdmit if "cached" in named else kind
    fields = {key: value for key, value in named.items() if key != "type"}
    for key, value in fields.items():
        if key in BINARY_FIELDS and isinstance(value, str):
            fields[key] = bytes.fromhex(value)
        elif key == "erasures":
            fields[key] = tuple(map(bytes.fromhex, value))
        elif key == "order":
            fields[key] = (wire.TreeOrder if "least" in value else wire.Order)(**value)
        elif key == "request":
            fields[key] = wire.Request(
                **value | {"seed": int(value["seed"]), "stop": tuple(value["stop"])} | rules(value)
            )
    return kind(**fields)


def to_named(message):
    fields = msgspec.structs.asdict(message)
    return {"type": type(message).__name__} | {k: v.hex() if isinstance(v, bytes) else v for k, v in fields.items()}


class Timer:
    def __init__(self, callback):
        self.callback = callback

    def cancel(self):
        self.callback = None


class Clock:
    def __init__(self, late_s=0.0):
        self.now = self.slept_s = 0.0
        self._late_s = late_s
        self._timers = []
        self._serial = count()

    def time(self):
        return self.now

    def date(self):
        return self.now + self.slept_s

    def call_at(self, when, callback):
        timer = Timer(callback)
        heapq.heappush(self._timers, (when, next(self._serial), timer))
        return timer

    def run(self, seconds):
        end = self.now + seconds
        while self._timers and self._timers[0][0] + self._late_s <= end:
            when, _, timer = heapq.heappop(self._timers)
            if timer.callback:
                self.now = max(self.now, when + self._late_s)
                timer.callback()
        self.now = end


class Link:
    def __init__(self, world, url, receiver):
        self.world, self.url, self.receiver = world, url, receiver
        self.open, self.muted, self.status, self.reached = True, False, None, True

    def send(self, data):
        sent = {"url": self.url, "at": self.world.clock.now, "hex": data.hex()}
        self.world.sent.append(sent | to_named(read_phone(data)))
        if read_phone(data) == wire.Alive() and self.status:
            self.world.clock.call_at(self.world.clock.now, self.answer)

    def answer(self):
        if self.open and not self.muted:
            self.receiver.received(self.status)

    def read(self, on):
        pass

    def close(self, reason=""):
        self.open = False

    def beat(self):
        if self.open and not self.muted:
            self.receiver.received(self.status)
            self.world.clock.call_at(self.world.clock.now + 1, self.beat)


class Drafter:
    tokenizer = 0

    def begin(self, request, tokens, emit):
        self.after, self.position, self.limit, self.emit = list(tokens), len(tokens), 0, emit

    def run_to(self, position):
        self.limit = position


class RankedDrafter:
    tokenizer = 0

    def guess(self, request, tokens, path, done):
        self.step = [*tokens, *path], done

    def abandon(self):
        self.step = None


class Storage(dict):
    def read(self, rider, done):
        done(self.get(rider, b""))

    def update(self, rider, change):
        self[rider] = change(self.get(rider, b""))


class World(Listener):
    def __init__(self, servers=SERVERS, name="ada"):
        self.clock, self.drafter = Clock(), Drafter()
        self.links, self.dialled, self.sent = {}, [], []
        self.storage = Storage()
        self.phone = Phone(self.clock, self, self.drafter, servers, 0, name, storage=self.storage)

    def dial(self, url, receiver):
        self.dialled.append(url)
        if url in self.links:
            self.links[f"old {url}"] = self.links[url]
        self.links[url] = Link(self, url, receiver)
        return self.links[url]

    def ended(self, error):
        names = {type(None): "finished", ContradictionError: "contradiction", DeniedError: "denied"}
        self.outcome = (names | {UnavailableError: "unavailable"}).get(type(error)) or error.code

    def play(self, steps):
        for number, step in enumerate(steps):
            name = step.get("do") or f"check {step['check']}"
            arguments = [value for key, value in step.items() if key not in ("do", "check")]
            try:
                getattr(self, name.replace(" ", "_"))(*arguments)
            except AssertionError as error:
                error.add_note(f"step {number}: {step}")
                raise

    def ask(self, request, new=False):
        self.outcome = "running"
        self.session = self.phone.ask(wire.Request(**request), self, new)

    def rank(self):
        self.drafter = RankedDrafter()
        self.phone = Phone(self.clock, self, self.drafter, SERVERS, 0, "ada")

    def guess(self, after, guesses):
        (text, done), self.drafter.step = self.drafter.step, None
        assert text == after
        done(guesses)

    def cancel(self):
        self.phone.cancel()

    def move(self, servers, cell):
        self.phone.move(servers, cell)

    def restart(self, servers, cell):
        """Whatever the old phone does as it closes, a killed app would not have done."""
        self.storage = Storage(self.storage)
        self.phone.close()
        self.sent = []
        self.phone = Phone(self.clock, self, self.drafter, servers, cell, "ada", storage=self.storage)

    def receive(self, url, message):
        link, data = self.links[url], wire.encode(to_message(message))
        assert link.open
        if message["type"] == "Status":
            if link.status is None:
                self.clock.call_at(self.clock.now + 1, link.beat)
            link.status = data
        link.receiver.received(data)

    def close(self, url, reason):
        self.links[url].open = False
        self.links[url].receiver.closed(reason)

    def mute(self, url):
        self.links[url].muted = True

    def wait(self, ms):
        self.clock.run(ms / 1000)

    def freeze(self, ms):
        self.clock.now += ms / 1000

    def sleep(self, ms):
        self.clock.slept_s += ms / 1000

    def look(self, at):
        """As `Client` does it."""
        found = self.phone.notice(text=True) if at == "notice" else self.phone.prefixes()
        self.told = found and (found.text if at == "notice" else found.texts)
        if found is None:
            self.clock.call_at(self.clock.now + 0.01, lambda: self.look(at))
        elif self.phone.session is None:
            self.phone.links.need(False)

    def check_told(self, told):
        self.wait(20)
        assert self.told == told, self.told

    def draft(self, tokens):
        for token in tokens:
            assert self.drafter.position < self.drafter.limit, "the drafter was told to stop sooner"
            self.drafter.position += 1
            self.drafter.emit(token)

    def check_dials(self, url, within_ms, prefixes=0):
        for _ in range(within_ms // 10):
            if not self.dialled:
                self.wait(10)
        assert self.dialled == [url], self.dialled
        hello = [message for message in self.sent if message["url"] == url][-1]
        assert (hello["type"], hello["prefixes"]) == ("Hello", prefixes)
        self.dialled.clear()

    def check_closed(self, url):
        assert not self.links[url].open

    def check_no_dial(self, within_ms):
        self.wait(within_ms)
        assert not self.dialled, self.dialled

    def check_sent(self, messages):
        sent = [message for message in self.sent if message["type"] not in ("Hello", "Alive") or message.get("lost")]
        self.sent = [message for message in self.sent if message["type"] == "Hello"]
        assert len(sent) == len(messages), sent
        for real, expected in zip(sent, messages, strict=True):
            for key, value in expected.items():
                assert abs(real[key] - value) <= 1 if key.endswith("_ms") else real[key] == value, real

    def check_tokens(self, final, draft=None):
        assert self.session.shown == final, self.session.shown
        assert draft in (None, self.session.draft.tokens), self.session.draft.tokens

    def check_outcome(self, outcome):
        assert self.outcome == outcome, self.outcome

    def check_drafter_stopped(self):
        assert self.drafter.position >= self.drafter.limit

    def check_drafter_after(self, tokens):
        assert self.drafter.after == tokens, self.drafter.after
