"""Who is seated: a crowd of over 1,000, riders on a very slow verifier, and newcomers to a cell that is overfull."""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections import Counter

import aiohttp

from ..calls import Call
from ..credentials import trust
from ..record import ACK, ADMIT, ALIVE, ASK, ERROR, HELLO, LEAVE, REFUSE, RESUME
from ..target import reply


class Crowd:
    """Phones that send no drafts and follow no handover, so they need free cores."""

    def __init__(self, fleet, http):
        self.fleet, self.http, self.tasks, self.sessions = fleet, http, [], {}
        self.seated = self.most = self.longest_s = self.late_s = 0
        self.admissions, self.refusals, self.wrong = [], [], []

    def join(self, names, length, cell=0, **options):
        self.tasks += (tasks := [asyncio.create_task(self.ride(name, length, cell, **options)) for name in names])
        return tasks

    async def ride(self, name, length, cell, again=False, from_cell=None):
        async with self.http.ws_connect(self.fleet.urls[cell]) as socket:
            await (link := Call(socket)).send(HELLO, 1, cell, name)
            for ticket in itertools.count(1) if again else [1]:
                if from_cell is None:
                    request = [secrets.token_hex(8), 1, length()]
                    message, due = (ASK, ticket, request), reply(1, *request)
                else:
                    session, due = self.sessions[name]
                    message = RESUME, ticket, session, 0, 0, from_cell
                await self._get_seat(link, name, message, due)
                try:
                    await self._read(link, due)
                finally:
                    self.seated -= 1
                    await link.send(LEAVE)

    async def _get_seat(self, link, name, message, due):
        await link.send(*message)
        while (answer := await link.next(30))[:2] != [ADMIT, message[1]]:
            if answer[0] in (ERROR, None):
                raise RuntimeError(answer)
            if answer[0] == REFUSE:
                self.refusals.append((name, *answer[2:4]))
                await asyncio.sleep(answer[2] / 1000)
                await link.send(*message)
        self.sessions[name], self.seated = (answer[2], due), self.seated + 1
        self.most = max(self.most, self.seated)
        self.admissions.append((time.monotonic(), name, self.seated))

    async def _read(self, link, due):
        tokens, last = [], (alive := time.monotonic())
        while len(tokens) < len(due):
            answer, now = await link.next(30), time.monotonic()
            self.longest_s = max(self.longest_s, now - last)
            if answer[0] in (ERROR, REFUSE, None):
                raise RuntimeError(answer)
            if answer[0] == ACK and answer[3]:
                tokens, last = tokens + answer[3], now
                self.wrong += [answer] * (tokens != due[: len(tokens)])
            if answer[0] == ACK and now > alive + 2:
                await link.send(ALIVE, answer[5])
                alive = now

    async def watch(self):
        while True:
            due = time.monotonic() + 0.02
            await asyncio.sleep(0.02)
            self.late_s = max(self.late_s, time.monotonic() - due)


@contextlib.asynccontextmanager
async def crowd_at(case, **layout):
    async with (
        case.fleet(**layout) as fleet,
        aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, ssl=trust(fleet.folder))) as http,
    ):
        crowd = Crowd(fleet, http)
        crowd.tasks.append(asyncio.create_task(crowd.watch()))
        await asyncio.sleep(2)
        yield crowd
        failures = [task.exception() for task in crowd.tasks if not task.cancel() and not task.cancelled()]
        await asyncio.wait(crowd.tasks)
    case.expect("wrong tokens and failures", crowd.wrong + [each for each in failures if each], [])
    case.expect("refusals with no time to retry", [each for each in crowd.refusals if not 0 < each[1] <= 12_000], [])
    what = f"whether waits kept to 2 s, at {crowd.longest_s:.2f} s with the check {crowd.late_s:.2f} s late"
    case.expect(what, 0 < crowd.longest_s <= 2, True)


def names(first, count):
    return [str(number) for number in range(first, first + count)]


async def thousand(case):
    """1,200 ask within six seconds, of a verifier that could serve them all and then of one that could not."""
    for model, least in ({"max_batch": 64}, 900), ({"max_batch": 16, "fixed_ms": 40.0}, 200):
        async with crowd_at(case, settings={"model": model}) as crowd:
            for first in range(0, 1200, 20):
                crowd.join(names(first, 20), lambda: 20 + secrets.randbelow(40), again=True)
                await asyncio.sleep(0.1)
            await asyncio.sleep(18)
            what = f"whether {crowd.most} seats are in bounds, after {Counter(each[2] for each in crowd.refusals)}"
            case.expect(what, least <= crowd.most <= 1000, True)


async def lone_riders(case):
    """One batch takes most of the 2 s."""
    for cells, lend, batch_ms in (1, False, 1500.0), (3, False, 900.0), (3, True, 1500.0):
        async with crowd_at(case, cells=cells, lend=lend, settings={"model": {"fixed_ms": batch_ms}}) as crowd:
            done, _ = await asyncio.wait(crowd.join(names(0, 3), lambda: 4), timeout=60)
            case.expect(f"replies with {cells=}, {lend=}, {batch_ms=} and {crowd.most} at once", len(done), 3)


async def overfull(case):
    """A train fills a full cell further. Its own riders are refused until it has thinned out."""
    async with crowd_at(case, servers=4, cells=2, settings={"model": {"max_batch": 8, "fixed_ms": 100.0}}) as crowd:
        train = crowd.join(names(1000, 18), lambda: 2000, cell=1)
        await asyncio.sleep(2)
        for task in train:
            task.cancel()
        crowd.join(names(0, 160), lambda: 8 + secrets.randbelow(60), again=True)
        await asyncio.sleep(12)
        usual, arrived = crowd.most, time.monotonic()
        crowd.join(names(1000, 18), None, from_cell=1)
        await asyncio.sleep(40)
        since = [(at - arrived, int(name), seated) for at, name, seated in crowd.admissions if at > arrived]
        case.expect("the train's riders who resumed in 5 s", sum(name >= 1000 and s < 5 for s, name, _ in since), 18)
        early = sum(name < 1000 and seated > usual + 1 for _, name, seated in since)
        case.expect(f"whether any of {early} came in between {crowd.most} seats and {usual}", early > 0, False)
        case.expect(f"whether it thinned out, to {crowd.seated}", crowd.seated <= usual + 2, True)


async def first_of_the_staff(case):
    """No reply ends, and the seats that are left are for replies that resume."""
    async with crowd_at(case, secure=True, settings={"model": {"max_batch": 4, "fixed_ms": 100.0}}) as crowd:
        riders = (await crowd.fleet.command("token", "phone", *names(0, 80)))[1].split()
        guard = await crowd.fleet.credential("guard", "staff")
        crowd.join(riders, lambda: 500)
        await asyncio.sleep(10)
        case.expect("whether the cell is full", bool(crowd.refusals) and crowd.seated < 80, True)
        crowd.join([guard], lambda: 500)
        await asyncio.sleep(1)
        case.expect("whether the guard has a seat", guard in crowd.sessions, False)
        await asyncio.sleep(6)


CASES = thousand, lone_riders, overfull, first_of_the_staff
