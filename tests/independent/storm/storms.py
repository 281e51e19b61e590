"""The faults. Each leaves one sound copy of every token, so nothing may be lost."""

import asyncio
import contextlib
import os
import shutil
import subprocess

import msgspec
import psutil

from ..credentials import DRAFTCELL

MOST_DISK_BYTES = 16 << 20
HARMS = "flip flip cut zero delete kind swap cell cells stranger file overlay old blank"


def harm(rig, rng, name):
    top, backup, kind = rig.folder / name, rng.choice(rig.backups[name]), rng.choice(HARMS.split())
    # Without its lineage a server replays its sessions, which a wavering engine rightly fails.
    files = [path for path in rig.files(name) if "corrupt-" not in str(path) and "lineage" not in path.name]
    cell = f"cell-{rng.choice(rig.cells)}"
    with contextlib.suppress(OSError, ValueError, IndexError):  # a running server's files come and go
        for path in rng.sample(files, rng.choice([1, 3, 6])) if kind in ("flip", "cut", "zero", "delete") else ():
            place = rng.randrange(len(data := path.read_bytes().rstrip(b"\0") + b"\0"))
            if kind == "delete":
                path.unlink()
            elif kind == "cut":
                os.truncate(path, place)
            else:
                with path.open("r+b") as file:
                    file.seek(place)
                    file.write(bytes(4096) if kind == "zero" else bytes([data[place] ^ 1 << rng.randrange(8)]))
        if kind == "kind":
            for path in top.glob(pattern := f"*/{rng.choice(['log', 'index', 'sessions', 'l'])}*"):
                path.unlink()
            kind = f"delete {pattern}"
        elif kind in ("swap", "cells"):
            one, other = rng.sample(files if kind == "swap" else sorted(top.glob("cell-*")), 2)
            spare = one.rename(rig.folder / "spare")
            try:
                other.rename(one)
                spare.rename(other)
            finally:
                shutil.rmtree(spare) if spare.is_dir() else spare.unlink(missing_ok=True)
            kind = f"swap {one.name} {other.name}"
        elif kind in ("cell", "stranger"):
            source = backup if kind == "cell" else rng.choice(rig.backups[rng.choice(rig.names)])
            shutil.rmtree(top / cell)
            shutil.copytree(source / cell, top / cell, dirs_exist_ok=True)
        elif kind == "file":
            for path in rng.sample(sorted(path for path in backup.rglob("*") if path.is_file()), 4):
                shutil.copy2(path, top / path.relative_to(backup))
        elif kind == "overlay":
            subprocess.run(["cp", "-aT", backup, top], capture_output=True)
        elif kind in ("old", "blank"):
            rig.restore(name, backup if kind == "old" else None)
    return f"{name}: {kind}"


async def calm(rig, ledger):
    """Afterwards each cell's three servers hold every token. Returns one of them for each cell."""
    await ledger.rest()
    await asyncio.sleep(1)
    kept = set()
    for cell in (await rig.settle() or {}).values():
        if not kept & set(holders := [cell["primary"], *cell["standbys"]]):
            kept.add(ledger.rng.choice(holders))
    return kept or set(rig.names)


async def all_home(rig, ledger):
    """Whether s0 leads every cell as its home. These riders keep no spare links, so they hold up a return."""
    await ledger.rest()
    for _ in range(20):
        if (leaders := {cell["primary"] for cell in (await rig.settle() or {}).values()}) == {"s0"}:
            break
        await asyncio.sleep(0.5)
    ledger.riding.set()
    await asyncio.sleep(1.5)
    return leaders == {cell["home"] for cell in rig.settings["cells"]} == {"s0"}


async def running(rig, ledger, rng):
    """One server's files are harmed under it. The power may fail just after."""
    ledger.say(harm(rig, rng, rng.choice(rig.names)))
    await asyncio.sleep(rng.choice([0.01, 0.3, 3]))
    if rng.random() < 0.4:
        rig.kill(*rig.names)
    else:
        await asyncio.sleep(6)


