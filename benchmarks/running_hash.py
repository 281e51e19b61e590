"""What a token costs to commit and to merge, and a catch-up to compare: `python benchmarks/running_hash.py`

It runs on 7c6e92c too, which has no hash, so the difference is the hash's cost.
"""

import time

import msgspec

from draftcell.protocol.peer import Head, Piece, encode
from draftcell.protocol.phone import Request
from draftcell.replication.catch_up import page
from draftcell.sessions.table import Table

SESSIONS, TURN = 1000, [7, 8, 9]
pieces = msgspec.msgpack.Decoder(list[Piece])


def run(length: int) -> tuple[float, ...]:
    primary, standby, commit_s, merge_s, size = Table(), Table(), 0.0, 0.0, 0
    names = [number.to_bytes(12) for number in range(1, SESSIONS + 1)]
    sessions = [primary.open(name, Head("phone", Request("Next train?", 1, length))) for name in names]
    for _ in range(length // len(TURN)):
        began, written = time.thread_time(), []
        for session in sessions:
            session.tokens.extend(TURN)
            written.append(session.piece(len(session.tokens) - len(TURN)))
        data, sent = encode(written), time.thread_time()
        assert all(map(standby.merge, pieces.decode(data)))
        commit_s, merge_s, size = commit_s + sent - began, merge_s + time.thread_time() - sent, size + len(data)
    began = time.thread_time()
    page(standby, [*standby.sums(), *getattr(standby, "text_sums", dict)()], SESSIONS)
    tokens = SESSIONS * length
    return 1e6 * commit_s / tokens, 1e6 * merge_s / tokens, size / tokens, 1e3 * (time.thread_time() - began)


for length in (129, 999):
    least = [min(figures) for figures in zip(*(run(length) for _ in range(5)), strict=True)]
    line = "commit {:.2f} µs a token, merge {:.2f} µs, {:.1f} bytes; {:.1f} ms to compare"
    print(f"Replies of {length}: {line.format(*least)}")
