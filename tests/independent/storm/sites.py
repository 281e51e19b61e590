"""Faults of a station with a disk on site. They need `--site`, and leave one sound copy of every token."""

import asyncio

import msgspec

from .storms import calm

WAITS_S = 0, 0, 0.05, 0.15, 0.4, 1, 2, 4


def _put_back(rig, ledger, name):
    backups = rig.backups[name]
    rig.restore(name, old := ledger.rng.choice([backups[-1], ledger.rng.choice(backups), *[None] * (name != "etcd")]))
    ledger.say(f"{name}: {old and old.name}")


def _doubt_erasures(ledger):
    """A site that is cut off may have no disk that has seen them."""
    for each in ledger.replies:
        each.gone = each.gone and "unsure"
    ledger.exposed = set(ledger.erased)


async def _steps(rig, ledger, rng, count, harmed, healing=True):
    """Only `harmed` loses its disk, however often."""
    for _ in range(count):
        step = rng.choice(["cut", "cut", "kill", "restart", "restart", "start", "pause", "wake", "harm", "notice"])
        step = "heal" if healing and rng.random() < 0.15 else step
        names = rng.choice([rig.site[:1], rig.site[1:], rig.site, [rng.choice(list(rig.processes))]])
        ledger.say(f"{step} {' '.join(names) * (step in ('kill', 'restart', 'pause'))}")
        if step == "cut":
            rig.cut()
        elif step == "heal":
            rig.wires.heal(rng.random() < 0.5)
        elif step in ("kill", "restart"):
            rig.kill(*names)
        elif step == "pause":
            for name in rig.up.intersection(names):
                rig.pause(name)
        elif step == "wake":
            rig.wake()
        elif step == "harm" and harmed:
            rig.kill(*(names := [harmed, *["etcd"] * (rng.random() < 0.3)]))
            for name in names:
                _put_back(rig, ledger, name)
            rig.start(*names)
        elif step == "notice" and not rig.paused and len(rig.up) == len(rig.processes):
            await ledger.publish(0)
        if step in ("start", "restart"):
            rig.start(*names * (step == "restart"))
        await asyncio.sleep(rng.choice(WAITS_S) + 3 * (step in ("start", "restart", "harm") and rng.random() < 0.7))


async def backhaul(rig, ledger, rng):
    """Cuts, restarts and pauses in any order, in which one machine's disk and the store may go back."""
    if rng.random() < 0.4:  # so that a takeover races the cut
        rng.choice([rig.kill, rig.pause])(rng.choice(rig.site))
        await asyncio.sleep(rng.choice([0, 0.02, 0.1, 0.5, 3]))
    rig.cut()
    await asyncio.sleep(rng.choice(WAITS_S))
    await _steps(rig, ledger, rng, rng.randrange(2, 8), rng.choice([*rig.site * 2, rng.choice(rig.names)]))
    rig.wires.heal(rng.random() < 0.5)


async def oldsite(rig, ledger, rng):
    """Both of the site's disks go back while it is cut off, perhaps from another server's term."""
    if rng.random() < 0.5:
        rig.kill(rig.site[0])
        await asyncio.sleep(4)
    await calm(rig, ledger)
    rig.cut()
    rig.kill(*rig.site)
    _doubt_erasures(ledger)
    rig.restore(rig.site[0], rng.choice(rig.backups[rig.site[0]]))
    _put_back(rig, ledger, rig.site[1])
    rig.start()
    ledger.riding.set()
    await asyncio.sleep(7)
    await _steps(rig, ledger, rng, rng.randrange(4), None)
    rig.wires.heal(rng.random() < 0.5)


async def burnt(rig, ledger, rng):
    """Both machines die under load, are declared off, and come back empty. They may be cut off by then."""
    await calm(rig, ledger)
    rig.kill(*rig.site)
    ledger.riding.set()
    code, output = await rig.command("recover", "--without", *rig.site)
    (ledger.fault if code else ledger.say)(f"recover: {code} {output[-150:]}")
    await asyncio.sleep(2)
    for name in rig.site:
        rig.restore(name, None)
    rig.start()
    await asyncio.sleep(rng.choice([0, 2, 3, 5]))
    await _steps(rig, ledger, rng, rng.randrange(4), None)
    rig.wires.heal(rng.random() < 0.5)


async def unheard(rig, ledger, rng):
    """An erasure reaches only one side of the cut. Once that heals, no file may have the text."""
    rig.cut()
    side = rng.choice([rig.site, set(rig.names) - set(rig.site)])
    servers = [each for each in rig.settings["servers"] if each["name"] in side]
    reached = {"records": rig.settings["records"], "servers": [each | {"disk_only": False} for each in servers]}
    reached["cells"] = [{"id": 0, "home": servers[0]["name"]}]
    (rig.folder / "side.toml").write_bytes(msgspec.toml.encode(reached))
    ledger.exposed.add(owner := rng.choice(ledger.riders))
    await ledger.erase(owner, fleet="side.toml")
    marks = [each.mark for each in ledger.replies if each.owner == owner and each.gone == "erased"]
    _doubt_erasures(ledger)
    await _steps(rig, ledger, rng, rng.randrange(4), None, healing=False)
    rig.wires.heal(rng.random() < 0.5)
    rig.wake()
    rig.start()
    await rig.settle()
    await asyncio.sleep(6)
    _doubt_erasures(ledger)
    ledger.counts["marks sought"] += len(marks)
    if found := rig.search(rig.names, marks):
        ledger.fault(f"erased text is in files after the cut: {found}")


async def naming(rig, ledger, rng):
    """`apply` takes the disk from its cells or gives it back, among the faults of `backhaul`."""
    named = "site_disk" not in rig.settings["cells"][0]
    rig.name_site(named)
    applying = asyncio.create_task(rig.apply())
    await asyncio.sleep(rng.choice([0, 1, 2, 4]))
    await backhaul(rig, ledger, rng)
    ledger.say(f"apply, with the disk {named}: {(await applying)[0]}")
    rig.wake()
    rig.start()
    await rig.settle()
    ledger.say(await rig.apply())


SITES = backhaul, oldsite, burnt, unheard, naming
