"""Writes `COMMIT.tar.xz` with that commit's own code: `PYTHONPATH=RELEASED/tests RELEASED_PYTHON record.py COMMIT`.

Three real servers live through one history, which takes two minutes. The archive has a folder for each moment of it,
with the data folders, the records, and `replies.json`: each request, the tokens that its phone had seen, its fate, and
for at most how many seconds of service it had been left alone.

- `killed`: all are killed in the middle of three replies. Earlier ones have finished, been left, or expired.
- `stopped`: they have recovered from that, and are stopped by SIGINT.
- `uneven`: a rider was erased while c was dead, so c still has that text, and lacks later replies.
- `forked`: a and b were put back to `stopped`, and recovered without c, which had run on.
- `lines`: c has come back from that, so every folder has several lines.
- `erased-on-a-fork`: they went on from `forked`, and erased a rider whose reply on c has a later second.
- `blanked`: of b130ed3. While c was dead, a and b began again at second 0, with blank disks and an older record.

Each moment of efa200ca has a reply that it spared from an erasure which came late, and one that it did not.
860d88a had no `erase`, and only 6b1ba53 has lines. `formatN.tar.gz` are single moments, made by 6b1ba53's `record.py`.
"""

import asyncio
import itertools
import json
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import msgspec
from real_fleet import real_fleet, until

from draftcell.client import Request
from draftcell.settings import ModelSettings

COMMIT = sys.argv[1]
FIRST, LINES = COMMIT == "860d88a", COMMIT == "6b1ba53"
RETENTION_S = 75
rows, seeds = [], itertools.count()


def ask(phone, fate, length, until_tokens=None, then=lambda: None, count=3):
    """Each of so many phones takes a whole reply, or some of it."""

    async def ride():
        clients, replies = [fleet.client(f"{phone}{n}") for n in range(count)], []
        for n, client in enumerate(clients):
            seed, prefix = next(seeds), {} if FIRST or n == 0 else {"prefix": ("You help riders. " * 40,)}
            request = Request(f"Wann fährt Zug <{fate} {seed}>? 🚆", seed, length, stop=("never",) * (n % 2), **prefix)
            replies.append((request, client.ask(request)))
        asked_at = time.time()
        while min(len(reply.tokens) for _, reply in replies) < (until_tokens or length):
            assert time.time() < asked_at + 30
            await asyncio.sleep(0.005)
        then()
        for n, (request, reply) in enumerate(replies):
            row = {"phone": f"{phone}{n}", "request": msgspec.to_builtins(request), "seen": list(reply.tokens)}
            rows.append(row | {"fate": fate, "at": asked_at})
            await clients[n].__aexit__(None, None, None)

    asyncio.run(ride())


def erase_late(phone, age_s):
    """As efa200ca's command tells the servers of an erasure that the store has had for so long."""
    from draftcell.admin.client import AdminClient
    from draftcell.sessions.erasures import new_id

    async def tell():
        body = json.dumps({"phone": phone, "id": new_id(time.time() - age_s, 1).hex(), "age_s": age_s}).encode()
        async with AdminClient(fleet.settings) as admin:
            for server in fleet.settings.servers:
                async with admin.request("POST", server, "/erase", 30, body):
                    pass

    asyncio.run(tell())


def stop(names="abc", number=signal.SIGKILL):
    for name in names:
        fleet.servers[name].process.send_signal(number)
    for name in names:
        fleet.servers[name].process.wait()


def start(names="abc"):
    for name in names:
        fleet.start(name)
    until(lambda: all(map(fleet.cell, names)))


def served(standbys):
    until(lambda: any(seen.get("serving") and len(seen["standbys"]) == standbys for seen in map(fleet.cell, "abc")))


def keep(moment):
    time.sleep(0.5)  # for the servers' own children to end
    for name in "abc":
        shutil.copytree(folder / name, kept / moment / name)
    shutil.copy(folder / "records.sqlite", kept / moment)
    aged = [{**{key: row[key] for key in row if key != "at"}, "age_s": int(time.time() - row["at"])} for row in rows]
    (kept / moment / "replies.json").write_text(json.dumps(aged))


def live():
    ask("early", "expired", 12)
    time.sleep(RETENTION_S - 10)
    ask("rider", "archived", 12)
    ask("leaver", "left", 400, 20)
    ask("gone", "archived", 12, count=2)
    if COMMIT == "efa200ca":
        ask("late", "erased", 12, count=1)
    time.sleep(18)
    if COMMIT == "efa200ca":
        ask("late", "spared", 12, count=1)
        erase_late("late0", age_s=10)
    ask("rider", "finished", 12)
    ask("rider", "running", 600, 300, then=stop)  # past the first compaction
    keep("killed")
    start()
    served(2)
    ask("rider", "finished", 12)
    stop(number=signal.SIGINT)
    keep("stopped")
    if FIRST:
        return
    start()
    served(2)
    stop("c")
    served(1)
    time.sleep(3)  # until the record has dropped c
    before_erasing = (folder / "records.sqlite").read_bytes()
    for phone in ("gone0", "gone1"):
        print(fleet.run("erase", phone))
    for row in rows:
        row["fate"] = "erased" if row["phone"].startswith("gone") else row["fate"]
    time.sleep(2)
    ask("gone", "finished", 12, count=1)
    stop("ab")
    keep("uneven")
    if COMMIT == "b130ed3":
        del rows[-1]
        for name in "ab":
            shutil.rmtree(folder / name)
        (folder / "records.sqlite").write_bytes(before_erasing)
        for row in rows:  # nothing remembers the erasure now
            row["fate"] = row["fate"].replace("erased", "archived")
        start("ab")
        served(1)
        ask("rider", "finished", 12)
        stop("ab")
        keep("blanked")
    if not LINES:
        return
    start()
    served(2)
    time.sleep(5)
    ask("rider", "finished", 12)
    time.sleep(1)
    stop()
    for name in "ab":
        shutil.rmtree(folder / name)
        shutil.copytree(kept / "stopped" / name, folder / name)
    start("ab")
    assert fleet.run("recover", "--without", "c").returncode == 0
    ask("rider", "finished", 12)
    stop("ab")
    keep("forked")
    start()
    served(2)
    ask("rider", "running", 200, 20, then=stop)
    keep("lines")
    del rows[-3:]
    for name in "abc":
        shutil.rmtree(folder / name)
        shutil.copytree(kept / "forked" / name, folder / name)
    shutil.copy(kept / "forked/records.sqlite", folder)
    start("ab")
    assert fleet.run("recover", "--without", "c").returncode == 0
    print(fleet.run("erase", "rider0"))
    for row in rows:
        row["fate"] = "erased" if row["phone"] == "rider0" else row["fate"]
    time.sleep(2)
    ask("rider", "finished", 12)
    stop("ab")
    keep("erased-on-a-fork")


with tempfile.TemporaryDirectory() as name:
    folder, kept = Path(name), Path(name, "kept")
    with real_fleet(folder, model=ModelSettings(fixed_ms=10), retention_s=RETENTION_S) as fleet:
        live()
    with tarfile.open(Path(__file__).with_name(f"{COMMIT}.tar.xz"), "w:xz") as archive:
        for moment in kept.iterdir():
            archive.add(moment, moment.name)
