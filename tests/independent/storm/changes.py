"""Edits under faults. The wavering engine keeps its fingerprint, so only its replies show a change of model."""

import asyncio
import contextlib
from math import inf

from .storms import calm


async def _disturb(rig, ledger, rng):
    step = rng.choice(["crash", "crash", "power cut", "pause", "old disk", "store", "notice"])
    ledger.say(f"{step} {(name := rng.choice(rig.names))}")
    if step == "pause":
        rig.pause(name)
        await asyncio.sleep(rng.choice([0.5, 3]))
        rig.wake()
    elif step == "notice":
        await ledger.publish(rng.choice(rig.cells))
    elif step in ("old disk", "store"):
        await calm(rig, ledger)
        rig.kill(name := name if step == "old disk" else "etcd")
        rig.restore(name, rng.choice(rig.backups[name]))
        ledger.riding.set()
    else:
        rig.kill(*(rig.names if step == "power cut" else [name]))


async def switch(rig, ledger, rng):
    """The model or the pilot changes, perhaps while a server is dead. The command may be cut short, and then undone."""
    rig.model_seeds.add(seed := rng.randrange(1, 4))
    rig.settings.pop("pilot", None)
    if rng.random() < 0.4 and seed != rig.settings["model"].get("seed", 1):
        rig.settings["pilot"] = {"stations": [rng.choice(rig.settings["cells"])["home"]]}
        rig.settings["pilot"]["model"] = rig.settings["model"] | {"seed": seed}
    else:
        rig.settings["model"]["seed"] = seed
    rig.kill(*(dead := rng.sample(rig.names, rng.random() < 0.3)))
    ledger.say(f"to {seed}, pilot {rig.settings.get('pilot', {}).get('stations')}, without {dead}")
    command = asyncio.create_task(rig.apply("switch-model", "--timeout-s=20"))
    for _ in range(rng.randrange(1, 4)):
        await asyncio.sleep(rng.uniform(2, 8))
        await _disturb(rig, ledger, rng)
        rig.kill(*(name for name, each in rig.processes.items() if not each.running))
        rig.start("etcd", *set(rig.names) - set(dead))
    with contextlib.suppress(TimeoutError):
        code, output = await asyncio.wait_for(command, rng.choice([1, 15]))
        ledger.say(f"switch-model: {code} {output[-300:]!r}")


async def retention(rig, ledger, rng):
    """It changes while a server is dead or paused."""
    await ledger.publish(rng.choice(rig.cells))
    await ledger.rest()
    rng.choice([rig.kill, rig.pause])(rng.choice(rig.names))
    before_s, rig.settings["retention_s"] = rig.settings["retention_s"], rng.choice([15, 40, 900])
    code, output = await rig.apply("apply", "--deleting=retention_s")
    (ledger.say if code in (0, 1, 3) else ledger.fault)(f"apply: {code} {output!r}")
    for each in ledger.replies:
        if not ledger.due(each, ahead_s=max(rig.settings["retention_s"] - before_s, 0)):
            each.served_at = -inf
    ledger.riding.set()
    rig.wake()
    rig.start()
    await _disturb(rig, ledger, rng)


CHANGES = switch, retention