async def stopped(rig, ledger, rng):
    """A power cut under load, in which one disk is harmed."""
    rig.kill(*rig.names)
    ledger.say(harm(rig, rng, rng.choice(rig.names)))


async def most(rig, ledger, rng):
    """A power cut that harms all but one copy."""
    kept = await calm(rig, ledger)
    rig.kill(*rig.names)
    ledger.say([harm(rig, rng, name) for name in rig.names * 2 if name not in kept])


async def history(rig, ledger, rng):
    """All but one copy are old or blank, and the store may be old."""
    kept = await calm(rig, ledger)
    rig.kill(*rig.processes)
    for name in sorted(set(rig.processes) - kept):
        backup = rng.choice([rng.choice(rig.backups[name]), None])
        if backup or name != "etcd":
            rig.restore(name, backup)
            ledger.say(f"{name}: {backup and backup.name}")


async def erasure(rig, ledger, rng):
    """A server may be away. Afterwards, only the store or one disk may remember."""
    away, how = rng.choice(rig.names), rng.choice([rig.kill, rig.pause, None])
    if how:
        how(away)
        ledger.say(f"{how.__name__} {away}")
    code, output = await ledger.erase(rng.choice(ledger.riders))
    if code in (0, 3):
        ledger.search([name for name in rig.names if name not in output], f"after exit code {code}")
    if code == 0 and how:
        ledger.fault(f"erase exited with 0 while {away} was away")
    rig.wake()
    rig.start()
    if await rig.settle() and code in (0, 3):
        await asyncio.sleep(3)
        ledger.search(rig.names, "3 s after every server is back")


async def compaction(rig, ledger, rng):
    """The power fails as an erasure begins a new log. Another program has every file open."""
    with contextlib.ExitStack() as stack:
        readers = []
        for path in (path for name in rig.names for path in rig.files(name) if path.parent.parent.name == name):
            with contextlib.suppress(FileNotFoundError):
                readers.append(stack.enter_context(path.open("rb")))
        erasing = asyncio.create_task(ledger.erase(rng.choice(ledger.riders), timeout_s=40))
        logs = set(rig.folder.glob("s?/cell-*/log-*"))
        while set(rig.folder.glob("s?/cell-*/log-*")) == logs and not erasing.done():
            await asyncio.sleep(0.001)
        await asyncio.sleep(rng.choice([0, 0.005, 0.02, 0.05]))
        if cut := rng.random() < 0.8:
            rig.kill(*rig.names)
            rig.start()
        if code := (await erasing)[0]:
            ledger.fault(f"erase exited with {code}")
        ledger.search(rig.names, "after a power cut in the erasure")
        held = b"" if cut else b"".join(reader.read() for reader in readers if "corrupt-" not in reader.name)
        if any(each.gone == "erased" and each.mark.encode() in held for each in ledger.replies):
            ledger.fault("a reader still sees erased text")


async def keys(rig, ledger, rng):
    """The erasures' sums are deleted by hand, perhaps with their keys. The servers should put them back."""
    first, end = rng.choice([("sums", "t"), ("0", "z")])
    span = {"key": f"draftcell/erasures/{first}".encode(), "range_end": f"draftcell/erasures/{end}".encode()}
    async with rig.http.post(f"{rig.store}/v3/kv/deleterange", data=msgspec.json.encode(span)) as answer:
        ledger.say(f"deleted {(await answer.json()).get('deleted', 0)} keys from {first} to {end}")
    await asyncio.sleep(12)


