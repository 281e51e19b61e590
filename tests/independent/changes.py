"""A cut backhaul, notices, and an operator's changes to a running fleet: `apply`, `restart` and `switch-model`."""

import asyncio
import contextlib
import shutil
from functools import partial

from .calls import MARK, call
from .fleet import STORE
from .operations import Operations
from .record import HELLO
from .target import reply
from .visitors import first_answer


class Changes(Operations):
    model = 0

    def deck(self):
        layout = self.fleet.layout
        more = [self.calm, self.notice_through_a_fault]
        if layout.site:
            more += [self.cut_backhaul, self.flap_backhaul, self.restart_site_alone, self.wipe_half_a_site]
            more += [self.lose_site]
        if layout.two_models:
            more += [self.switch_model, self.pilot_model, self.switch_model_and_crash]
            more += [self.restart_fleet, self.apply_new_home, self.apply_behind_a_dead_server]
        return super().deck() | {fault.__name__: fault for fault in more}

    async def calm(self):
        await asyncio.sleep(10)

    async def notice_through_a_fault(self):
        """It is saved as a token is, and its mark stands for its text."""
        text = f"No trains until {self.rng.getrandbits(60)}. " * self.rng.choice([1, 20, 200])
        await self.command("notice", str(self.cell), text)
        await self.deck()[self.rng.choice(["wipe_primary", "power_cut_bad_disk", "pause_primary", "two_at_once"])]()
        await self.past_any_excuse()
        async with call(self.fleet, cell=self.cell) as link:
            version, got = await link.notice()
            self.expect("notice", "a look at the notice", got and got.strip(), text.strip())
            answer = await link.ask(["Lifts?", 1, 9, 0, [], [MARK + version]])
        if answer.end == "finished":
            due = reply(self.fleet.seed + self.model, f"{got}Lifts?", 1, 9)
            self.expect("notice_replies", "a request with its mark", answer.tokens, due)

    @contextlib.asynccontextmanager
    async def backhaul_cut(self):
        others = [STORE, *(number for number in self.everyone if number not in self.fleet.site)]
        wires = [(one, other) for one in self.fleet.site for other in others]
        await self.until(self.is_home, 40)
        with self.fault("backhaul", self.fleet.site):
            self.fleet.wires.cut(wires + [wire[::-1] for wire in wires])
            yield
            self.fleet.wires.heal(reset=self.rng.random() < 0.5)

    async def is_home(self):
        members = (await self.fleet.members()).get(0, [None])
        return members[0] == 0 and self.fleet.site[1] in members

    async def cut_backhaul(self):
        async with self.backhaul_cut():
            await self.wait(8, 15)
        await self.past_any_excuse()

    async def flap_backhaul(self):
        for _ in range(4):
            async with self.backhaul_cut():
                await self.wait(0.2, 2.5)
            await self.wait(0.5, 3)

    async def restart_site_alone(self):
        servers = [self.fleet.servers[n] for n in self.rng.sample(self.fleet.site, self.rng.randint(1, 2))]
        async with self.absence(), self.backhaul_cut():
            await self.past_any_excuse()
            with self.fault("site_restart", self.fleet.site, stops=True):
                for server in servers:
                    server.restart()
            await self.wait(8, 10)
        await self.past_any_excuse()

    async def wipe_half_a_site(self):
        """The other machine then has the only copy of the latest tokens."""
        server = self.fleet.servers[number := self.rng.choice(self.fleet.site)]
        async with self.absence():
            async with contextlib.AsyncExitStack() as later, self.backhaul_cut():
                await self.past_any_excuse()
                later.enter_context(self.fault("half_a_site", self.fleet.site, stops=True))
                server.kill()
                self.damage(number, "wipe")
                await self.wait(1, 2)
                server.start()
                await self.wait(0, 4)
            await self.past_any_excuse()

    async def lose_site(self):
        """The cell is dark until an operator gives both machines up."""
        await self.until(self.is_home, 40)
        await self.wait(2, 3)
        servers = [self.fleet.servers[number] for number in self.fleet.site]
        with self.fault("site_lost", self.fleet.site, stops=True):
            for server in servers:
                server.kill()
            self.record("must_wait", cells=[0])
            await self.wait(4, 5)
            self.expect("exit_code", "status of a dark cell", (await self.fleet.command("status"))[0], 1)
            home, disk = servers
            code, output = await self.fleet.command("recover", "--without", home.name, disk.name)
            self.expect("exit_code", f"recover without both ({output})", code, 2)
            self.record("must_wait", cells=[])
            shutil.rmtree(disk.data)
            disk.start()
            await self.wait(4, 5)
            code, output = await self.fleet.command("recover", "--without", home.name)
            self.expect("exit_code", f"recover ({output})", code, 0)
        await self.past_any_excuse()
        shutil.rmtree(home.data)
        home.start()
        await self.past_any_excuse()

    async def operate(self, *words, codes=(0,)):
        """Run a command, and meanwhile start servers that exit, as their units would. That earns the cells no time."""
        with self.fault(words[0]):
            task = asyncio.create_task(self.fleet.command(*words))
            while not task.done():
                await asyncio.sleep(0.05)
                for server in self.fleet.servers:
                    if server.exit_code() is not None:
                        self.record("restarted", server=server.name, code=server.exit_code())
                        server.restart()
        code, output = task.result()
        self.record("command", words=words, code=code, output=output)
        self.expect("exit_code", f"whether {words} did its job ({code}: {output})", code in codes, True)
        return code

    async def change_to(self, model, pilot=None, codes=(0,)):
        self.fleet.set_model(model, None if pilot is None else f"s{self.fleet.home(pilot)}")
        self.record("models", due=[])
        if await self.operate("switch-model", codes=codes):
            await self.operate("switch-model")
        self.model, due = model, [model ^ (cell == pilot) for cell in range(len(self.fleet.layout.phones))]
        self.record("models", due=due)
        await self.wait(5, 6)

    async def switch_model(self):
        await self.change_to(1 - self.model)

    async def pilot_model(self):
        await self.change_to(self.model, self.cell)
        await self.change_to(self.rng.choice([0, 1]))

    async def switch_model_and_crash(self):
        """The lost server may be the old model's last verifier but one. The command may have to be run again."""
        async with self.during(self.change_to(1 - self.model, codes=(0, 1, 3))):
            await self.wait(2, 12)
            with self.fault("crash_in_a_change", self.everyone, stops=True):
                self.rng.choice(self.fleet.servers).restart()

    async def restart_fleet(self):
        await self.operate("restart")

    async def apply_new_home(self):
        cell, usual = self.cell, self.fleet.home(self.cell)
        for home in self.rng.choice([number for number in self.everyone if number != usual]), usual:
            self.fleet.set_home(cell, home)
            self.record("prefixes", texts=self.fleet.new_prefixes(self.rng))
            await self.operate("apply")
            self.expect("home", "a move to the new home", await self.until(partial(self.leads, home), 40), True)

    async def leads(self, number):
        return await self.leader() == number

    async def apply_behind_a_dead_server(self):
        """It takes the edition when it returns, although its own file is older."""
        server, old = self.fleet.servers[self.standbys[0]], self.fleet.folder / "old.toml"
        shutil.copy(self.fleet.folder / "fleet.toml", old)
        server.command[server.command.index("--fleet") + 1] = old.name
        self.record("prefixes", texts=(texts := self.fleet.new_prefixes(self.rng)))
        await self.crash(self.standbys[0], outage=partial(self.operate, "apply", codes=(3,)))
        await self.past_any_excuse()
        answer = await first_answer(self.fleet, self.standbys[0], [HELLO, 1, self.cell, "late", 1, 0])
        self.expect("applied", "the prefixes of a server that was away", answer[2:3], [texts])
