"""The time and memory that a large corpus takes, and the longest that riders wait while running servers load it.

python benchmarks/corpus.py [TOKENS] [MODEL]

The file is made up: phrases from a fixed stock, with random words between them. With a MODEL it is text for that
model's tokenizer, and only the indexing is timed.
"""

import json
import os
import resource
import subprocess
import sys
import time
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import psutil
from msgspec.structs import replace

from draftcell.guess.load import compile_kernels
from draftcell.models.load import load_text

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from real_fleet import real_fleet, riders

TOKENS, MODEL = int(sys.argv[1]) if len(sys.argv) > 1 else 10_000_000, sys.argv[2] if len(sys.argv) > 2 else None
VOCABULARY, PHRASES, REPLY_PHRASES = 32_000, 50_000, 6


def write_corpus(path):
    rng, text = np.random.default_rng(), MODEL and load_text(MODEL)
    phrases = rng.zipf(1.2, (PHRASES, 8)) % VOCABULARY
    stock = phrases[rng.zipf(1.2, (TOKENS // 9 // REPLY_PHRASES, REPLY_PHRASES)) % PHRASES]
    replies = np.concatenate([stock, rng.integers(VOCABULARY, size=(*stock.shape[:2], 1))], 2).reshape(len(stock), -1)
    words = text and [
        piece for token in range(VOCABULARY) if (piece := text.piece(token))[:1] == b" " and piece[1:].isalpha()
    ]
    with path.open("w") as file:
        for reply in replies.tolist():
            spelled = b"".join(words[token % len(words)] for token in reply).decode() if words else reply
            file.write(json.dumps({"reply": spelled}) + "\n")


with TemporaryDirectory() as name:
    write_corpus(corpus := Path(name) / "corpus.jsonl")
    compile_kernels()
    began, model = time.monotonic(), json.dumps({"name": MODEL or "hash"})
    index = subprocess.run([sys.executable, "-m", "draftcell.server.indexer", model, corpus], stdout=-1, check=True)
    print(
        f"{TOKENS:,} tokens in {corpus.stat().st_size / 1e6:.0f} MB: indexed in {time.monotonic() - began:.1f} s, with "
        f"{resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 1e3:.0f} MB at the peak, into "
        f"{len(index.stdout) / 1e6:.0f} MB; load {os.getloadavg()[0]:.0f}"
    )
    if not MODEL:
        with real_fleet(Path(name)) as fleet, riders(fleet, ["ada"]) as times:
            time.sleep(5)
            primary, before = psutil.Process(fleet.servers["a"].process.pid), len(times)
            memory_mb, began = primary.memory_info().rss / 1e6, time.monotonic()
            fleet.write(replace(fleet.settings, corpus=str(corpus)))
            fleet.run("reload").check_returncode()
            took_s = time.monotonic() - began
            time.sleep(1)
            waits_s = [later - earlier for earlier, later in pairwise(times)]
            print(
                f"Three servers reloaded in {took_s:.1f} s. The longest wait went from {max(waits_s[:before]):.2f} "
                f"to {max(waits_s[before:]):.2f} s, and the primary from {memory_mb:.0f} to "
                f"{primary.memory_info().rss / 1e6:.0f} MB."
            )