async def full(rig, ledger, rng):
    """Disks fill, perhaps over a power cut and an erasure. Each data folder must be a small file system."""
    for name in (names := rng.sample(rig.names, rng.choice([1, 1, len(rig.names)]))):
        with contextlib.suppress(OSError):
            (rig.folder / name / "filler").write_bytes(bytes(MOST_DISK_BYTES))
    await asyncio.sleep(rng.choice([0, 4]))
    if rng.random() < 0.5 and (await ledger.erase(rng.choice(ledger.riders)))[0] == 0:
        ledger.search(rig.names, "on a full disk")
    if rng.random() < 0.6:
        rig.kill(*rig.names)
        ledger.say(f"a power cut with {names} full")
        rig.start()
    await asyncio.sleep(6)
    for name in names:
        (rig.folder / name / "filler").unlink()


async def forgotten(rig, ledger, rng):
    """Everything but the store or one disk is put back to just before an erasure."""
    await calm(rig, ledger)
    for name in rig.processes:
        rig.back_up(name)
    await ledger.erase(rng.choice(ledger.riders))
    if rng.random() < 0.6:
        await keys(rig, ledger, rng)
    rig.kill(*rig.processes)
    ledger.say(f"only {(kept := rng.choice(['etcd', rng.choice(rig.names)]))} remembers")
    for name in set(rig.processes) - {kept}:
        rig.restore(name, rig.backups[name][-1])
    rig.start()
    ledger.riding.set()
    if await rig.settle():
        await asyncio.sleep(3)
        ledger.search(rig.names, "3 s after the restore")


async def removal(rig, ledger, rng):
    """A cell is out of the fleet file for less than the retention, perhaps over a power cut."""
    await ledger.rest()
    cell = rig.settings["cells"].pop()
    rig.write()
    await rig.command("reload")
    if rng.random() < 0.5:
        rig.kill(*rig.names)
        rig.start()
        await rig.settle()
    rig.settings["cells"].append(cell | {"home": rng.choice(rig.names)})
    rig.write()
    await rig.command("reload")


async def doubt(rig, ledger, rng):
    """A power cut under load, which one server sleeps through. If it led every cell, it may have the only copy."""
    home, dead = await all_home(rig, ledger), rng.choice([*rig.names, *["s0"] * 6])
    (how := rng.choice([rig.kill, rig.kill, rig.pause]))(dead)
    rig.kill(*set(rig.processes) - {dead})
    ledger.say(f"{how.__name__} {dead}")
    if last_copy := home and dead == "s0":
        for each in ledger.replies:  # no disk that is up need have seen them go
            each.gone = each.gone and "unsure"
        ledger.exposed = set(ledger.erased)
        for name in sorted(set(rig.processes) - {dead}):
            backups = rig.backups[name]
            if rng.random() < 0.85:
                rig.restore(name, old := rng.choice([backups[-1], rng.choice(backups), *[None] * (name != "etcd")]))
                ledger.say(f"{name}: {old and old.name}")
    others = [name for name in rig.names if name != dead]
    steps = ["power cut", "restart", "pause", "erase", "wait", "drain", "wait" if last_copy else "give up"]
    for step in ["start", *rng.sample(steps, rng.randrange(3))]:
        ledger.say(f"without {dead}: {step}")
        if step in ("power cut", "restart"):
            rig.kill(*(others if step == "power cut" else [rng.choice(others)]))
        elif step == "pause":
            rig.pause(rng.choice(others))
        elif step == "drain":
            await rig.command("drain", drained := rng.choice(others), "--timeout-s=5")
            await rig.command("drain", drained, "--undo")
        elif step == "give up":
            ledger.say(await rig.command("recover", f"--without={dead}"))
        elif step == "erase":
            await ledger.erase(rng.choice(ledger.riders))
        await asyncio.sleep({"pause": 3, "wait": min(rig.settings["retention_s"] + 8, 28)}.get(step, 0))
        rig.wake()
        rig.start("etcd", *others)
        if not (led := await rig.settle()):
            ledger.fault(f"not served without {dead}: {(await rig.command('status'))[1]}")
            break
        await asyncio.sleep(4)
        await ledger.read_back(led)
    if rng.random() < 0.4:
        rig.start()
        await asyncio.sleep(rng.uniform(1, 4))
        ledger.say("a power cut as it returns, and another is late")
        rig.kill(*rig.names)
        rig.start(*set(rig.names) - {rng.choice(others)})
        await asyncio.sleep(9)


