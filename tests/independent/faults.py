"""The faults. Each is one that the promises page says a cell rides out, or stops for and then recovers from."""

import asyncio
import contextlib
import shutil
import signal
import time
from functools import partial
from pathlib import Path

from .limits import break_limits
from .mangling import mangle
from .waits import RESUME_S

SETTLE_S = 20
DRAIN_S = 27
# A primary reads its record every 5 s.
REWRITE_S = 6.5


class Faults:
    def __init__(self, fleet, rng, record, radio):
        self.fleet, self.rng, self.record, self.radio = fleet, rng, record, radio
        self.everyone = list(range(len(fleet.servers)))
        self.primary, self.standbys, self.cell = 0, [], 0

    def deck(self):
        """Every fault once, by name."""
        singles = {
            "kill": partial(self.crash, damage="kill"),
            "wipe": partial(self.crash, damage="wipe"),
            "rollback": partial(self.crash, damage="rollback"),
            "corrupt": partial(self.crash, damage="corrupt"),
            "misspell": partial(self.crash, damage="misspell"),
            "mangle": partial(self.crash, damage="mangle"),
            "pause": self.pause,
            "partition": partial(self.partition, sends=False, hears=False),
            "mute": partial(self.partition, sends=False, hears=True),
            "deafen": partial(self.partition, sends=True, hears=False),
        }
        deck = {}
        for name, fault in singles.items():
            deck[f"{name}_primary"] = lambda fault=fault: fault(self.primary)
            deck[f"{name}_standby"] = lambda fault=fault: fault(self.standbys[0])
        others = [self.power_cut, self.power_cut_bad_disk, self.two_at_once]
        others += [self.during_catch_up, self.pause_in_turn, self.stale_standby, self.cut_one_wire]
        others += [self.rolling_restart, self.drop_phones, self.rude_phones]
        others += [self.restart_shaper] if self.fleet.shapers else []
        others += [self.delete_record, self.roll_back_record, self.both_standbys]
        others += [self.etcd_down, self.etcd_down_and_crash, self.etcd_leader_and_primary] if self.fleet.etcd else []
        return deck | {fault.__name__: fault for fault in others}

    async def play(self, name):
        members = await self.settle()
        if not members:
            return False
        self.cell = self.rng.choices(range(len(members)), self.fleet.layout.phones)[0]
        self.primary, *self.standbys = members[self.cell]
        self.rng.shuffle(self.standbys)
        self.record("play", name=name, members=members)
        await self.deck()[name]()
        return True

    async def settle(self):
        members = await self.fleet.settle(SETTLE_S)
        for process in self.fleet.processes:
            if process.exit_code() is not None:
                self.record("trouble", what=f"{process.name} exited by itself with {process.exit_code()}")
                process.start()
        if not members:
            self.record("trouble", what=f"a cell lacks a primary or a standby {SETTLE_S} s after the last repair")
        return members

    def expect(self, check, what, got, due):
        self.record("expect", check=check, what=what, got=got, due=due)

    @contextlib.contextmanager
    def fault(self, kind, servers=(), stops=False, **keys):
        """With `stops`, the promises page lets every cell, or those in `cells`, wait for the repair."""
        self.record("fault", kind=kind, servers=list(servers), stops=stops, **keys)
        yield
        self.record("repair", kind=kind, servers=list(servers), stops=stops, **keys)

    async def wait(self, low_s, high_s):
        await asyncio.sleep(self.rng.uniform(low_s, high_s))

    async def past_any_excuse(self):
        """So that no later fault can excuse a late resume."""
        await self.wait(RESUME_S + 0.2, RESUME_S + 1)

    async def outage(self):
        """From as short as a timeout to longer than the promise, which only a takeover can then keep."""
        await self.wait(*self.rng.choice([(0.1, 1.2), (1.2, 3), (5.2, 6)]))

    async def keep_old_copy(self, number):
        self.fleet.servers[number].copy_data(self.fleet.folder / "old-copy")
        await self.wait(1, 3)

    def damage(self, number, how):
        data = self.fleet.servers[number].data
        if how in ("wipe", "rollback"):
            shutil.rmtree(data)
        if how == "rollback":
            (self.fleet.folder / "old-copy").rename(data)
        if how == "misspell":  # a flipped bit that leaves the file readable
            content = bytearray((data / "lineage.json").read_bytes())
            content[self.rng.choice([at for at, byte in enumerate(content) if byte in b"23456789"])] ^= 1
            (data / "lineage.json").write_bytes(content)
        if how == "mangle":
            self.record("mangled", server=number, files=mangle(self.rng, data))
        for path in sorted(filter(Path.is_file, data.rglob("*"))) if how == "corrupt" else ():
            content = bytearray(path.read_bytes())
            for _ in range(self.rng.choice([3, 30, 300]) if content else 0):
                content[self.rng.randrange(len(content))] ^= 1 << self.rng.randrange(8)
            path.write_bytes(content)

    async def crash(self, number, damage="kill", outage=None):
        if damage == "rollback":
            await self.keep_old_copy(number)
        with self.fault(damage, [number]):
            self.fleet.servers[number].kill()
            self.damage(number, damage)
            await (outage or self.outage)()
            self.fleet.servers[number].start()

    async def pause(self, number, outage=None):
        with self.fault("pause", [number]):
            self.fleet.servers[number].signal(signal.SIGSTOP)
            await (outage or self.outage)()
            self.fleet.servers[number].signal(signal.SIGCONT)

    async def partition(self, number, sends=False, hears=False, outage=None):
        with self.fault("mute" if hears else "deafen" if sends else "partition", [number]):
            self.fleet.wires.cut([] if sends else [(number, other) for other in self.everyone])
            self.fleet.wires.cut([] if hears else [(other, number) for other in self.everyone])
            await (outage or self.outage)()
            self.fleet.wires.heal(reset=self.rng.random() < 0.3)

    async def cut_one_wire(self):
        ends = [self.primary, self.standbys[0]]
        with self.fault("cut_one_wire", ends):
            self.fleet.wires.cut(self.rng.sample([tuple(ends), tuple(reversed(ends))], self.rng.randint(1, 2)))
            await self.outage()
            self.fleet.wires.heal(reset=False)

    async def power_cut(self, bad_disk=None, stays_down=()):
        victim = self.rng.choice([self.primary, *self.standbys])
        if bad_disk == "rollback":
            await self.keep_old_copy(victim)
        with self.fault("power_cut", self.everyone, stops=True, bad_disk=bad_disk and [bad_disk, victim]):
            self.fleet.cut_power()
            self.damage(victim, bad_disk)
            await self.wait(0.1, 1)
            for number in self.everyone:
                if number not in stays_down:
                    self.fleet.servers[number].start()

    async def power_cut_bad_disk(self):
        await self.power_cut(bad_disk=self.rng.choice(["wipe", "rollback"]))

    def two_down(self):
        """With three servers, losing two leaves nobody to stand by."""
        return self.fault("two_down", stops=True) if len(self.everyone) == 3 else contextlib.nullcontext()

    async def two_at_once(self):
        await self.lose_together(self.primary, self.standbys[0])

    async def both_standbys(self):
        """Where there is a reserve, the cell gets no extra time for this."""
        await self.lose_together(self.standbys[0], self.standbys[1])

    async def lose_together(self, first, second):
        for_s = self.rng.choice([1, 3, 5.5])
        faults = [self.rng.choice([self.crash, self.pause, self.partition]) for _ in range(2)]
        outage = partial(self.wait, for_s, for_s)
        with self.two_down():
            await asyncio.gather(faults[0](first, outage=outage), faults[1](second, outage=outage))

    async def during_catch_up(self):
        """The primary dies just as a wiped standby is being refilled."""
        standby = self.fleet.servers[self.standbys[0]]
        await self.crash(self.standbys[0], "wipe", partial(self.wait, 0.5, 1))
        deadline = time.monotonic() + SETTLE_S
        while not any(standby.data.glob("*")) and time.monotonic() < deadline:
            await asyncio.sleep(0.005)
        await self.wait(0, 0.4)
        await self.rng.choice([self.crash, self.pause])(self.primary)

    async def pause_in_turn(self):
        """A pauses, B takes over and acknowledges, B pauses, A wakes."""
        first = self.fleet.servers[self.primary]
        with self.fault("pause", [self.primary]):
            first.signal(signal.SIGSTOP)
            await self.wait(1.5, 2.2)
            heir = (await self.fleet.members()).get(self.cell, self.standbys)[0]
            second = asyncio.create_task(self.pause(heir))
            await asyncio.sleep(0.01)
            first.signal(signal.SIGCONT)
        await second

    async def stale_standby(self):
        """A standby misses some tokens, and wakes at the moment when the primary dies."""
        await self.pause(self.standbys[0], partial(self.wait, 0.2, 1.5))
        await self.crash(self.primary)

    async def restart_gently(self, number):
        server, deadline = self.fleet.servers[number], time.monotonic() + DRAIN_S
        with self.fault("drain", drained=number):
            server.signal(signal.SIGTERM)
            while server.exit_code() is None and time.monotonic() < deadline:
                await asyncio.sleep(0.02)
            if server.exit_code() != 0:
                self.record("trouble", what=f"{server.name} answered SIGTERM with exit code {server.exit_code()}")
            server.restart()

    async def rolling_restart(self):
        for number in self.rng.sample(self.everyone, len(self.everyone)):
            await self.restart_gently(number)
            await asyncio.sleep(1)
            await self.settle()

    async def drop_phones(self):
        with self.fault("drop_phones", stops=True):
            self.radio.down.set()
            await self.wait(0.3, 2)
            self.radio.down.clear()

    async def restart_shaper(self):
        with self.fault("restart_shaper"):
            shaper = self.fleet.shapers[self.cell]
            shaper.signal(signal.SIGTERM)
            await self.wait(0.5, 1)
            shaper.kill()
            shaper.start()

    @contextlib.contextmanager
    def etcd_paused(self):
        for member in self.fleet.etcd:
            member.signal(signal.SIGSTOP)
        yield
        for member in self.fleet.etcd:
            member.signal(signal.SIGCONT)

    async def etcd_down(self):
        with self.fault("etcd_down"), self.etcd_paused():
            await self.wait(3, 6)

    async def etcd_down_and_crash(self):
        with self.fault("etcd_down", stops=True), self.etcd_paused():
            await self.crash(self.rng.choice([self.primary, self.standbys[0]]), outage=partial(self.wait, 1, 3))

    async def etcd_leader_and_primary(self):
        leader = await self.fleet.etcd_leader()
        # Every cell's standbys change when a server dies, and cannot until etcd has a leader again.
        with self.fault("etcd_leader", self.everyone):
            leader.kill()
            await self.crash(self.primary)
            leader.start()

    async def rude_phones(self):
        await break_limits(self.fleet, self.primary, self.cell, self.record)

    async def delete_record(self):
        with self.fault("delete_record"):
            await self.fleet.records.delete()
            await asyncio.sleep(REWRITE_S)
        await self.play("kill_primary")

    async def roll_back_record(self):
        copy = await self.fleet.records.copy()
        await self.crash(self.primary, outage=partial(self.wait, 0.5, 1))
        await self.wait(1, 2)
        await self.settle()
        with self.fault("roll_back_record"):
            await self.fleet.records.restore(copy)
            await asyncio.sleep(REWRITE_S)
        await self.play("kill_primary")
