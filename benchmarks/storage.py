"""What saving costs a standby: `python benchmarks/storage.py`

800 running sessions gain two tokens at a turn, 64 sessions a write and 33 writes to a second of the cell's clock.
Each write follows the last at once. The first retention time fills the folder, and the next 300 s are measured.
"""

import asyncio
import random
import statistics
import sys
import time
from contextlib import closing
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
import uvloop

from draftcell.disk.folder import DataFolder
from draftcell.net.clock import RealClock
from draftcell.ports import Stored
from draftcell.protocol.peer import Head, Member, Piece, Record
from draftcell.protocol.phone import Finish, Request
from draftcell.replication.session_log import SessionLog
from draftcell.sessions.running_hash import hash_of

RUNNING, BATCH, WRITES_A_SECOND, TOKENS_A_TURN = 800, 64, 33, 2
RETENTION_S, MEASURED_S = 900, 300
CASES = {"rush hour": (165, (16, 360)), "short replies": (165, (4, 16)), "long prompts": (4000, (16, 360))}


def writes(prompt_bytes, reply_tokens):
    """Each second's writes, as a primary sends them: a new session's request comes again with its first tokens."""
    rng, running = random.Random(1), [None] * RUNNING

    def turn(slot, second):
        if running[slot] is None:
            head = Head(str(slot), Request(rng.randbytes(prompt_bytes // 2).hex(), rng.getrandbits(60), 1000))
            running[slot] = [rng.randbytes(12), head, 0, rng.randint(*reply_tokens), 0]
            yield Piece(running[slot][0], second, 0, b"", Finish.NOT_YET, head)
        name, head, start, length, before = running[slot]
        running[slot][2] += TOKENS_A_TURN
        finish = Finish.LENGTH if start + TOKENS_A_TURN >= length else Finish.NOT_YET
        running[slot][4] = hash_of(tokens := rng.randbytes(4 * TOKENS_A_TURN), before)
        yield Piece(name, second, start, tokens, finish, None if start else head, before)
        if finish:
            running[slot] = None

    for second in count():
        batches = (rng.sample(range(RUNNING), BATCH) for _ in range(WRITES_A_SECOND))
        yield second, [[piece for slot in batch for piece in turn(slot, second)] for batch in batches]


async def measure(path, prompt_bytes, reply_tokens):
    with closing(DataFolder(path, RETENTION_S, sys.exit)) as folder:
        copy, synced = SessionLog(0, folder, RealClock(), Stored([]), RETENTION_S), asyncio.Event()
        copy.record, copy.on_synced = Record(1, 1, Member("a", 1), ()), synced.set
        table, waits_ms, loop_s, all_s, written = copy.table, [], 0.0, 0.0, 0
        processes = [psutil.Process(), *psutil.Process().children()]

        def cpu_s():
            return time.process_time() + sum(sum(each.cpu_times()[:2]) for each in processes[1:])

        def written_bytes():
            return sum(each.io_counters().write_chars for each in processes)

        for second, batches in writes(prompt_bytes, reply_tokens):
            if second == RETENTION_S:
                waits_ms, loop_s, all_s, written = [], 0.0, 0.0, written_bytes()
            if second == RETENTION_S + MEASURED_S:
                break
            loop_s, all_s = loop_s - time.thread_time(), all_s - cpu_s()
            table.meet({0: (second, (second - RETENTION_S) // 60 * 60)})
            for pieces in batches:
                began = time.monotonic()
                write = copy.save([piece for piece in pieces if table.merge(piece)])
                while copy.synced < write:
                    synced.clear()
                    await synced.wait()
                waits_ms.append((time.monotonic() - began) * 1000)
            loop_s, all_s = loop_s + time.thread_time(), all_s + cpu_s()
        us_a_token = 1e6 / (len(waits_ms) * BATCH * TOKENS_A_TURN)
        written_kb = (written_bytes() - written) / len(waits_ms) / 1000
        cuts = statistics.quantiles(waits_ms, n=1000)
        return loop_s * us_a_token, all_s * us_a_token, cuts[499], cuts[998], max(waits_ms), written_kb


if __name__ == "__main__":
    heads = "loop us/token", "all us/token", "median ms", "p99.9 ms", "worst ms", "kB a write"
    print(f"{'':14}" + "".join(f"{head:>14}" for head in heads))
    for name, case in CASES.items():
        with TemporaryDirectory(dir=".") as scratch:
            print(f"{name:14}" + "".join(f"{figure:14.2f}" for figure in uvloop.run(measure(Path(scratch), *case))))
