"""Upgrades a loaded fleet as the changelog says: `python benchmarks/upgrade.py OLD_PYTHON PHONES SERVED_S [DEAD]`

Ten servers, s0 to s9, each with a cell, serve for a while on OLD_PYTHON's release and on etcd. The phones stay on that
release. The server DEAD is killed before the upgrade, and returns after it. Every token is checked, and so is that the
servers hold every reply at the end.
"""

import asyncio
import json
import signal
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

sys.path.append(str(TESTS := Path(__file__).absolute().parents[1] / "tests"))
from real_fleet import RealFleet, until

from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.lab.cluster.processes import DRAFTCELL, Children, Ports
from draftcell.protocol.phone import Request, session_id
from draftcell.settings import CellSettings, Fleet

OLD, PHONES, SERVED_S, DEAD = sys.argv[1], int(sys.argv[2]), float(sys.argv[3]), sys.argv[4:]
NAMES = [f"s{number}" for number in range(10)]
ALIVE = [name for name in NAMES if name not in DEAD]


def primary(cell):
    return until(lambda: [name for name in NAMES if fleet.cell(name, cell).get("serving")], 60)[0]


def upgrade():
    command = children.start(
        "upgrade", *DRAFTCELL, "upgrade", "--fleet", fleet.file, *["--without"] * bool(DEAD), *DEAD
    )
    until(lambda: "to restart" in fleet.log("upgrade"))
    began = time.monotonic()
    for name in ALIVE:
        fleet.servers[name].process.send_signal(signal.SIGINT)
    for name in ALIVE:
        fleet.servers[name].reap()
        fleet.start(name)
    stopped_s = time.monotonic() - began
    assert command.process.wait() == 0, fleet.log("upgrade")
    print(f"old servers stopped after {stopped_s:.1f} s, and `upgrade` ended after {time.monotonic() - began:.1f} s")


def check():
    rows = [json.loads(line) for line in fleet.log("phones").splitlines()]
    lines = (fleet.http(primary(cell), f"/cells/{cell}/sessions")[1].splitlines() for cell in range(len(NAMES)))
    saved = {row["session"]: row["tokens"] for each in lines for row in map(json.loads, each)}
    for row in rows:
        request = Request("Next train?", row["seed"], 150 + row["phone"] % 100)
        assert row["tokens"] == target_reply(1, request) == saved[session_id(f"rider{row['phone']}", request).hex()]
    waits_s = [round(max(row["wait_s"] for row in rows if row["cell"] == cell), 1) for cell in range(len(NAMES))]
    print(f"{len(rows):,} replies of {sum(len(row['tokens']) for row in rows):,} tokens are right, and saved")
    print(f"the longest wait in each cell: {waits_s} s")


with (
    tempfile.TemporaryDirectory() as folder,
    closing(Ports()) as ports,
    closing(Children(Path(folder, "logs"))) as children,
):
    (etcd := LocalEtcd(Path(folder, "etcd"), process_group=children.group)).start(0)
    asyncio.run(etcd.ready())
    fleet = RealFleet(Path(folder), children, ports)
    cells = tuple(CellSettings(id=number, home=name) for number, name in enumerate(NAMES))
    fleet.write(Fleet(servers=tuple(map(fleet.new_server, NAMES)), cells=cells, records=etcd.settings))
    for name in NAMES:
        options = "--fleet", fleet.file, "--name", name, "--data", fleet.folder / name
        fleet.servers[name] = children.start(f"old-{name}", OLD, "-P", "-m", "draftcell", "serve", *options)
    for cell in cells:
        primary(cell.id)
    phones = children.start("phones", OLD, "-P", TESTS / "released/old_phones.py", fleet.file, PHONES)
    time.sleep(SERVED_S)
    for name in DEAD:
        fleet.kill(name)
    time.sleep(10)
    upgrade()
    time.sleep(10)
    for name in DEAD:
        fleet.start(name)
        fleet.settled(name, NAMES.index(name))
    phones.tell(b"")
    assert phones.process.wait(120) == 0, fleet.log("phones")[-2000:]
    check()
