"""Phones that note every token that they are shown, and later demand all of it back."""

import asyncio
import contextlib
import sys
import time
from collections import Counter
from dataclasses import dataclass, field
from functools import cache
from math import inf
from pathlib import Path
from subprocess import PIPE

import aiohttp
import msgspec
from msgspec.msgpack import decode, encode

from draftcell.client import load_text

from ..record import is_wait
from ..target import WAVERS, reply, text_hash
from .rig import HOST

HELLO, ASK, RESUME, LEAVE, STATUS, ADMIT, ACK, REFUSE, ERROR = 0, 1, 2, 5, 16, 17, 18, 19, 20
PIECE = cache(load_text("hash").piece)
LIKE_FRAMES = "\0\0\xc1\xc1\xf5\x01\xf5\x02EMST\ufeff\r\n\U0010ffff\0"
ODD_SEEDS = [0xC1C1C1C1C1C1C1C1, 0xF501F502C1F5C100, 0]


@dataclass
class Reply:
    owner: str
    mark: str  # in its prompt and in one of its blocks, and nowhere else
    request: list
    cell: int
    session: bytes | None = None
    admitted_by: int | None = None
    admitted_at: float = inf
    served_at: float = 0.0  # no later than the cell last served it
    shown: list[int] = field(default_factory=list)
    sent_to: dict[int, tuple[int, int]] = field(default_factory=dict)  # by cell: the last epoch and its doubt
    patient: bool = False
    waiting: bool = False
    gone: str = ""  # "erased", "expired", or "unsure" while nothing can be demanded of it
    erased_text: list[int] = field(default_factory=list)  # if the same request was asked again

    @property
    def final_expiry(self):
        """Or else another cell may have a copy, or a missing server may keep its own for the waiting phone."""
        return len(self.sent_to) < 2 and not self.waiting