async def rival(rig, ledger, rng):
    """All but s0 go back, give it up, and serve on. It returns with the history that they forgot."""
    await all_home(rig, ledger)
    await ledger.rest()
    (how := rng.choice([rig.kill, rig.pause, rig.pause]))("s0")
    rig.kill(*(others := sorted(set(rig.processes) - {"s0"})))
    for name in others:
        rig.restore(name, rng.choice([rng.choice(rig.backups[name]), *[None] * (name != "etcd")]))
    earlier, ledger.exposed = [each for each in ledger.replies if each.session], set(ledger.erased)
    for each in ledger.replies:
        each.gone = "unsure"
    rig.start(*others)
    await rig.settle()
    ledger.say(f"{how.__name__} s0: {await rig.command('recover', '--without=s0')}")
    ledger.riding.set()
    await asyncio.sleep(served_s := rng.choice([3, rig.settings["retention_s"] + 6]))
    if cut := rng.random() < 0.4:
        rig.kill(*rig.names[1:])
    rig.wake()
    rig.start()
    ledger.say(f"s0 returns after {served_s} s" + ", in a power cut" * cut)
    await asyncio.sleep(8)
    for each in earlier if served_s > 3 and not cut else ():
        each.gone = "expired"


async def upgrade(rig, ledger, rng):
    """From `--program`, after an erasure and a recovery that one disk may have missed. The first starts are killed."""
    await calm(rig, ledger)
    rig.kill(*rig.names)
    rig.start()
    await rig.settle()
    await ledger.erase(rng.choice(ledger.riders))
    ledger.riding.set()
    await asyncio.sleep(4)
    rig.kill(*(dead := rng.sample(rig.names, rng.randrange(2))))
    await asyncio.sleep(3)
    rig.program = DRAFTCELL
    for name in rig.names:
        rig.processes[name].command[0] = str(DRAFTCELL)
    command = asyncio.create_task(rig.command("upgrade", "--timeout-s=60", *(f"--without={name}" for name in dead)))
    rig.kill(*rig.names)
    rig.restore(old := rng.choice(dead or rig.names), rig.backups[old][-1])
    for wait_s in rng.uniform(0.5, 3), rng.uniform(0.5, 3), 0:
        rig.kill(*rig.names)
        rig.start(*set(rig.names) - set(dead))
        await asyncio.sleep(wait_s)
    code, output = await command
    (ledger.fault if code else ledger.say)(f"upgrade without {dead}, and {old} old: {code} {output[-200:]}")


async def processes(rig, ledger, rng):
    """Single processes are killed or paused, perhaps during an erasure: workers, writers, or the verifier's owner."""
    erasing = [asyncio.create_task(ledger.erase(rng.choice(ledger.riders), 40)) for _ in range(rng.random() < 0.3)]
    for _ in range(rng.choice([1, 2, 4])):
        name, kind = rng.choice([*rig.names, "s0"]), rng.choice([".worker"] * 4 + ["writer_process", " serve "])
        with contextlib.suppress(psutil.Error, IndexError):
            owner = rig.processes[name].family()[0]
            family = [owner, *owner.children(recursive=True)]
            victim = rng.choice([each for each in family if kind in " ".join(each.cmdline())])
            pause_s = rng.choice([0, 0, 0, 0.7, 3, 7])
            ledger.say(f"{name}: {kind.strip('. ')} {victim.pid} {f'paused for {pause_s} s' if pause_s else 'killed'}")
            if pause_s:
                victim.suspend()
                await asyncio.sleep(pause_s)
                victim.resume()
            elif victim == owner:
                rig.kill(name)
                rig.start(name)
            else:
                victim.kill()
        await asyncio.sleep(rng.choice([0, 0.3, 1.5]))
    for code, _ in await asyncio.gather(*erasing):
        if code:
            ledger.fault(f"erase exited with {code}")
        ledger.search(rig.names, "after processes failed in the erasure")


