"""Power cuts after which servers stay away. With one away a cell serves in doubt, and with two it must wait."""

import asyncio
import contextlib
import shutil
from functools import partial

from .moments import Moments


class Absences(Moments):
    def deck(self):
        more = [self.power_cut_one_stays_down, self.power_cut_two_stay_down, self.another_stays_down]
        more += [self.only_good_disk_stays_down, self.lose_primary_as_doubt_ends]
        more += [self.fail_over_in_doubt] if len(self.everyone) > 3 else []
        more += [self.doubt_outlasts_retention] if self.fleet.layout.expires else []
        if len(self.everyone) > 4 and len(self.fleet.layout.phones) == 1:
            more += [self.lose_every_other_copy, self.pause_every_other_copy, self.lose_primary_behind_new_standby]
        return super().deck() | {fault.__name__: fault for fault in more}

    def cells_of(self, *numbers):
        return [cell for cell in range(len(self.fleet.layout.phones)) if {*numbers} <= self.fleet.candidates(cell)]

    @contextlib.asynccontextmanager
    async def absence(self):
        """Only the phones that cannot vouch earn time by this."""
        with self.fault("absence"):
            yield

    @contextlib.asynccontextmanager
    async def in_doubt(self, late):
        self.fleet.cut_power()
        self.record("must_doubt", cells=self.cells_of(late), late=late)
        await self.power_cut(stays_down=[late])
        await self.past_any_excuse()
        yield
        self.record("must_doubt", cells=[])

    async def bring_back(self, late):
        self.damage(late, self.rng.choice([None, None, "wipe", "mangle"]))
        self.fleet.servers[late].start()
        await self.past_any_excuse()

    def any_member(self):
        return self.rng.choice([self.primary, self.standbys[0]])

    async def power_cut_one_stays_down(self):
        async with self.absence(), self.in_doubt(late := self.any_member()):
            await self.wait(2, 8)
        await self.bring_back(late)

    async def power_cut_two_stay_down(self):
        """A cell acknowledges nothing until they are back. Any other cell earns no time by that wait."""
        late = [self.primary, self.standbys[0]]
        stopped = self.cells_of(*late)
        with self.fault("candidate_away", stops=True, cells=stopped), self.fault("absence"):
            self.record("must_doubt", cells=sorted({*self.cells_of(late[0])} ^ {*self.cells_of(late[1])}))
            await self.power_cut(stays_down=late)
            self.record("must_wait", cells=stopped)
            await self.past_any_excuse()
            self.record("must_wait", cells=[])
            self.record("must_doubt", cells=[])
            for number in late:
                self.fleet.servers[number].start()
        await self.past_any_excuse()

    async def another_stays_down(self):
        """The power goes again. The first absentee returns with its old copy, and the one that led stays away."""
        async with self.absence():
            async with self.in_doubt(first := self.any_member()):
                second = await self.leader()
            async with self.in_doubt(second := first if second is None else second):
                await self.wait(1, 3)
        await self.bring_back(second)

    async def fail_over_in_doubt(self):
        async with self.absence(), self.in_doubt(late := self.any_member()):
            if (leader := await self.leader()) is not None:
                await self.rng.choice([self.crash, self.pause, self.partition])(leader)
            await self.past_any_excuse()
        await self.bring_back(late)

    async def lose_primary_as_doubt_ends(self):
        async with self.absence():
            async with self.in_doubt(first := self.any_member()):
                leader = await self.leader()
            self.fleet.servers[first].start()
            await self.until(partial(self.fleet.hears_peers, first), 10)
            await self.wait(0, 0.6)
            if leader is not None:
                with self.two_down():  # the first may not have caught up
                    await self.rng.choice([self.crash, self.pause])(leader)
        await self.past_any_excuse()

    async def doubt_outlasts_retention(self):
        """Then even the phones that cannot vouch are served, and those that waited have lost nothing."""
        async with self.absence(), self.in_doubt(late := self.any_member()):
            await asyncio.sleep(self.fleet.layout.retention_s - 2)
        await self.wait(10, 12)
        await self.bring_back(late)

    async def only_good_disk_stays_down(self):
        """Every other disk is old. Replies that those lack must wait, unharmed, and riders who have none may start."""
        if not (hold_all := set(self.everyone).intersection(*(await self.fleet.members()).values())):
            return
        good = self.rng.choice(sorted(hold_all))
        keep = [server for number, server in enumerate(self.fleet.servers) if number != good]
        for server in keep:
            server.copy_data(server.data.with_suffix(".old"))
        await self.wait(*self.rng.choice([(0.1, 0.4), (2, 4)]))
        with self.fault("old_disks", self.everyone, stops=True):
            self.fleet.cut_power()
            self.record("must_doubt", cells=self.cells_of(good), late=good)
            for server in keep:
                shutil.rmtree(server.data)
                server.data.with_suffix(".old").rename(server.data)
                server.start()
            await self.wait(8, 10)
            self.record("must_doubt", cells=[])
            self.fleet.servers[good].start()
        await self.past_any_excuse()

    async def pause_every_other_copy(self):
        await self.lose_every_other_copy(self.pause)

    async def lose_every_other_copy(self, loss=None):
        """The standbys and the reserve die, and the servers that are left have never held the cell."""
        holders = [number for number in self.everyone if number != self.primary][:3]
        for number in set(self.everyone) - {self.primary, *holders}:
            await self.crash(number, "wipe", partial(self.wait, 1, 2))
            await self.wait(4, 5)
        await asyncio.gather(*((loss or self.crash)(number, outage=partial(self.wait, 7, 7)) for number in holders))
        await self.past_any_excuse()

    async def lose_primary_behind_new_standby(self):
        """That standby may have only the running sessions so far."""

        async def three_are_dead():
            return sum(not server.running for server in self.fleet.servers) == 3

        async with self.during(self.lose_every_other_copy()):
            await self.until(three_are_dead, 60)
            await self.wait(0.3, 1.5)
            with self.fault("last_copy", stops=True):
                await self.crash(self.primary, self.rng.choice(["kill", "wipe"]), partial(self.wait, 7, 7))
