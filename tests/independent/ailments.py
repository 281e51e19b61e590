"""Faults that leave a server running: phones that cannot reach it, a slow processor, and a slow or full disk."""

import asyncio
import contextlib
import resource
import shutil
import signal
import time
from functools import partial

import psutil

from .combinations import ERASED_WITHIN_S, Combinations
from .limits import break_limits, flood
from .radio import DOWN, UP

FOR_RELAYS_S = 5.2  # by then every phone that is cut must be served again


def signal_all(processes, number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


class Ailments(Combinations):
    def deck(self):
        more = [self.cut_some_phones, self.cut_most_phones, self.lose_a_relay, self.lose_primary_behind_relays]
        more += [self.drain_behind_relays, self.rude_through_a_relay, self.freeze_machine, self.slow_primary]
        more += [self.slow_disk, self.full_disk, self.stall_every_disk, self.kill_writers]
        more += [self.erase_behind_every_disk]
        more += [self.long_absence] if self.fleet.layout.expires else []
        more += [] if self.fleet.shapers else [self.flood_through_relays]  # a shaper would hold such phones back
        return super().deck() | {fault.__name__: fault for fault in more}

    @contextlib.contextmanager
    def phones_cut(self, percent):
        """Only the phones that are cut get extra time, unless they are most of them."""
        ways = self.rng.choice([UP | DOWN, UP | DOWN, DOWN])
        with self.fault("cut_phones", [self.primary] * (percent > 50), percent=percent, ways=ways):
            self.radio.cut(self.primary, percent, ways, self.rng.getrandbits(30))
            yield
            self.radio.cut()

    async def cut_some_phones(self):
        with self.phones_cut(self.rng.choice([3, 15, 35])):
            await self.wait(*self.rng.choice([(0.5, 3), (6, 9)]))

    async def cut_most_phones(self):
        with self.phones_cut(self.rng.choice([65, 90, 100])):
            await self.wait(7, 12)

    async def behind_relays(self, fault):
        with self.phones_cut(self.rng.choice([15, 35])):
            await self.wait(FOR_RELAYS_S, 6)
            await fault()
            await self.wait(1, 3)

    async def lose_a_relay(self):
        await self.behind_relays(partial(self.any_loss(), self.standbys[0]))

    async def lose_primary_behind_relays(self):
        await self.behind_relays(partial(self.any_loss(), self.primary))

    async def drain_behind_relays(self):
        await self.behind_relays(partial(self.restart_gently, self.rng.choice([self.primary, self.standbys[0]])))

    async def rude_through_a_relay(self):
        await break_limits(self.fleet, self.standbys[0], self.cell, self.record, relayed=True)

    async def flood_through_relays(self):
        with self.fault("flood"):
            await asyncio.gather(*(flood(self.fleet, self.standbys[n % 2], self.cell, f"rude{n}", 8) for n in range(8)))

    async def stutter(self, processes, stop_s, run_s, for_s):
        end = time.monotonic() + for_s
        while time.monotonic() < end:
            signal_all(processes, signal.SIGSTOP)
            await asyncio.sleep(stop_s)
            signal_all(processes, signal.SIGCONT)
            await asyncio.sleep(run_s)

    async def freeze_machine(self):
        """The server's own helper processes stop with it, for about as long as an election takes."""
        number, for_s = self.rng.choice([self.primary, self.primary, self.standbys[0]]), self.rng.uniform(0.5, 1.5)
        with self.fault("freeze", [number]):
            await self.stutter(self.fleet.servers[number].family(), for_s, 0, for_s)

    async def long_absence(self):
        """A standby returns to messages that were held up while sessions expired."""
        absence = self.rng.choice([self.pause, self.partition])
        await absence(self.standbys[0], outage=partial(self.wait, 25, 35))
        await self.wait(10, 15)

    async def slow_primary(self):
        stop_s = self.rng.choice([0.1, 0.3, 0.6])
        with self.fault("slow", [self.primary], stop_s=stop_s):
            await self.stutter(self.fleet.servers[self.primary].family(), stop_s, stop_s / 8, self.rng.uniform(5, 8))

    async def slow_disk(self):
        number, stop_s = self.rng.choice([self.primary, self.standbys[0]]), self.rng.choice([0.2, 0.5, 0.9, 6])
        with self.fault("slow_disk", [number], stop_s=stop_s):
            await self.stutter(self.fleet.servers[number].writers(), stop_s, 0.005, 5.5)

    async def full_disk(self):
        """No file may be written beyond its first page."""
        number = self.rng.choice([self.primary, self.standbys[0]])
        family = self.fleet.servers[number].family()
        with self.fault("full_disk", [number]):
            for size in 4096, resource.RLIM_INFINITY:
                for process in family:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.rlimit(resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))
                await (self.outage() if size > 0 else asyncio.sleep(0))

    async def stall_every_disk(self):
        """No token may be acknowledged meanwhile. The power may then go, with the writes still waiting."""
        await self.all_started()  # or one would have no writer to stop yet
        writers = [writer for server in self.fleet.servers for writer in server.writers()]
        with self.fault("stall_disks", self.everyone, stops=True):
            signal_all(writers, signal.SIGSTOP)
            await asyncio.sleep(1)
            self.record("disks", stalled=True)
            await self.wait(1, 3)
            self.record("disks", stalled=False)
            if self.rng.random() < 0.5:
                await self.power_cut()
            signal_all(writers, signal.SIGCONT)

    async def kill_writers(self):
        """In the middle of a write. The servers may exit, and are then started again."""
        numbers = self.rng.choice([[self.primary], [self.standbys[0]], self.everyone])
        servers = [self.fleet.servers[number] for number in numbers]
        with self.fault("kill_writers", numbers, stops=len(numbers) > 1):
            writers = [writer for server in servers for writer in server.writers()]
            signal_all(writers, signal.SIGSTOP)
            await self.wait(0, 0.1)
            signal_all(writers, signal.SIGKILL)
            await self.wait(3, 6)
            for server in servers:
                if server.exit_code() is not None:
                    server.restart()

    async def erase_behind_every_disk(self):
        """Every folder goes back to before the erasure. The phones are away meanwhile, so they lose nothing."""
        visitor, servers = await self.visit(), self.fleet.servers
        with self.fault("power_cut", self.everyone, stops=True):
            self.radio.down.set()
            await asyncio.sleep(1)
            for server in servers:
                await asyncio.to_thread(server.copy_data, server.data.with_suffix(".old"))
            await self.wait(1, 2)
            await self.settle()
            visitor.erased = await self.command("erase", visitor.name)
            self.fleet.cut_power()
            for server in servers:
                shutil.rmtree(server.data)
                server.data.with_suffix(".old").rename(server.data)
                server.start()
            self.radio.down.clear()
        await self.settle()
        await self.look_for(visitor, ERASED_WITHIN_S)
