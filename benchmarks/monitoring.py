"""The primary's CPU and goodput with nobody looking, with a scraper and with the live page open in Chromium.

python benchmarks/monitoring.py [PHONES]
"""

import json
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from urllib.request import urlopen

from playwright.sync_api import sync_playwright
from prometheus_client.parser import text_string_to_metric_families

from draftcell.lab.cluster.processes import DRAFTCELL

PORT = 9300
URL = f"http://127.0.0.1:{PORT + 2}"
WARM_S, WINDOW_S, ROUNDS = 25, 8, 5


def get(path):
    with urlopen(URL + path) as response:
        return response.read().decode()


def totals():
    read = {family.name: family.samples[0].value for family in text_string_to_metric_families(get("/metrics"))}
    return time.monotonic(), read["process_cpu_seconds"], read["draftcell_generation_tokens"], read["draftcell_epoch"]


def window(each_second):
    before = totals()
    for _ in range(WINDOW_S):
        each_second()
        time.sleep(1)
    took_s, cpu_s, tokens, epochs = (new - old for new, old in zip(totals(), before, strict=True))
    if epochs:
        sys.exit("the cell changed hands, so this machine is too busy to measure on")
    return 100 * cpu_s / took_s, tokens / took_s


def measure(page):
    seen = {"nobody": [], "a scrape a second": [], "the page open": []}
    for _ in range(ROUNDS):
        seen["nobody"].append(window(lambda: None))
        seen["a scrape a second"].append(window(lambda: get("/metrics")))
        page.goto(URL)
        seen["the page open"].append(window(lambda: None))
        page.goto("about:blank")
    print(json.loads(get("/status"))["cells"][0]["phones"], "phones")
    for name, rows in seen.items():
        cpu, goodput = zip(*rows, strict=True)
        print(
            f"{name:18} CPU {statistics.median(cpu):.1f}% ({min(cpu):.1f} to {max(cpu):.1f}),",
            f"{statistics.median(goodput):.0f} tokens/s ({min(goodput):.0f} to {max(goodput):.0f})",
        )
    for path in ("/metrics", "/live"):
        before = totals()
        idle_cpu = statistics.median(cpu for cpu, _ in seen["nobody"]) / 100
        sizes = [len(get(path)) for _ in range(500)]
        after = totals()
        extra_s = after[1] - before[1] - idle_cpu * (after[0] - before[0])
        print(f"{path}: {extra_s / len(sizes) * 1000:.1f} ms of CPU a call, {max(sizes) / 1000:.0f} kB")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as data, sync_playwright() as driver:
        phones = sys.argv[1] if len(sys.argv) > 1 else "800"
        command = [*DRAFTCELL, "up", "--data", data, "--port", str(PORT), "--phones", phones]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as cell:
            try:
                time.sleep(WARM_S)
                measure(driver.chromium.launch(executable_path=shutil.which("chromium")).new_page())
            finally:
                cell.terminate()
