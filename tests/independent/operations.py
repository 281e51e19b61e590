"""Faults aimed at the data folder, erasures, a hub's workers, the identity provider, discovery and the upgrade."""

import asyncio
import shutil
import signal
from functools import partial

from .absences import Absences
from .ailments import signal_all
from .combinations import ERASED_WITHIN_S
from .credentials import DRAFTCELL
from .mangling import flip_a_bit, mangle
from .record import FIND, FOUND, HELLO, STATUS
from .visitors import first_answer

ONLY_ABSENT_LEFT = 3  # the exit code of `erase` and `status`


class Operations(Absences):
    def deck(self):
        layout = self.fleet.layout
        more = [self.mangle_running, self.delete_running_folder, self.flip_a_bit_on_every_disk, self.find_stations]
        more += [self.erase_behind_a_dead_server]
        more += [self.erase_that_one_disk_knows] if layout.etcd else []
        more += [self.kill_worker, self.hang_worker] if layout.hub else []
        more += [self.rotate_riders_key, self.power_cut_without_provider] if layout.provider else []
        return super().deck() | {fault.__name__: fault for fault in more}

    async def supervise(self, server, for_s):
        """Start it again if it exits, as its unit would."""
        for _ in range(10 * for_s):
            await asyncio.sleep(0.1)
            if not server.running:
                self.record("restarted", server=server.name, code=server.exit_code())
                with self.fault("exit", [self.fleet.servers.index(server)]):
                    server.restart()

    async def mangle_running(self):
        server = self.fleet.servers[number := self.any_member()]
        with self.fault("mangle_running", [number], files=mangle(self.rng, server.data)):
            await self.supervise(server, 8)
        await self.settle()
        await self.crash(number)  # it may not have met the damage yet

    async def delete_running_folder(self):
        """It must go on with no extra wait. Its folder, written again, then has to stand in for a wiped one."""
        server = self.fleet.servers[self.any_member()]
        with self.fault("delete_folder"):
            shutil.rmtree(server.data, ignore_errors=True)
            await self.supervise(server, 6)
        await self.play("power_cut_bad_disk")
        await self.past_any_excuse()

    async def flip_a_bit_on_every_disk(self):
        """No disk is whole, but each has what the others lack."""
        with self.fault("power_cut", self.everyone, stops=True):
            self.fleet.cut_power()
            for server in self.fleet.servers:
                for pattern in "cell-*/log-*", "cell-*/sessions-*":
                    if paths := sorted(server.data.glob(pattern)):
                        flip_a_bit(self.rng, self.rng.choice(paths))
                server.start()
        await self.past_any_excuse()

    async def erase_behind_a_dead_server(self):
        visitor, number = await self.visit(), self.any_member()

        async def erase():
            code, output = await self.fleet.command("erase", visitor.name)
            self.expect("exit_code", f"erase beside a dead server ({output})", code, ONLY_ABSENT_LEFT)
            kept = [file for file in visitor.files_with_text(self.fleet) if not file.startswith(f"s{number}/")]
            self.record("gone", why="erased", files=kept, answer=await visitor.resume(self.fleet))
            visitor.erased = True

        await self.crash(number, outage=erase)
        await self.look_for(visitor, ERASED_WITHIN_S)

    async def erase_that_one_disk_knows(self):
        """The record store and all other folders go back to before it. The phones are away meanwhile."""
        visitor, knows = await self.visit(), self.rng.choice(self.fleet.servers)
        old = [process for process in self.fleet.etcd + self.fleet.servers if process is not knows]
        with self.fault("power_cut", self.everyone, stops=True):
            self.radio.down.set()
            await asyncio.sleep(1)
            for process in old:
                await asyncio.to_thread(process.copy_data, process.data.with_suffix(".old"))
            await self.wait(1, 2)
            await self.settle()
            visitor.erased = await self.command("erase", visitor.name)
            self.fleet.cut_power()
            for process in old:
                process.kill()
                await asyncio.to_thread(shutil.rmtree, process.data)
                process.data.with_suffix(".old").rename(process.data)
            for member in self.fleet.etcd:
                member.start()
            await self.fleet.etcd_leader()
            for server in self.fleet.servers:
                server.start()
            self.radio.down.clear()
        await self.settle()
        await self.look_for(visitor, ERASED_WITHIN_S)

    async def strike_worker(self, number):
        """Each of the hub's cells has a worker of its own, so one cell at most may change hands."""
        before = await self.fleet.members()
        workers = self.fleet.servers[self.primary].children_named("worker")
        self.record("workers", server=self.primary, count=len(workers))
        if len(workers) < len(before):
            return
        with self.fault("worker", [self.primary], signal=number.name):
            signal_all([self.rng.choice(workers)], number)
            await asyncio.sleep(3)
            moved = [
                cell
                for cell, members in (await self.fleet.members()).items()
                if before[cell][0] == self.primary != members[0]
            ]
            if self.primary == self.fleet.home(self.cell):
                self.expect("workers", "the cells that one worker's loss moved, beyond one,", moved[1:], [])
            await asyncio.sleep(6)
        now = self.fleet.servers[self.primary].children_named("worker")
        running = sum(worker.status() != "stopped" for worker in now)
        self.expect("workers", "a count of running workers", running, len(workers))

    async def kill_worker(self):
        await self.strike_worker(signal.SIGKILL)

    async def hang_worker(self):
        await self.strike_worker(signal.SIGSTOP)

    async def find_stations(self):
        """Every server names the same cell for a rider, also while its primary is dead."""

        async def find(numbers):
            station, name = f"s{self.fleet.home(self.cell)}", self.fleet.names[-1]
            answers = [await first_answer(self.fleet, number, [FIND, 1, station.upper(), name]) for number in numbers]
            cell = answers[0][2] if self.fleet.layout.hub else self.cell
            for answer in answers:
                self.expect("found", "Find", answer[:3], [FOUND, station, cell])
                self.expect(
                    "found", "a Found's live servers", bool({*answer[3]} & {self.fleet.urls[n] for n in numbers}), True
                )

        await find(self.everyone)
        await self.crash(self.primary, outage=partial(find, [each for each in self.everyone if each != self.primary]))

    async def try_token(self, what, token, taken):
        for number in self.everyone:
            for message, tag in ([HELLO, 1, self.cell, token], STATUS), ([FIND, 1, "s0", token], FOUND):
                answer = await first_answer(self.fleet, number, message)
                self.expect("tokens_tried", what, answer[0] == tag if taken else "the token" in answer, True)

    async def rotate_riders_key(self):
        """A new key needs no step. The old one is then withdrawn by a reload, and stays so after a restart."""
        provider = self.fleet.provider
        old = provider.token("eve")
        provider.add_key()
        await self.fleet.hand_out()
        for number in self.everyone:
            await first_answer(self.fleet, number, [HELLO, 1, self.cell, provider.token("eve")])
        await asyncio.sleep(2.5)
        await self.try_token("a new key's token", provider.token("eve"), taken=True)
        await self.try_token("the old key's token", old, taken=True)
        self.record("rotated")  # a link that the old key opened is denied at its next request
        provider.keys = {provider.newest: provider.keys[provider.newest]}
        await self.command("reload")
        for what, token in (provider.bad_tokens() | {"a withdrawn key's token": old}).items():
            await self.try_token(what, token, taken=False)
        status = await self.fleet.admin_answer(
            self.primary, provider.token("eve", aud=["trip-help", "admin", "metrics"])
        )
        self.expect("tokens_tried", "a rider's token on the operators' port", status in (401, 403), True)
        await self.power_cut_without_provider(partial(self.try_token, "a withdrawn key's token", old, taken=False))

    async def power_cut_without_provider(self, meanwhile=None):
        await self.fleet.provider.stop()
        await self.power_cut()
        await self.past_any_excuse()
        if meanwhile:
            await meanwhile()
        await self.fleet.provider.start()

    async def upgrade(self):
        """By the changelog's steps, after a history under the old release, and beside a dead server if one is spare."""
        for name in "power_cut", "erase_behind_a_disk", "kill_primary":
            await self.play(name)
            await self.past_any_excuse()
        dead = self.rng.sample(self.everyone, int(len(self.everyone) > 3))
        live = [server for number, server in enumerate(self.fleet.servers) if number not in dead]
        with self.fault("kill", dead):
            for number in dead:
                self.fleet.servers[number].kill()
            await self.past_any_excuse()
        self.fleet.program = DRAFTCELL
        for process in self.fleet.servers + self.fleet.shapers:
            process.command[0] = DRAFTCELL
        command = asyncio.create_task(
            self.fleet.command("upgrade", "--timeout-s=40", *(f"--without=s{n}" for n in dead))
        )
        await asyncio.sleep(2)
        with self.fault("upgrade", self.everyone, stops=True, dead=dead):
            for server in live:
                server.signal(signal.SIGINT)
            while live:
                await asyncio.sleep(0.02)
                for server in [server for server in live if not server.running]:
                    live.remove(server)
                    server.restart()
        code, output = await command
        self.expect("exit_code", f"upgrade ({output})", code, 0)
        await self.past_any_excuse()
        for server in (self.fleet.servers[number] for number in dead):
            server.command[0] = self.fleet.layout.released
            server.start()
            await asyncio.sleep(6)
            self.expect("exit_code", "the start of an older server", server.exit_code(), 2)
            server.command[0] = DRAFTCELL
            server.restart()
        await self.wait(3, 4)
