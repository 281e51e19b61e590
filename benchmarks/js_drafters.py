"""What each JavaScript drafter gains a rider in Chromium, on real servers. The drafters take turns at each question.

python benchmarks/js_drafters.py QUESTIONS TABLE ONNX --model NAME --system-file FILE [--corpus FILE]
python benchmarks/js_drafters.py RECORDING TABLE ONNX [--corpus FILE] [--crowd 60]

Without a model, the stand-in replays recorded text in batches of 30 ms. With a crowd they have 8 sequences, so 60
riders are an eighth of a cell of 480. A corpus turns on the server's own guesses. Run `npm ci` in clients/js first.
"""

import argparse
import os
import sys
import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from playwright.sync_api import sync_playwright

from draftcell.models.standin.recording import load_recording
from draftcell.settings import ModelSettings

ROOT = Path(__file__).resolve().parents[1]
sys.path.append(str(ROOT / "tests"))
from real_fleet import real_fleet  # noqa: E402

ARMS = ("none", "ngrams", "model", "stuck", "empty", "patchy", "failing")
CALL = "async ([name, ...given]) => (await import('/riders.js'))[name](...given)"
WATCH = """() => { let last = performance.now(); window.late = [];
    setInterval(() => late.push(-last + (last = performance.now()) - 20), 20) }"""


class Quiet(SimpleHTTPRequestHandler):
    def log_message(self, *arguments):
        pass


def measure(page, url, questions):
    riders = {arm: page.evaluate_handle(CALL, ["rider", url, arm, bool(options.model)]) for arm in options.arms}
    for rider in riders.values():
        rider.evaluate("(ask, question) => ask(question)", questions[-1])
    page.evaluate(WATCH)
    for run in range(options.runs):
        results = {arm: [] for arm in riders}
        for question in questions[run * options.questions :][: options.questions]:
            for arm, rider in riders.items():
                results[arm].append(rider.evaluate("(ask, question) => ask(question)", question))
            assert len({tuple(each[-1][0]) for each in results.values()}) == 1, "a drafter changed a reply"
        shown, first = [], None
        for arm, replies in results.items():
            tokens, seconds, accepted = zip(*replies, strict=True)
            count = sum(map(len, tokens))
            rate = count / sum(seconds)
            first = first or rate
            shown.append(f"{arm} {rate:.1f} tokens/s ({rate / first:.2f}x, {sum(accepted) / count:.0%} drafted)")
        late = sorted(page.evaluate("late.splice(0)"))
        load = f"load {os.getloadavg()[0]:.0f}, the page's p99 lateness {late[len(late) * 99 // 100]:.0f} ms"
        print(*shown, f"{count} tokens", load, sep="; ", flush=True)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
for name in "asked", "table", "onnx", "--corpus", "--system-file":
    parser.add_argument(name, type=os.path.abspath)
parser.add_argument("--model")
parser.add_argument("--arms", nargs="+", choices=ARMS, default=ARMS[:3], help="ratios are to the first")
for name, default in {"--crowd": 0, "--questions": 10, "--runs": 3, "--threads": 4, "--round-trip-ms": 40}.items():
    parser.add_argument(name, type=int, default=default)
options = parser.parse_args()
if options.model:
    asked, system = Path(options.asked).read_text().splitlines(), Path(options.system_file).read_text().strip()
    model = ModelSettings(name=options.model, threads=options.threads)
    published = {"ngrams": options.table, "drafter.onnx": options.onnx}
    settings = {"model": model, "prefixes": {"help": system}, "publish": published}
else:
    asked = list(load_recording(options.asked).prompts)
    settings = {"model": ModelSettings(replies=options.asked, max_batch=8 if options.crowd else 64)}
Random(1).shuffle(asked)

with TemporaryDirectory() as name, real_fleet(Path(name), corpus=options.corpus, **settings) as fleet:
    (site := Path(name) / "site").mkdir()
    served = {"ngrams": options.table, "model": options.onnx, "riders.js": ROOT / "benchmarks/js_drafters.js"}
    for link, path in (served | {path.name: path for path in (ROOT / "clients/js").iterdir()}).items():
        (site / link).symlink_to(path)
    server = ThreadingHTTPServer(("127.0.0.1", 0), partial(Quiet, directory=site))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path="/usr/bin/chromium")
        ours, others = pages = browser.new_page(), browser.new_page()
        for each in pages:
            each.goto(f"http://127.0.0.1:{server.server_port}/example/#{options.round_trip_ms}")
        address = fleet.settings.phone_url(fleet.settings.servers[0])
        others.evaluate(CALL, ["crowd", address, asked, options.crowd])
        measure(ours, address, asked)
