"""What starting from one URL takes, and what a crowd's downloads cost a rider: `python benchmarks/downloads.py`"""

import asyncio
import os
import sys
import time
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

sys.path.append(str(Path(__file__).parents[1] / "tests"))
from real_fleet import front_of, real_fleet

from draftcell.client import Request, find_station

CROWD, FOR_S = 200, 8


async def measure(fleet, downloads):
    url, token = f"https://127.0.0.1:{fleet.settings.servers[0].port}", fleet.credentials.issue("phone", "ada")
    began = time.monotonic()
    station = await find_station(url, "a", token, tls=fleet.tls)
    found_s, front = time.monotonic() - began, front_of(fleet, "a")
    each = ["-o", os.devnull, f"{url}/?file={station.files['drafter.onnx'].sha256}"] * downloads
    options = f"-s -Z --parallel-immediate --parallel-max {CROWD} -m {FOR_S} -w %{{size_download}}\\n --cacert".split()
    pipes = {"stdout": asyncio.subprocess.PIPE, "stderr": asyncio.subprocess.DEVNULL}
    curl = await asyncio.create_subprocess_exec("curl", *options, fleet.settings.tls.ca, *each, **pipes)
    cpu_s = sum(front.cpu_times()[:2])
    async with fleet.client("ada") as client:
        reply = client.ask(Request("Next train?", time.time_ns(), 30 * FOR_S))
        times = [time.monotonic() async for _ in reply.updates(drafts=False)]
    sent_bytes = sum(map(int, (await curl.communicate())[0].split()))
    p99_ms, most_ms = np.percentile([1000 * (late - early) for early, late in pairwise(times)], (99, 100))
    busy = (sum(front.cpu_times()[:2]) - cpu_s) / FOR_S
    print(f"  {downloads:3} downloads, {sent_bytes * 8e-6 / FOR_S:5.0f} Mbit/s, the front {busy:.0%} busy", end=": ")
    print(f"waits {p99_ms:.0f} ms at p99 and {most_ms:.0f} at most; found in {found_s * 1000:.0f} ms")


for mbit_s in (100, 10_000):
    with TemporaryDirectory() as folder:
        Path(folder, "model").write_bytes(os.urandom(135_000_000))
        with real_fleet(Path(folder), secure=True, publish={"drafter.onnx": "model"}, download_mbit_s=mbit_s) as fleet:
            print(f"download_mbit_s = {mbit_s}, and the machine's load is {os.getloadavg()[0]:.0f}")
            for downloads in (0, CROWD) * 2:
                asyncio.run(measure(fleet, downloads))
