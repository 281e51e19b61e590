"""How long `draftcell check` takes on the histories of the whole network: `python benchmarks/check.py`

It makes up an honest minute of `fleet`, as 40 servers, 40 shapers and 160 phone processes would have written it.
"""

import resource
import subprocess
import sys
import time
from contextlib import closing
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory

from draftcell.history import History
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.lab.scenario.spec import load_scenario
from draftcell.protocol.phone import Request

SCENARIO = load_scenario("fleet")
START, BATCH_S, PHONES, PARTS, ACK_TOKENS, REPLY_TOKENS = 1.8e9, 0.03, 800, 4, 3, 180


def acks(phone, cell, history, stored):
    """Is sent the time of each of the phone's turns."""
    t = yield
    for asked in count():
        request, keys = Request("x" * 160, phone << 32 | asked, REPLY_TOKENS), {"phone": phone}
        keys["session"], tokens = f"{request.seed:024x}", target_reply(SCENARIO.seed, request)
        history.add(t, "ask", cell=cell, prompt=request.prompt, seed=request.seed, max_tokens=REPLY_TOKENS, **keys)
        history.add(t, "admit", **keys)
        for position in range(0, len(tokens), ACK_TOKENS):
            history.add(t, "ack", position=position, tokens=tokens[position : position + ACK_TOKENS], **keys)
            stored[keys["session"]] = tokens[: position + ACK_TOKENS]
            t = yield


def write_cell(folder, cell):
    server, shaper, *parts = (History(folder / f"{cell}-{number}.jsonl") for number in range(2 + PARTS))
    stored, names = {}, range(cell * PHONES, (cell + 1) * PHONES)
    phones = [acks(phone, cell, parts[phone % PARTS], stored) for phone in names]
    for phone in phones:
        next(phone)
    shaper.add(START, "shares", cell=cell, epoch=1, set=dict.fromkeys(map(str, names), 0.00125))
    for batch in range(int(SCENARIO.duration_s / BATCH_S)):
        t, turns = START + batch * BATCH_S, [turn % PHONES for turn in range(batch * 64, batch * 64 + 64)]
        server.add(t, "batch", server=cell, end=t + BATCH_S, sequences=64, drafted=256)
        if batch % 4 == 0:
            shaper.add(t, "shares", cell=cell, epoch=1, set={str(names[turn]): 0.00125 for turn in turns})
        for turn in turns:
            phones[turn].send(t + BATCH_S + 0.005 + turn * 1e-5)
    with closing(server), closing(shaper):
        for session, tokens in stored.items():
            server.add(START + SCENARIO.duration_s + 1, "stored", session=session, tokens=tokens)
    for part in parts:
        part.close()


with TemporaryDirectory() as name:
    for cell in SCENARIO.cells:
        write_cell(Path(name), cell)
    events = sum(path.read_bytes().count(b"\n") for path in Path(name).iterdir())
    began = time.monotonic()
    checked = subprocess.run([*DRAFTCELL, "check", "fleet", name, f"--start={START}"], check=False)
    memory_mb = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1000
    print(f"\n{events:,} events in {time.monotonic() - began:.0f} s and {memory_mb:.0f} MB")
    sys.exit(checked.returncode)
