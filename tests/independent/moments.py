"""Faults timed to a moment: a server's start, the swap of a planned move, a cell's way home, and the end of a seat."""

import asyncio
import signal
import time
from functools import partial

from .faults import DRAIN_S
from .pool import Pool

START_S = 10
HOME_S = 40
# A seat ends 10 s after the phone's last message, which may have been 2.5 s before the outage.
SURELY_SEATED_S = 7.5


class Moments(Pool):
    def deck(self):
        layout = self.fleet.layout
        more = [self.signal_in_start, self.signal_after_power_cut, self.long_outage, self.outage_over_failover]
        more += [self.stutter_in_drain, self.stall_disk_and_lose_primary]
        more += [self.lose_at_swap, self.lose_at_swap_home, self.stop_without_etcd] if layout.etcd else []
        more += [self.go_home, self.train_to_paused_pair, self.train_to_heir] if len(layout.phones) > 1 else []
        more += [self.lose_primary_as_host_drains, self.host_returns_in_recovery] if layout.lend else []
        return super().deck() | {fault.__name__: fault for fault in more}

    async def until(self, is_so, within_s):
        deadline = time.monotonic() + within_s
        while not (so := await is_so()) and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
        return so

    async def signal_starting(self, number, which):
        """Until its peer port opens a server holds nothing, so a signal may simply end it."""
        server, listens = self.fleet.servers[number], partial(self.fleet.hears_peers, number)
        await self.until(listens, self.rng.choice([self.rng.uniform(0, 1.2), START_S, START_S]))
        await self.wait(*self.rng.choice([(0, 0), (0, 0.3)]))
        listening = await listens()
        self.record("signal", server=number, name=which.name, listening=listening)
        with self.fault("drain", drained=number):
            server.signal(which)
            deadline = time.monotonic() + (DRAIN_S if which == signal.SIGTERM else 2)
            while server.exit_code() is None and time.monotonic() < deadline:
                await asyncio.sleep(0.02)
            code = server.exit_code()
            if code != (0 if which == signal.SIGTERM else None) and (listening or code != -which):
                self.record("trouble", what=f"{server.name} answered {which.name} in its start with exit code {code}")
            if code is not None or which == signal.SIGTERM:
                server.restart()

    def either_signal(self):
        return self.rng.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGHUP])

    async def signal_in_start(self):
        number = self.rng.choice([self.primary, self.standbys[0]])
        await self.crash(number, self.rng.choice(["kill", "wipe"]), partial(self.wait, 0, 1))
        for _ in range(3):
            await self.signal_starting(number, self.either_signal())

    async def signal_after_power_cut(self):
        """The server may be taking its cell back just then."""
        await self.power_cut()
        await self.signal_starting(self.primary, self.either_signal())

    async def stop_without_etcd(self):
        """A standby that has just started is told to stop while the record store is silent."""
        number = self.standbys[0]
        await self.crash(number, outage=partial(self.wait, 2, 3))
        await self.until(partial(self.fleet.hears_peers, number), START_S)
        with self.fault("etcd_down"), self.etcd_paused():
            stopping = asyncio.create_task(self.signal_starting(number, signal.SIGTERM))
            await self.wait(2, 4)
        await stopping

    async def radio_outage(self, meanwhile):
        with self.fault("drop_phones", stops=True):
            self.radio.down.set()
            await asyncio.sleep(SURELY_SEATED_S)
            await meanwhile
            self.radio.down.clear()
        await self.wait(3, 5)

    async def long_outage(self):
        """Every seat ends, or is just ending, when the phones come back together."""
        await self.radio_outage(self.wait(*self.rng.choice([(1.5, 3.5), (5, 12)])))

    async def outage_over_failover(self):
        await self.radio_outage(self.any_loss()(self.primary, outage=partial(self.wait, 4, 6)))

    async def stutter_in_drain(self):
        """It is stopped for about the silence limit, again and again, while it hands over and lends."""
        server = self.fleet.servers[self.primary]
        async with self.during(self.restart_gently(self.primary)):
            started = server.family()[0]
            for _ in range(3):
                await self.wait(0.05, 0.8)
                with self.fault("pause", [self.primary]):
                    await self.stutter([started], stop_s := self.rng.uniform(0.3, 0.7), 0, stop_s)

    async def stall_disk_and_lose_primary(self):
        """Writes of several batches are waiting at two servers when the primary goes, perhaps with its disk."""
        writers = [
            writer for number in (self.primary, self.standbys[0]) for writer in self.fleet.servers[number].writers()
        ]
        stall_s = self.rng.uniform(0.2, 0.6)
        with self.fault("slow_disk", [self.primary, self.standbys[0]]):
            async with self.during(self.stutter(writers, stall_s, 0, stall_s)):
                await self.wait(0.02, stall_s)
                await self.any_loss()(self.primary)

    async def strike_at_swap(self, old):
        """The record has just named the successor, which has yet to merge and serve."""

        async def successor():
            name = (await self.fleet.records.primaries()).get(self.cell, f"s{old}")
            return name != f"s{old}" and name

        if not (name := await self.until(successor, HOME_S)):
            return
        new = int(name[1:])
        victim = self.rng.choice([old, new, new])
        self.record("swap", old=old, new=new, victim=victim)
        # The phones have yet to hear of the successor, but by the record it is their primary.
        with self.fault("at_swap", [old, new] if victim == new else [old]):
            await self.rng.choice([self.crash, partial(self.crash, damage="wipe"), self.pause])(victim)

    async def lose_at_swap(self):
        with self.fault("drain", drained=self.primary):
            self.fleet.servers[self.primary].signal(signal.SIGTERM)
            with self.two_down():  # the drained server may go while its successor is away
                await self.strike_at_swap(self.primary)
        if self.fleet.servers[self.primary].exit_code() is None:
            await self.crash(self.primary, outage=partial(self.wait, 0, 0))
        else:
            self.fleet.servers[self.primary].restart()

    async def leave_home(self):
        """Return the server that leads the cell as its home starts again."""
        await self.crash(self.fleet.home(self.cell), outage=partial(self.wait, 3, 4))
        return await self.leader()

    async def lose_at_swap_home(self):
        if (heir := await self.leave_home()) not in (None, self.fleet.home(self.cell)):
            await self.strike_at_swap(heir)

    async def go_home(self):
        """Nothing else fails, but riders keep coming while a full cell thins itself for the move."""

        async def is_home():
            await asyncio.sleep(0.2)
            if self.rng.random() < 0.04:
                self.radio.train(self.other_cell(), self.cell, 20)
            return await self.leader() == self.fleet.home(self.cell)

        await self.leave_home()
        since = time.monotonic()
        self.record("home", came=await self.until(is_home, HOME_S), after_s=round(time.monotonic() - since, 1))

    async def train_to_paused_pair(self):
        outage = partial(self.wait, 6, 6)
        with self.two_down():
            pauses = [asyncio.create_task(self.pause(number, outage)) for number in self.first_two()]
            async with self.during(asyncio.wait(pauses)):
                await self.wait(0, 2)
                self.radio.train(self.other_cell(), self.cell, 40)

    def first_two(self):
        home = self.fleet.home(self.cell)
        return self.primary, min(self.standbys, key=lambda number: (number - home) % len(self.everyone))

    async def train_to_heir(self):
        """The heir has had time to fill with new sessions."""
        async with self.during(self.crash(self.primary, outage=partial(self.wait, 12, 12))):
            await self.wait(6, 8)
            self.radio.train(self.other_cell(), self.cell, 20)

    async def lose_primary_as_host_drains(self):
        async with self.during(self.restart_gently(await self.busiest_host())):
            await self.wait(0, 1.5)
            if (leader := await self.leader()) is not None and self.fleet.servers[leader].exit_code() is None:
                await self.rng.choice([self.partition, self.pause])(leader, outage=partial(self.wait, 3, 6))

    async def host_returns_in_recovery(self):
        """The new primary has given it up for lost, and it wakes with its old texts and loans."""
        host = await self.busiest_host()
        async with self.during(self.rng.choice([self.pause, self.crash])(host, outage=partial(self.wait, 3, 4.5))):
            await self.wait(2, 3)
            if (leader := await self.leader()) not in (None, host):
                await self.any_loss()(leader)