async def stray(rig, ledger, rng):
    """Files of a backup are added to a running server's, just before an erasure."""
    await ledger.erase("nobody")  # so that each cell has begun another log
    erasing = asyncio.create_task(ledger.erase(rng.choice(ledger.riders), 20))
    for name in rig.names:
        subprocess.run(["cp", "-anT", rig.backups[name][-1], rig.folder / name], capture_output=True)
    if (await erasing)[0] == 0:
        ledger.search(rig.names, "after exit code 0")


async def early(rig, ledger, rng):
    """The primary loses every other copy. As soon as it lists a new standby it dies, and forgets what it did since."""
    while len(ledger.replies) < 400:  # so that the archive takes a while to copy
        batch = [ledger.new(f"passer {len(ledger.replies)}") for _ in range(5)]
        for each in batch:
            each.request[0], each.request[2] = each.mark.ljust(120_000), 2
        await asyncio.gather(*(ledger.talk(each, 2) for each in batch))
    if not await all_home(rig, ledger):
        return
    rig.kill(*(others := rig.names[1:]))
    for name in others:
        rig.restore(name, rng.choice([None, rig.backups[name][0]]))
    await asyncio.sleep(2.5)
    rig.processes["s0"].copy_data(before := rig.folder / "before")
    rig.start(*rng.sample(others, rng.choice([1, len(others)])))
    tokens = ledger.counts["tokens"]
    async with asyncio.timeout(60):
        while ledger.counts["tokens"] < tokens + 10:
            await asyncio.sleep(0.01)
    rig.kill("s0")
    sizes = [sum(path.stat().st_size for path in rig.folder.glob(f"{name}/*/sessions-*")) >> 20 for name in rig.names]
    ledger.say(f"the archives have {sizes} MiB")
    rig.start(*others)
    await asyncio.sleep(8)
    rig.restore("s0", before)


async def standin(rig, ledger, rng):
    """A standby stalls, perhaps with the store. Then the power fails, and only its disk and the reserve's are left."""
    if not await all_home(rig, ledger) or not (led := await rig.settle()) or len(rig.names) != 4:
        return
    await asyncio.sleep(5)  # until the reserve gets its writes in groups
    late, other = rng.sample(led[0]["standbys"], 2)
    for name in (late, *["etcd"] * rng.randrange(2)):
        rig.pause(name)
    await asyncio.sleep(rng.choice([0.3, 0.35, 0.4, 0.5, 1]))
    rig.kill(*rig.names)
    for name in ("s0", other):
        rig.restore(name, None)


async def retire(rig, ledger, rng):
    """Others and the store fail around a `drain --erase`. One more disk is then lost."""
    leaving, *others = rng.sample(rig.names, len(rig.names))
    if rng.random() < 0.7:
        await rig.command("drain", leaving, "--timeout-s=20")
    erasing = asyncio.create_task(rig.command("drain", leaving, "--erase", "--timeout-s=8"))
    await asyncio.sleep(rng.uniform(0, 1.5))
    for name in rng.sample([*others, "etcd"], rng.choice([1, 2, 3])):
        rng.choice([rig.kill, rig.kill, rig.pause])(name)
        await asyncio.sleep(rng.choice([0, 0.1, 0.4, 1.5]))
    ledger.counts[f"drain --erase exits with {(await erasing)[0]}"] += 1
    rig.kill(*rig.names)
    rig.restore(rng.choice(others), None)


async def quiet(rig, ledger, rng):
    await asyncio.sleep(8)


DISKS, ERASURES = (running, stopped, most, full), (erasure, compaction, forgotten, stray)
OTHERS = history, rival, removal, doubt, early, upgrade, processes, standin, retire, quiet
STORMS = {each.__name__: each for each in (*DISKS, *ERASURES, *OTHERS)}