class Ledger:
    def __init__(self, rig, rng, riders):
        self.riders = [f"rider{n}" for n in range(riders)]
        self.rig, self.rng, self.replies, self.faults, self.counts = rig, rng, [], [], Counter()
        self._cut_short = Counter()
        self.riding, self.began, self.busy = asyncio.Event(), time.monotonic(), 0
        self.erased, self.exposed = set(), set()  # riders; and those of them whose erasure only a dead server may know
        self._primary, self._texts = {}, []
        self._record = (rig.folder / "phones.jsonl").open("wb")

    def say(self, text):
        print(f"{time.strftime('%T')} {text}", flush=True)

    def fault(self, text):
        self.faults.append(text)
        self.say(f"FAULT {text}"[:900])

    def new(self, owner):
        rng, mark = self.rng, f"<{owner}/{len(self.replies)}>"
        prompt = mark + rng.choice(["", LIKE_FRAMES, LIKE_FRAMES * 40, "x" * 5000]) + WAVERS
        prefix = rng.choice([[], ["Shared by all. " * 30], ["Shared by all. " * 30, f"Earlier: {mark}"]])
        request = [prompt, rng.choice([*ODD_SEEDS, rng.getrandbits(64)]), rng.choice([5, 60, 2000]), 0, [], prefix]
        self.replies.append(Reply(owner, mark, request, rng.choice(self.rig.cells)))
        return self.replies[-1]

    def due(self, each, ahead_s=0):
        return not each.gone and time.monotonic() + ahead_s - each.served_at < self.rig.settings["retention_s"]

    async def ride(self, owner, patient):
        """A patient rider keeps asking for a reply that must wait, which then may not expire."""
        each = None
        while await self.riding.wait():
            if not (patient and each and each.waiting and each.shown and self.due(each)):
                each = self._choose(owner)
            self.busy, each.patient = self.busy + 1, patient
            await self.talk(each, self.rng.choice([1, 10, 60]))
            self.busy -= 1
            await asyncio.sleep(self.rng.uniform(0.3, 0.8))

    def _choose(self, owner):
        rng, own = self.rng, [each for each in self.replies if each.owner == owner and each.gone != "unsure"]
        each = rng.choice(own[-rng.choice([1, 4, 1000]) :]) if own and rng.random() < 0.7 else self.new(owner)
        if each.gone == "erased" and rng.random() < 0.3:
            each.erased_text = each.shown if "name" in self.rig.settings["model"] else []
            each.shown, each.session, each.gone = [], None, ""
            each.admitted_at, each.admitted_by = inf, None
        elif each.admitted_by == each.cell and rng.random() < 0.2:
            each.cell = rng.choice(self.rig.cells)
        return each

    async def follow_apps(self, python):
        urls = [f"ws://{HOST}:{port}" for port in self.rig.ports.values()]
        command = python, "-P" if python == sys.executable else "-I", Path(__file__).with_name("app.py")
        apps = await asyncio.create_subprocess_exec(*command, str(len(self.rig.cells)), *urls, stdout=PIPE)
        try:
            async for line in apps.stdout:
                owner, request, cell, name, served_at, shown, error = msgspec.json.decode(line)
                each = Reply(owner, request[0], request, cell, bytes.fromhex(name), cell, 0, served_at, shown)
                each.sent_to = dict.fromkeys(self.rig.cells, (0, 0))
                self.replies.append(each)
                self.counts[f"tokens of {owner.split()[-1]} apps"] += len(shown)
                if error:
                    self._lose(each, f"got {error} after {len(shown)} tokens")
            self.fault(f"the apps of {python} ended")
        finally:
            apps.kill()

    async def call_gateway(self):
        """It gives text, which must be the spelling of some saved reply."""
        body = {"model": "any", "prompt": WAVERS, "max_tokens": 300}
        while True:
            with contextlib.suppress(aiohttp.ClientConnectorError):
                async with self.rig.http.post(f"{self.rig.gateway_url}/v1/completions", json=body) as answer:
                    self.counts[f"gateway gives {answer.status}"] += 1
                    if answer.status == 200:
                        self._texts.append((time.monotonic() - 3, (await answer.json())["choices"][0]["text"]))
                    elif answer.status != 429:
                        self.fault(f"the gateway gave {await answer.text()}")
            await asyncio.sleep(0.3)

    def _find_texts(self, texts, stored):
        spelled = {b"".join(map(PIECE, tokens)).decode(errors="replace") for tokens in stored.values()} if texts else ()
        for served_at, text in texts:
            if text not in spelled and time.monotonic() - served_at < self.rig.settings["retention_s"]:
                self.fault(f"no saved reply spells the gateway's {text[:40]}")
                self._texts.remove((served_at, text))

    async def talk(self, each, more):
        if not (names := self.rig.awake):
            return
        self.rng.shuffle(names)
        for name in sorted(names, key=lambda name: name != self._primary.get(each.cell)):
            with contextlib.suppress(aiohttp.ClientError, TimeoutError, OSError):
                async with asyncio.timeout(3), self.rig.http.ws_connect(f"ws://{HOST}:{self.rig.ports[name]}") as link:
                    await link.send_bytes(encode([HELLO, 1, each.cell, each.owner]))
                    messages = self._messages(each, name, link)
                    if (status := await anext(messages, None)) and status[0] == STATUS and status[2]:
                        self._primary[each.cell] = name
                        await self._read(each, more, link, messages, status)
                        await link.send_bytes(encode([LEAVE]))
                        return

    async def _messages(self, each, name, link):
        async for message in link:
            if message.type is aiohttp.WSMsgType.BINARY:
                self._note(each, name, (fields := decode(message.data))[: 5 if fields[0] == ACK else None])
                yield fields

    def _note(self, each, way, message):
        self._record.write(msgspec.json.encode([time.time(), each.mark, each.cell, way, message]) + b"\n")

    def _request(self, each, status):
        """Only one that names all that was shown may vouch. The others stand for restarted apps."""
        term, last = (status[1], sum(status[9:10])), each.sent_to.get(each.cell, (0, 0))
        each.sent_to[each.cell] = term if term[0] > last[0] or term == last else (last[0], -1)
        vouch = term[1] if each.sent_to[each.cell] == term else 0
        if each.session is None:
            return [ASK, 1, each.request, vouch]
        from_cell, position = None if each.admitted_by == each.cell else each.admitted_by, len(each.shown)
        if from_cell is None and not each.patient:
            if self.rng.random() < 0.15 and self.due(each, ahead_s=5):
                return [ASK, 1, each.request, 0]
            position = self.rng.choice([0, position // 2, position, position])
        vouch *= position == len(each.shown)
        return [RESUME, 1, each.session, position, 0, from_cell, text_hash(each.shown[:position]), vouch]

    async def _read(self, each, more, link, messages, status):
        if (gone := each.gone) == "unsure":
            return
        request, had, admitted = self._request(each, status), len(each.shown), False
        sent_at = time.monotonic()
        self._note(each, "sent", [field for field in request if field is not each.request])
        await link.send_bytes(encode(request))
        async for message in messages:
            kind, _, *fields = message
            if kind == REFUSE or is_wait(message):
                each.waiting = "is away" in fields[-1]
                self.counts["told to wait" if each.waiting else "refusals"] += 1
                if each.waiting and each.patient and each.shown and self.due(each):
                    each.served_at = sent_at
                return
            if kind == ERROR:
                self.counts[f"{fields[0]} when {each.gone or 'old'}"] += 1
                if self.due(each) or (fields[0] not in ("unknown_session", "replaced") and each.gone != "unsure"):
                    self._lose(each, f"got {fields}")
                elif each.session and not each.gone:
                    each.gone = "expired" if each.final_expiry else "unsure"
                return
            if kind == ADMIT:
                if gone:
                    self._lose(each, f"was {gone}, and is served again")
                    return
                each.session, each.admitted_by, each.served_at, admitted = fields[0], each.cell, sent_at, True
                each.gone = "unsure" if request[0] == ASK and each.owner in self.exposed else each.gone
                each.admitted_at = min(each.admitted_at, time.monotonic())
                self.counts["vouches taken"] += bool(request[-1])
                self.counts["served after a wait"] += each.waiting
                each.waiting = False
                self.counts["asks" if request[0] == ASK else "resumes" if request[5] is None else "moves"] += 1
            if kind == ACK and admitted:
                self._take(each, *fields[:2], had)
                if fields[2] or len(each.shown) >= had + more or each.gone:
                    return

    def _take(self, each, position, tokens, had):
        held = each.shown[position:]
        if position > len(each.shown) or position + len(tokens) < had or held[: len(tokens)] != tokens[: len(held)]:
            self._lose(each, f"had {len(each.shown)} tokens, and got others: {len(tokens)} from {position}")
            return
        each.shown += tokens[len(held) :]
        self.counts["tokens"] += len(tokens[len(held) :])
        if min(len(each.shown), len(each.erased_text)) >= 60 and each.shown[:60] == each.erased_text[:60]:
            self._lose(each, "was given its erased reply again")  # by chance, once in 150,000

    def _lose(self, each, why):
        if each.gone != "unsure":
            self.fault(f"{each.mark}, served {time.monotonic() - each.served_at:.1f} s ago in cell {each.cell}, {why}")
        each.gone = "unsure"

    async def rest(self):
        self.riding.clear()
        while self.busy:
            await asyncio.sleep(0.05)

    async def read_back(self, led):
        """Unlike a resume, this does not make a session any younger."""
        for cell, status in led.items():
            texts = list(self._texts) if cell == 0 and not status.get("missing") else []
            before = [(each, each.gone, list(each.shown)) for each in self.replies if each.admitted_by == cell]
            if (body := await self.rig.get(status["primary"], f"/cells/{cell}/sessions", 10)) is None:
                continue
            rows = list(map(msgspec.json.decode, body.splitlines()))
            if not (status.get("missing") or all(row.get("whole", True) for row in rows)):
                self.counts["reads that a handover cut short"] += 1
                self._cut_short[cell] += 1
                if self._cut_short[cell] == 3:
                    self.fault(f"three reads of cell {cell} in a row were not whole, though it was not in doubt")
                continue
            self._cut_short[cell] = 0
            stored = {row["session"]: row["tokens"] for row in rows if row.get("whole", True)}
            self._find_texts(texts, stored)
            for each, gone, shown in before:
                if each.gone != gone or gone == "unsure" or each.shown[: len(shown)] != shown or not each.session:
                    continue
                if status.get("missing") and not (self.due(each) and each.session.hex() in stored):
                    continue
                self.counts["read back"] += 1
                prompt, seed, most, _, _, prefix = each.request
                asked = "".join(prefix) + prompt, seed, min(most, len(stored.get(each.session.hex(), ())))
                if (tokens := stored.get(each.session.hex())) is None:
                    if self.due(each) and each.admitted_by == cell:
                        self._lose(each, "is missing")
                    elif not gone and each.final_expiry and each.cell == cell:
                        each.gone = "expired"
                elif gone:
                    self._lose(each, f"was {gone}, and is read back")
                elif tokens[: len(shown)] != shown:
                    self._lose(each, f"was shown {len(shown)} tokens, and {len(tokens)} others are read back")
                elif not any(tokens == reply(model, *asked, tokens) for model in self.rig.model_seeds):
                    self._lose(each, "has tokens that follow no one text")

    async def publish(self, cell):
        """One of three texts, so that an old version comes back. After a failure, either may stand."""
        text, possible = f"Notice {self.rng.randrange(3)}.", self.rig.notices.setdefault(cell, {""})
        possible.add(text)
        if (code := (await self.rig.command("notice", str(cell), text))[0]) == 0:
            self.rig.notices[cell] = {text}
        self.counts[f"notice exits with {code}"] += 1

    async def read_notices(self, led):
        for cell, possible in self.rig.notices.items():
            body = await self.rig.get(led[cell]["primary"], f"/cells/{cell}/notice")
            if body and (text := msgspec.json.decode(body).get("text", "")) not in possible:
                self.fault(f"cell {cell} has the notice {text!r}, and not one of {possible}")
            self.counts["notices read"] += bool(body)

    async def erase(self, owner, timeout_s=2, fleet="fleet.toml"):
        began = time.monotonic()
        self.erased.add(owner)
        own = [(each, each.gone) for each in self.replies if each.owner == owner and each.admitted_at < began]
        for each, _ in own:
            each.gone = "unsure"
        task = asyncio.create_task(self.rig.command("erase", owner, f"--timeout-s={timeout_s}", fleet=fleet))
        while True:
            for each in self.replies:
                each.gone = "unsure" if each.owner == owner else each.gone
            if task.done():
                break
            await asyncio.sleep(0.002)
        code, output = task.result()
        self.counts[f"erase exits with {code}"] += 1
        self.say(f"erase {owner}: {code} {' '.join(output.split())[:200]}")
        for each, _ in own if code in (0, 3) else ():
            each.gone = "erased"
        return code, output

    def search(self, names, when):
        if found := self.rig.search(names, [each.mark for each in self.replies if each.gone == "erased"]):
            self.fault(f"erased text is in files {when}: {found}")
