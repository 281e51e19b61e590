"""Writes `formatN.tar.gz` with a release's code: `PYTHONPATH=RELEASED/src:RELEASED/tests python record.py N`.

Format 1 is from 860d88a, and format 2 from 7c6e92c.

Three real servers answer some phones, and are all killed in the middle of three replies. The archive holds their data
folders and records as the kill left them, and `replies.json`: each request, with the tokens that its phone had seen.
"""

import asyncio
import json
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec
from real_fleet import real_fleet

from draftcell.client import Request
from draftcell.settings import ModelSettings

FORMAT = int(sys.argv[1])
ARCHIVE = Path(__file__).with_name(f"format{FORMAT}.tar.gz")
FINISHED = [Request(f"Wann fährt Zug {n}? 🚆", n, 12, stop=("never",) * (n % 2)) for n in range(6)]
if FORMAT > 1:  # whose segments hold a shared prefix once
    FINISHED += [Request(f"And train {n}?", n, 12, prefix=("You help riders. " * 40,)) for n in range(6)]
UNFINISHED = [Request(f"A long answer, number {n}", 100 + n, 600) for n in range(3)]


async def ride(fleet):
    replies = []
    clients = [fleet.client(f"rider{n}") for n in range(3)]
    for n, request in enumerate(FINISHED):
        replies.append((n % 3, request, clients[n % 3].ask(request)))
        async for _ in replies[-1][2]:
            pass
    replies += [(n, request, clients[n].ask(request)) for n, request in enumerate(UNFINISHED)]
    while min(len(reply.tokens) for _, _, reply in replies[-3:]) < 300:  # past the first compaction
        await asyncio.sleep(0.01)
    for name in fleet.servers:
        fleet.kill(name)
    return [{"phone": f"rider{n}", "request": msgspec.to_builtins(r), "seen": reply.tokens} for n, r, reply in replies]


with tempfile.TemporaryDirectory() as name:
    folder = Path(name)
    with real_fleet(folder, model=ModelSettings(fixed_ms=10)) as fleet:
        (folder / "replies.json").write_text(json.dumps(asyncio.run(ride(fleet))))
    with tarfile.open(ARCHIVE, "w:gz") as archive:
        for part in ("a", "b", "c", "records.sqlite", "replies.json"):
            archive.add(folder / part, part)
