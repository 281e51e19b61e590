"""Faults that overlap with each other, or with an operator's work."""

import asyncio
import contextlib
import shutil
import signal
import time
from functools import partial

import psutil

from .faults import REWRITE_S, SETTLE_S, Faults
from .phone import NEAR
from .visitors import Visitor

# An old disk learns of an erasure when it catches up.
ERASED_WITHIN_S = 15
# Retention counts only the time in which a cell is served, and files are swept now and then.
EXPIRED_WITHIN = 2.5


class Combinations(Faults):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.visitors = []

    def deck(self):
        layout = self.fleet.layout
        more = [self.two_old_disks, self.reload_prefixes, self.reload_one_and_lose_it, self.erase_behind_a_disk]
        more += [self.drain_and_lose_heir, self.lose_home_as_it_returns, self.wipe_each_in_turn]
        more += [self.pause_a_child, self.kill_a_child]
        more += [self.move_home_and_lose_it] if layout.servers <= NEAR else []
        more += [self.helper_lost_in_recovery, self.split] if layout.servers > 3 else []
        more += [self.rotate] if layout.secure else []
        if layout.etcd:
            more += [self.standby_without_etcd, self.standby_and_etcd_leader, self.skipped_standby_is_left]
            more += [self.restore_etcd, self.replace_etcd]
        return super().deck() | {fault.__name__: fault for fault in more}

    async def play(self, name):
        if self.fleet.layout.expires and await self.settle():
            await self.visit()
        return await super().play(name)

    def any_loss(self):
        return self.rng.choice([self.crash, partial(self.crash, damage="wipe"), self.pause, self.partition])

    async def leader(self):
        return (await self.fleet.members()).get(self.cell, [None])[0]

    async def all_started(self):
        deadline = time.monotonic() + SETTLE_S
        while not all(await self.fleet.statuses()) and time.monotonic() < deadline:
            await asyncio.sleep(0.1)

    async def command(self, *words):
        """It waits for a server that is still starting, as an operator would."""
        await self.all_started()
        code, output = await self.fleet.command(*words)
        if code:
            self.record("trouble", what=f"draftcell {words[0]} exited with {code}: {output}")
        return not code

    async def standby_without_etcd(self):
        """Only a cell that the standby itself led may wait."""
        standby = self.standbys[0]
        led = [cell for cell, members in (await self.settle() or {}).items() if members[0] == standby]
        with self.fault("etcd_down", stops=True, cells=led), self.etcd_paused():
            await self.wait(0, 1)
            await self.any_loss()(standby)
            await self.wait(0, 2)

    async def standby_and_etcd_leader(self):
        leader = await self.fleet.etcd_leader()
        with self.fault("etcd_leader"):
            leader.kill()
            await self.any_loss()(self.standbys[0])
            leader.start()

    async def skipped_standby_is_left(self):
        """Acks skip one standby. Then the primary's disk is lost, and the standby that has the tokens is late."""
        skipped, holder = (self.fleet.servers[number] for number in self.standbys[:2])
        with self.fault("skipped_standby", stops=True):
            with self.etcd_paused():
                self.fleet.wires.cut([(self.primary, self.standbys[0])])
                await self.wait(1.5, 3)
                holder.signal(signal.SIGSTOP)
                await self.crash(self.primary, "wipe", partial(self.wait, 0, 0))
                self.fleet.wires.heal(reset=True)
                if self.rng.random() < 0.3:
                    skipped.restart()
            await self.wait(2.5, 4)
            holder.signal(signal.SIGCONT)

    async def restore_etcd(self):
        """Every member's folder goes back past two changes of primary, so etcd's revisions go back too."""
        for member in self.fleet.etcd:
            # This process carries the wires between servers, so it must not be held up.
            await asyncio.to_thread(member.copy_data, member.data.with_suffix(".old"))
        await self.crash(self.primary, outage=partial(self.wait, 1, 2))
        await self.wait(1, 4)
        then = self.rng.choice([None, "crash", "power_cut"])
        with self.fault("restore_etcd", stops=bool(then)):
            for member in self.fleet.etcd:
                member.kill()
                await asyncio.to_thread(shutil.rmtree, member.data)
                member.data.with_suffix(".old").rename(member.data)
            for member in self.fleet.etcd:
                member.start()
            await self.fleet.etcd_leader()
            if then == "power_cut":
                await self.power_cut()
            elif then and (leader := await self.leader()) is not None:
                await self.crash(leader)
            else:
                await asyncio.sleep(REWRITE_S)

    async def replace_etcd(self):
        with self.fault("replace_etcd"):
            await self.fleet.new_etcd()
            await self.command("adopt-store", "--data", f"s{self.standbys[0]}")
            await asyncio.sleep(2 * REWRITE_S)
        await self.play("kill_primary")

    async def two_old_disks(self):
        """After a power cut only one disk of the cell is new, and its server starts last."""
        good = self.rng.choice([self.primary, *self.standbys])
        old = [server for number, server in enumerate(self.fleet.servers) if number != good]
        old = old if len(self.fleet.layout.phones) == 1 else self.rng.sample(old, 1)
        for server in old:
            server.copy_data(server.data.with_suffix(".old"))
        await self.wait(2, 4)
        with self.fault("two_old_disks", self.everyone, stops=True):
            self.fleet.cut_power()
            for server in old:
                shutil.rmtree(server.data)
                server.data.with_suffix(".old").rename(server.data)
            for number in self.everyone:
                if number != good:
                    self.fleet.servers[number].start()
            await self.wait(4, 7)
            self.fleet.servers[good].start()
        await self.past_any_excuse()

    async def wipe_each_in_turn(self):
        for number in self.rng.sample(self.everyone, 3):
            await self.crash(number, "wipe", partial(self.wait, 0.1, 1))
            await self.wait(1, 1.5)
            await self.settle()

    async def helper_lost_in_recovery(self):
        """The second loss earns no time, unless that server has become the primary."""
        first = asyncio.create_task(self.any_loss()(self.primary, outage=partial(self.wait, 6, 7)))
        await self.wait(0.9, 2.5)
        spared = (self.primary, await self.leader())
        second = self.rng.choice([number for number in self.everyone if number not in spared])
        await self.rng.choice([self.crash, self.pause])(second, outage=partial(self.wait, 3, 4))
        await first

    async def split(self):
        """Two neighbours still hear each other, but nobody else. Riders go on moving."""
        pair = [self.primary, (self.primary + self.rng.choice([-1, 1])) % len(self.everyone)]
        wires = [(one, other) for one in pair for other in self.everyone if other not in pair]
        with self.fault("split", pair):
            self.fleet.wires.cut(wires + [wire[::-1] for wire in wires])
            await self.wait(6, 15)
            self.fleet.wires.heal(reset=self.rng.random() < 0.3)

    async def drain_and_lose_heir(self):
        draining = asyncio.create_task(self.restart_gently(self.primary))
        while await self.leader() in (None, self.primary) and not draining.done():
            await asyncio.sleep(0.05)
        await draining
        await self.settle()
        if (heir := await self.leader()) is not None:
            await self.any_loss()(heir)

    async def lose_home_as_it_returns(self):
        home, deadline = self.fleet.home(self.cell), time.monotonic() + 25
        await self.crash(home, outage=partial(self.wait, 2, 3))
        while await self.leader() != home and time.monotonic() < deadline:
            await asyncio.sleep(0.05)
        await self.wait(0, 0.5)
        await self.any_loss()(home)

    async def pause_a_child(self):
        """One of the primary's own helper processes stops, while the primary runs on."""
        children = self.fleet.servers[self.primary].children()
        with self.fault("pause_child", [self.primary]), contextlib.suppress(psutil.NoSuchProcess):
            (child := self.rng.choice(children)).suspend()
            await self.wait(5.2, 8)
            child.resume()

    async def kill_a_child(self):
        """The server may exit, and is then started again as its supervisor would."""
        server = self.fleet.servers[self.primary]
        with self.fault("kill_child", [self.primary]):
            self.rng.choice(server.children()).kill()
            await self.wait(2, 6)
            if server.exit_code() is not None:
                server.restart()

    async def move_home_and_lose_it(self):
        """The cell's candidates shift round the ring while its primary fails."""
        usual = self.fleet.home(self.cell)
        cell = self.cell
        for home in self.rng.choice([number for number in self.everyone if number != usual]), usual:
            self.fleet.set_home(cell, home)
            await self.command("reload")
            await self.wait(0, 4)
            await self.play(self.rng.choice(["kill_primary", "wipe_primary", "pause_primary", "partition_primary"]))
            await self.wait(2, 4)
            await self.settle()

    async def reload_prefixes(self):
        self.record("prefixes", texts=self.fleet.new_prefixes(self.rng))
        await self.command("reload")

    async def reload_one_and_lose_it(self):
        """The heir has other prefixes than the phones were using."""
        self.record("prefixes", texts=self.fleet.new_prefixes(self.rng))
        await self.command("reload", f"s{self.primary}")
        await self.wait(0.5, 2)
        await self.any_loss()(self.primary)
        await self.wait(1, 2)
        await self.settle()
        await self.command("reload")

    async def rotate(self):
        """A new authority, certificate and secret, as the manual says, with a server lost between two steps."""
        self.record("rotation")
        for step in self.fleet.rotation():
            await step
            await self.command("reload")
            for shaper in self.fleet.shapers:
                shaper.signal(signal.SIGHUP)
            await self.wait(1, 2)
            if self.rng.random() < 0.4:
                await self.play(self.rng.choice(["kill_primary", "pause_primary", "wipe_standby"]))
                await self.wait(1, 2)
                await self.settle()
        self.record("rotated")

    async def visit(self):
        self.visitors.append(visitor := Visitor(self.cell))
        await visitor.ask(self.fleet)
        if visitor.session and not visitor.files_with_text(self.fleet):
            self.record("trouble", what="a saved prompt is on no disk as plain text, so no search for it can fail")
        return visitor

    async def erase_behind_a_disk(self):
        """A copy of a folder from before the erasure comes back."""
        visitor, number = await self.visit(), self.rng.choice([self.primary, *self.standbys])
        await self.wait(0, 4)
        await self.keep_old_copy(number)
        visitor.erased = await self.command("erase", visitor.name)
        await self.look_for(visitor, within_s=0)
        with self.fault("rollback", [number]):
            self.fleet.servers[number].kill()
            self.damage(number, "rollback")
            self.fleet.servers[number].start()
        await self.wait(2, 3)
        await self.settle()
        await self.look_for(visitor, ERASED_WITHIN_S)

    async def look_for(self, visitor, within_s):
        deadline = time.monotonic() + within_s
        while (files := visitor.files_with_text(self.fleet)) and time.monotonic() < deadline:
            await asyncio.sleep(1)
        if visitor.session:
            why = "erased" if visitor.erased else "expired"
            self.record("gone", why=why, files=files, answer=await visitor.resume(self.fleet))

    async def look_for_old_text(self):
        expired_at = time.monotonic() - EXPIRED_WITHIN * self.fleet.layout.retention_s
        for visitor in self.visitors:
            if visitor.erased or visitor.left_at < expired_at:
                await self.look_for(visitor, ERASED_WITHIN_S)
