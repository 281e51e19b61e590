"""Faults aimed at the pool of verifiers, the silence limit, phones' accounts and the corpus."""

import asyncio
import contextlib
import signal
import time
from functools import partial

from .ailments import Ailments
from .greedy import HABITS, greedy

HOSTED = "draftcell_sessions_on_helpers"
LENT = "draftcell_lent_sequences_total"


class Pool(Ailments):
    def deck(self):
        layout = self.fleet.layout
        more = [self.blink_primary, self.blink_standbys, self.blink_wires, self.lose_successor_in_drain]
        more += [self.lose_primary_in_drain, self.undo_drain, self.greedy_phones, self.greedy_in_failover]
        more += [self.train_in_failover, self.train_in_drain] if len(layout.phones) > 1 else []
        more += [self.reload_corpus, self.lose_primary_in_reload] if layout.corpus else []
        if layout.lend:
            more += [self.lose_host, self.lose_host_in_drain, self.lose_drained_host, self.lose_host_at_home]
            more += [self.drain_host, self.lose_heir, self.two_close_together]
        more += [self.drain_two] if layout.servers > 5 else []
        return super().deck() | {fault.__name__: fault for fault in more}

    async def until_led_by_another(self, old, within_s=25):
        deadline = time.monotonic() + within_s
        while (leader := await self.leader()) in (None, old) and time.monotonic() < deadline:
            await asyncio.sleep(0.03)
        return leader

    async def busiest_host(self, *spared):
        """The server that is checking the most for others. The record shows how many sessions were away."""
        before = await self.fleet.readings(LENT)
        await asyncio.sleep(0.2)
        after, hosted = await asyncio.gather(self.fleet.readings(LENT), self.fleet.readings(HOSTED))
        self.record("hosted", sessions=int(sum(hosted)))
        spared = {*spared, await self.leader()}
        others = [number for number in self.everyone if number not in spared]
        return max(others, key=lambda number: (after[number] - before[number], self.rng.random()))

    async def lose(self, number):
        """Some come back at once, before anybody can have missed them."""
        await self.any_loss()(number, outage=partial(self.wait, *self.rng.choice([(0, 0.1), (0.3, 0.7), (3, 5)])))

    @contextlib.asynccontextmanager
    async def during(self, fault):
        task = asyncio.create_task(fault)
        yield
        await task

    def long_loss(self, number):
        return self.during(self.any_loss()(number, outage=partial(self.wait, 7, 9)))

    async def lose_host(self):
        async with self.long_loss(self.primary):
            await self.until_led_by_another(self.primary, 5)
            await self.wait(*self.rng.choice([(0, 0.3), (0.3, 3)]))
            await self.lose(await self.busiest_host(self.primary))

    async def drain_host(self):
        async with self.long_loss(self.primary):
            await self.until_led_by_another(self.primary, 5)
            await self.wait(0, 2)
            await self.restart_gently(await self.busiest_host(self.primary))

    async def lose_host_at_home(self):
        """The cell is home again, its sessions are still away, and their host returns with an old disk."""
        await self.crash(self.fleet.home(self.cell), outage=partial(self.wait, 3, 4))
        deadline = time.monotonic() + 25
        while await self.leader() != self.fleet.home(self.cell) and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
        await self.crash(await self.busiest_host(), self.rng.choice(["kill", "wipe", "rollback"]))

    async def lose_heir(self):
        async with self.long_loss(self.primary):
            if (heir := await self.until_led_by_another(self.primary, 5)) not in (None, self.primary):
                await self.wait(*self.rng.choice([(0, 0.3), (2, 4)]))
                await self.lose(heir)

    async def two_close_together(self):
        second = self.rng.choice([number for number in self.everyone if number != self.primary])
        async with self.long_loss(self.primary):
            await self.wait(0.1, 0.9)
            await self.lose(second)

    async def lose_host_in_drain(self):
        async with self.during(self.restart_gently(self.primary)):
            await self.wait(0.2, 4)
            await self.lose(await self.busiest_host(self.primary))

    async def lose_drained_host(self):
        """It has handed its cell over, and is still checking the sessions whose text only it holds."""
        server = self.fleet.servers[self.primary]
        with self.fault("drain", drained=self.primary):
            server.signal(signal.SIGTERM)
            await self.until_led_by_another(self.primary)
            await self.wait(0.1, 0.6)
            self.record("hosted", sessions=int(sum(await self.fleet.readings(HOSTED))))
        if self.rng.random() < 0.5:
            await self.pause(self.primary, partial(self.wait, 3, 4))
        await self.crash(self.primary, self.rng.choice(["kill", "wipe"]))

    async def lose_primary_in_drain(self):
        with self.fault("drain", drained=self.primary):
            self.fleet.servers[self.primary].signal(signal.SIGTERM)
            await self.wait(*self.rng.choice([(0, 0.6), (0.6, 3)]))
        await self.crash(self.primary, self.rng.choice(["kill", "wipe"]))

    async def lose_successor_in_drain(self):
        async with self.during(self.restart_gently(self.primary)):
            await self.wait(0, 0.6)
            with self.two_down():  # the drained server may have gone already
                await self.lose(self.standbys[0])

    async def drain_two(self):
        await asyncio.gather(self.restart_gently(self.primary), self.restart_gently(self.standbys[0]))

    async def undo_drain(self):
        with self.fault("drain", drained=self.primary):
            async with self.during(self.fleet.command("drain", f"s{self.primary}", "--timeout-s", "8")):
                await self.wait(0.3, 4)
                await self.command("drain", f"s{self.primary}", "--undo")
            await self.command("drain", f"s{self.primary}", "--undo")

    async def blink_primary(self):
        """Each pause ends just as the standbys give up on it."""
        for _ in range(4):
            if (leader := await self.leader()) is not None:
                await self.pause(leader, partial(self.wait, 0.3, 0.65))
            await self.wait(1, 2.5)

    async def blink_standbys(self):
        """They wake together to a long silence, which was their own."""
        for _ in range(3):
            outage = partial(asyncio.sleep, self.rng.uniform(0.3, 0.6))
            await asyncio.gather(*(self.pause(number, outage) for number in self.standbys))
            await self.wait(1.5, 2.5)

    async def blink_wires(self):
        for _ in range(4):
            if (leader := await self.leader()) is not None:
                await self.partition(leader, hears=self.rng.random() < 0.5, outage=partial(self.wait, 0.3, 0.65))
            await self.wait(1, 2.5)

    def other_cell(self):
        return self.rng.choice([cell for cell in range(len(self.fleet.layout.phones)) if cell != self.cell])

    async def train_in_failover(self):
        """Riders leave the failing cell, or join it, just before or after its primary is lost, and then ride back."""
        ends = self.rng.sample([self.cell, self.other_cell()], 2)
        if early := self.rng.random() < 0.4:
            self.radio.train(*ends, 40)
            await self.wait(0.05, 0.4)
        async with self.long_loss(self.primary):
            await self.wait(0, 1.2)
            if not early:
                self.radio.train(*ends, 40)
            await self.wait(*self.rng.choice([(0.2, 1), (4, 6)]))
            self.radio.train(*ends[::-1], 40)

    async def train_in_drain(self):
        async with self.during(self.restart_gently(self.primary)):
            await self.wait(0, 3)
            self.radio.train(*self.rng.sample([self.cell, self.other_cell()], 2), 40)

    @contextlib.contextmanager
    def greed(self):
        with self.fault("greedy"):
            tasks = [asyncio.create_task(greedy(self.fleet, self.cell, habit, self.rng)) for habit in HABITS]
            yield
            for task in tasks:
                if not task.cancel():
                    task.result()

    async def greedy_phones(self):
        with self.greed():
            await self.wait(8, 10)

    async def greedy_in_failover(self):
        with self.greed():
            await self.wait(2, 5)
            await self.any_loss()(self.primary)
            await self.wait(2, 3)

    async def reload_corpus(self):
        """A new corpus, then a bad one that must be refused, and a new one again."""
        with self.fault("reload_corpus"):
            self.fleet.new_corpus(self.rng)
            await self.command("reload")
            (self.fleet.folder / "corpus.jsonl").write_text('{"reply": [1, 2]}\n{"reply": [-1]}\n')
            if not (await self.fleet.command("reload", f"s{self.primary}"))[0]:
                self.record("trouble", what="a corpus with a negative token was taken")
            self.fleet.new_corpus(self.rng)
            await self.command("reload", f"s{self.primary}")

    async def lose_primary_in_reload(self):
        self.fleet.new_corpus(self.rng)
        for server in self.fleet.servers:
            server.signal(signal.SIGHUP)
        await self.wait(0, 2)
        await self.any_loss()(self.primary)
