"""Servers, disks and cells that return from another time. The engine wavers, so no text can be made again."""

import asyncio
import secrets
import shutil
import signal
from dataclasses import dataclass
from functools import partial

from ..calls import call
from ..record import RESUME, doubt_of
from ..target import WAVERS, text_hash
from .case import holders

RETENTION_S = 20
WAVERING = {"wavers": True, "cache_tokens": 400_000, "etcd": True}


@dataclass
class Shown:
    name: str
    cell: int
    session: bytes
    tokens: list


async def ask(fleet, name=None, cell=0, count=60):
    name = name or secrets.token_hex(8)
    for _ in range(60):
        async with call(fleet, name, cell, within_s=40) as link:
            if (answer := await link.ask([name + WAVERS, 1, 200], most=count)).end == "enough":
                return Shown(name, cell, answer.session, answer.tokens)
        await asyncio.sleep(0.5)
    raise TimeoutError(answer.end)


async def resume(fleet, shown, position=0):
    """Gives "whole" if the first ack has all that was shown."""
    for _ in range(20):
        async with call(fleet, shown.name, shown.cell, within_s=40) as link:
            vouch = doubt_of(link.status) * bool(position)
            fields = shown.session, position, 0, None, text_hash(shown.tokens[:position]), vouch
            answer = await link.request(RESUME, *fields, most=0)
        if answer.end in ("enough", "finished"):
            return "whole" if answer.tokens[: len(shown.tokens) - position] == shown.tokens[position:] else "changed"
        if "_" in answer.end:
            break
        await asyncio.sleep(0.5)
    return answer.end


def back_up(*processes):
    for process in processes:
        process.copy_data(process.data.with_suffix(".old"))


def restore(*processes, blank=()):
    for process in processes:
        process.kill()
    for process in processes:
        shutil.rmtree(process.data)
        if process not in blank:
            shutil.copytree(process.data.with_suffix(".old"), process.data)
        process.start()


async def every_disk_lost(case):
    async with case.fleet(**WAVERING) as fleet:
        early = await ask(fleet, count=5)
        back_up(*fleet.servers)
        early, late = await ask(fleet, early.name, count=80), await ask(fleet)
        restore(*fleet.servers)
        case.expect("a reply that went back", await resume(fleet, early, len(early.tokens)), "position_not_saved")
        case.expect("a later one", await resume(fleet, late, len(late.tokens)), "unknown_session")
        last = await ask(fleet)
        restore(*fleet.servers, blank=fleet.servers)
        case.expect("one on no disk", await resume(fleet, last, len(last.tokens)), "unknown_session")


async def two_histories(case, how, blank, away_s):
    """The first primary is away, while the store and the other disks go back and serve without it."""
    async with case.fleet(retention_s=RETENTION_S, **WAVERING) as fleet:
        first, *others = fleet.servers
        back_up(*fleet.etcd, *others)
        for _ in range(2):  # so that the forgotten history has the higher epoch
            await fleet.command("drain", "s0")
            await fleet.command("drain", "s0", "--undo")
            await case.soon("whether it is home", partial(is_home, fleet), True, within_s=40)
        old, twin = await ask(fleet), await ask(fleet, count=120)
        first.signal(signal.SIGSTOP) if how == "paused" else first.kill()
        restore(*fleet.etcd, *others, blank=others * blank)
        await ask(fleet)
        await asyncio.sleep(away_s)
        fresh, expired = await ask(fleet), away_s > RETENTION_S
        twin = await ask(fleet, twin.name) if expired else twin
        if how == "power cut":
            fleet.cut_power()
        for server in fleet.servers:
            server.signal(signal.SIGCONT) if server.running else server.start()
        for when in "its return", "a power cut", "a second one":
            await asyncio.sleep(6)
            title = f"{how}, blank {blank}, away {away_s} s, after {when}"
            case.expect(f"{title}: a fresh reply", await resume(fleet, fresh), "whole")
            if expired:
                case.expect("one that both histories gave", await resume(fleet, twin), "whole")
            if not expired:
                case.expect("one that only the first has", await resume(fleet, old), "whole")
            elif how != "power cut":  # then it may stay for one more retention
                case.expect("an expired one", await resume(fleet, old), "unknown_session")
            if when != "a second one":
                fleet.cut_power()
                for server in fleet.servers:
                    server.start()

        async def disks():
            return holders(fleet, old.name)

        if expired:
            await case.soon("the disks with the expired one", disks, [], within_s=RETENTION_S + 60)


async def is_home(fleet):
    members = (await fleet.members()).get(0, [])
    return members[:1] == [0] and len(members) == 3


async def paused_primary(case):
    await two_histories(case, "paused", blank=False, away_s=25)
    await two_histories(case, "paused", blank=True, away_s=25)


async def forgotten_disk(case):
    await two_histories(case, "killed", blank=False, away_s=25)
    await two_histories(case, "killed", blank=True, away_s=25)
    await two_histories(case, "killed", blank=False, away_s=0)
    await two_histories(case, "power cut", blank=False, away_s=25)


async def removed_cell(case):
    """Its primary sleeps through the removal, which the others see last for longer than the retention."""
    for how in signal.SIGSTOP, signal.SIGKILL:
        async with case.fleet(cells=2, retention_s=RETENTION_S, **WAVERING) as fleet:
            cells = [{"id": cell, "home": f"s{cell}", "capacity_mbit_s": 200.0} for cell in range(2)]
            case.expect("apply", (await fleet.command("apply"))[0], 0)
            old = await ask(fleet, cell=1)
            fleet.change(cells=cells[:1])
            case.expect("an apply that deletes unasked", (await fleet.command("apply"))[0], 1, 2)
            fleet.servers[1].signal(how)
            case.expect("one that names the cell", (await fleet.command("apply", "--deleting=1"))[0], 3)
            await asyncio.sleep(RETENTION_S + 10)
            fleet.change(cells=cells)
            case.expect("putting it back", (await fleet.command("apply"))[0], 3)
            fresh = await ask(fleet, cell=1)
            fleet.servers[1].signal(signal.SIGCONT) if how == signal.SIGSTOP else fleet.servers[1].restart()
            await asyncio.sleep(8)
            case.expect(f"after {how.name}, a fresh reply", await resume(fleet, fresh), "whole")
            case.expect("the removed one", await resume(fleet, old), "unknown_session")


async def emptying(case):
    """`drain --erase` while others are away or blank. If it empties its server, two other disks must have the text."""
    async with case.fleet(4, **WAVERING) as fleet:
        s0, s1, s2, s3 = fleet.servers
        for victim, paused, blank in (s1, [s2], []), (s0, [], [s2, s3]), (s1, fleet.etcd, []), (s1, [s2, s3], []):
            await case.soon("whether it is home", partial(is_home, fleet), True, within_s=40)
            shown = await ask(fleet)
            restore(*blank, blank=blank)
            for process in paused:
                process.signal(signal.SIGSTOP)
            code, _ = await fleet.command("drain", victim.name, "--erase", "--timeout-s=8")
            left = holders(fleet, shown.name)
            case.expect(
                f"exit code {code}, with {left}", (len(left) >= 2, not code and victim.name in left), (True, False)
            )
            for process in paused:
                process.signal(signal.SIGCONT)
            victim.restart()
            case.expect("the reply", await resume(fleet, shown), "whole")


CASES = emptying, every_disk_lost, paused_primary, forgotten_disk, removed_cell
