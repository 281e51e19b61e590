"""One run in which some servers get only a part of the CPU, as on a host that has sold its cores twice.

python benchmarks/starved.py benchmarks/starved.toml OUT --servers s1=0.2 s2=0.5 [options of draftcell bench]

The checker is told of no fault, so every wait is held to 2 s.
"""

import argparse
import json
import random
import subprocess
import threading
import time
from contextlib import suppress
from pathlib import Path

import psutil

LOGGED = {"catch-ups": "caught up", "lists": "the standbys in step are", "handovers": "handed over", "lost": "is lost"}


def starve(bench, options, name, part):
    """Its processes stop together, for spells of random length."""
    draw = random.Random(name)
    with suppress(psutil.Error):
        while not any("phones" in each.cmdline() for each in psutil.Process(bench.pid).children()):
            time.sleep(0.1)
        time.sleep(options.after)
        server = next(each for each in psutil.Process(bench.pid).children() if name in each.cmdline())
        processes, until = [server, *server.children(recursive=True)], time.monotonic() + options.seconds
        while time.monotonic() < until:
            stopped_s = min(draw.expovariate(1 / options.spell), 6 * options.spell)
            try:
                for process in processes:
                    process.suspend()
                time.sleep(stopped_s)
            finally:
                for process in processes:
                    with suppress(psutil.NoSuchProcess):
                        process.resume()
            time.sleep(options.spell * float(part) / (1 - float(part)))


def show(out):
    report = json.loads((out / "report.json").read_text())
    logs = "".join(path.read_text() for path in out.rglob("*.log"))
    for cell in report["cells"]:
        print(f"cell {cell['cell']}: {cell['goodput_tokens_s']:.0f} tokens/s, {cell['longest_wait_s']:.2f} s", end="; ")
    print("\nlate", *(f"{report[key]['p99']:.3f}" for key in ("load_lateness_s", "shaper_lateness_s")), end=", ")
    print(*(f"{name} {logs.count(words)}," for name, words in LOGGED.items()), "refused", report["refusals"])
    broken = {name: promise["violations"] for name, promise in report["promises"].items() if not promise["held"]}
    print(f"{report['goodput_tokens_s']:.0f} tokens/s, wait {report['longest_wait_s']:.2f}, broken {broken}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--servers", nargs="*", default=[], help="each with the part of the time for which it runs")
    parser.add_argument("--spell", type=float, default=0.05, help="the mean length of a stop, in seconds")
    parser.add_argument("--after", type=float, default=0, help="seconds from the start of the crowd")
    parser.add_argument("--seconds", type=float, default=36)
    options, rest = parser.parse_known_args()
    command = ["draftcell", "bench", options.scenario, "--out", options.out, *rest]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
        for server in options.servers:
            threading.Thread(target=starve, args=(bench, options, *server.split("="))).start()
    show(options.out)


if __name__ == "__main__":
    main()
