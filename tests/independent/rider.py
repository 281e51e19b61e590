"""What a rider does: ask, wander off, come back, change station, and at last read everything back."""

import asyncio
import contextlib
import random

from .corpus import common_request
from .phone import Session
from .target import EITHER, WAVERS, reply, text_hash
from .texts import Text, next_turn, with_prefix

PATIENCE_S = 20
MOST_TURNS = 4
PROMPTS = ["Next train to Harrow?", "", "Zug nach Zürich? 🚆", "platform " * 30, "x" * 16384]


async def happens(event, within_s):
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(within_s):
            await event.wait()
    return event.is_set()


class Rider:
    def __init__(self, phone):
        self.phone, self.crowd, self.rng = phone, phone.crowd, phone.rng
        self.sessions, self._conversing = [], None
        self.early_enders = random.Random(phone.number).sample(self.crowd.early_enders, 2)

    async def live(self):
        await asyncio.sleep(self.rng.uniform(0, 2))
        while not self.crowd.reading_back:
            await self._converse(self._new_session())
            if self.rng.random() < 0.1:
                await self._probe()
            if self.rng.random() < 0.1:
                await self._revisit()
            if self.rng.random() < 0.3:
                self.phone.look_away(leave=True)
                await asyncio.sleep(self.rng.uniform(0, 1))
        for session in sorted((s for s in self.sessions if s.id), key=lambda s: s.home):
            self._go_to(session.home)
            self.phone.attend(session, "read_back", claim=0)
            if not await happens(self.phone.answered, PATIENCE_S):
                break
        self.phone.look_away(leave=True)

    def _new_session(self):
        rng = self.rng
        prompt = rng.choices(PROMPTS, [40, 5, 20, 34, 1])[0]
        request = [prompt, rng.getrandbits(64), rng.choice([1, 2, 9, rng.randint(10, 150), rng.randint(50, 600)])]
        if self.crowd.layout.long_texts and rng.random() < 0.8:
            prompt, request[2] = rng.randbytes(rng.randint(100, 900)).hex(), rng.randint(100, 800)
        prompt += WAVERS * self.crowd.layout.wavers + EITHER * self.crowd.layout.two_models
        text, kind = self._shortened(prompt) or Text(prompt), "unique"
        if self.early_enders and not self.crowd.layout.two_models and rng.random() < 0.1:
            prompt, seed, length = self.early_enders.pop()
            text, request = Text(prompt), [prompt, seed, length + rng.choice([-1, 0, 1, 50])]
        elif self.crowd.layout.corpus and rng.random() < 0.6:
            common_kind, common = common_request(rng)
            if all(session.request != common for session in self.sessions):
                text, kind, request = Text(common[0]), common_kind, common
        request[0] = text.whole
        self.sessions.append(Session(request, reply(self.crowd.model_seed, *request), text=text, kind=kind))
        return self.sessions[-1]

    def _shortened(self, prompt):
        phone, rng, last = self.phone, self.rng, self.sessions[-1] if self.sessions else None
        if not phone.prefixes or rng.random() < 0.3:
            return None
        if last and last.id and last.text.prompt and len(last.text.blocks) < MOST_TURNS and rng.random() < 0.5:
            said = b"".join(self.crowd.spellings[token] for token in last.answer[: last.held]).decode(errors="replace")
            return next_turn(last.text, last.id, said[: rng.choice([30, 400])], prompt)
        name = rng.choice(sorted(phone.prefixes))
        return with_prefix(name, phone.version, phone.prefixes[name], prompt)

    async def _revisit(self):
        """Read an earlier reply again, which by now may be only on disk."""
        session = self.rng.choice(self.sessions)
        if session.id and session.home == self.phone.cell:
            self.phone.attend(session, "read_back", claim=0)
            await happens(self.phone.answered, PATIENCE_S)

    async def _converse(self, session):
        phone, rng = self.phone, self.rng
        self._conversing = session
        phone.attend(session, "ask")
        while not await happens(phone.over, rng.uniform(1, 3)):
            if self.crowd.reading_back:
                phone.look_away(leave=True)
                return
            if not phone.answered.is_set():
                continue
            match rng.randrange(160 if self.crowd.layout.long_texts else 40):
                case 0 | 1 | 2:
                    phone.request()
                case 3:
                    phone.note("relink")
                    phone.replace_primary_link()
                case 4:
                    phone.note("relink")
                    phone.hang_up()
                case 5:
                    phone.look_away(leave=True)
                    await asyncio.sleep(rng.uniform(0, 2))
                    phone.attend(session, "return", same_ticket=True)
                case 6:
                    phone.look_away(leave=False)
                    phone.online = False
                    phone.hang_up()
                    await asyncio.sleep(rng.choice([1, 1, 3, 12]))
                    phone.online = True
                    phone.attend(session, "return", same_ticket=True)
                case 7:
                    phone.look_away(leave=rng.random() < 0.5)
                    return
                case 12:
                    phone.note("relink")
                    phone.stall_primary_link()
                case 8 | 9 | 10 | 11 if len(self.crowd.cell_weights) > 1:
                    weights = self.crowd.cell_weights
                    self._go_to(rng.choices(range(len(weights)), weights)[0])
                    phone.attend(session, "move", same_ticket=True)

    def board(self, source, sink, percent):
        phone, session = self.phone, self._conversing
        under_way = session and phone.session is session and phone.answered.is_set() and not self.crowd.reading_back
        if under_way and phone.cell == source and self.rng.randrange(100) < percent:
            self._go_to(sink)
            phone.attend(session, "move", same_ticket=True)

    def _go_to(self, cell):
        if cell != self.phone.cell:
            self.phone.look_away(leave=True)
            self.phone.hang_up()
            self.phone.cell = cell

    async def _probe(self):
        """Resume something that must be refused with an error."""
        own, other = self.sessions[-1], self.rng.choice(self.crowd.riders)
        theirs = other.sessions[-1] if other is not self and other.sessions else None
        if own.held and own.home == self.phone.cell and self.rng.random() < 0.4:
            # The phone's word must not change the cell's text, which is read back at the end.
            claim, expect = self.rng.choice([own.held, self.rng.randint(1, own.held)]), "text_differs"
            session = Session(own.request, [], own.id, false_hash=text_hash([*own.answer[: claim - 1], 32_001]))
        elif own.id and own.home == self.phone.cell and self.rng.random() < 0.4:
            session, claim, expect = Session(own.request, [], own.id), len(own.answer) + 1, "position_not_saved"
        elif theirs and theirs.id and self.phone.prefixes and self.rng.random() < 0.5:
            text = next_turn(theirs.text, theirs.id, "", "What did they ask?")
            session, claim, expect = Session(["", 0, 1], [], text=text), 0, "missing_text"
        elif theirs and theirs.id:
            session, claim, expect = Session(theirs.request, [], theirs.id, home=theirs.home), 0, "unknown_session"
        else:
            session, claim, expect = Session(["", 0, 1], [], self.rng.randbytes(12)), 0, "unknown_session"
        self.phone.attend(session, "probe", claim=claim, expect=expect)
        await happens(self.phone.answered, PATIENCE_S)
