"""Clusters that people start themselves: `up`, and the commands for separate machines."""

import asyncio
import re
import signal
import socket
import subprocess
import sys
import time
from contextlib import closing
from itertools import count
from pathlib import Path

import psutil
import pytest
from cluster.runs import PHONES, draftcell, processes_in, results, scenario
from tools import need

from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.lab.cluster.fleet import cluster_for
from draftcell.lab.cluster.processes import DRAFTCELL, LOOPBACK, Children, Ports
from draftcell.lab.scenario.spec import load_scenario
from draftcell.settings import ControlSettings

pytestmark = pytest.mark.cluster


@pytest.fixture
def ports():
    with closing(Ports()) as ports:
        yield ports


@pytest.fixture
def first_port(ports):
    """The first of 20 free ports in a row, which other runs leave alone until `ports` is closed."""
    return next(first for first in count(next(ports)) if all(ports.claim(first + step) for step in range(20)))


def test_up_restarts_a_killed_primary_and_stops_on_ctrl_c(tmp_path, ports, first_port):
    ports.close()  # `up` claims them itself
    command = [*DRAFTCELL, "up", "--data", tmp_path, "--port", str(first_port), "--phones", "5"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:

        def said(pattern):
            return next(filter(None, (re.search(pattern, line) for line in up.stdout)))[1]

        try:
            primary = said(r"(s\d)  primary")
            psutil.Process(int(said(r"kill -9 (\d+)"))).kill()
            assert said(r"(s\d) now leads cell 0") != primary
            assert said(r"(s\d) is starting again") == primary
            assert "is in use" in draftcell("up", "--data", tmp_path, code=2).stderr
        finally:
            up.send_signal(signal.SIGINT)
    assert not processes_in(tmp_path)


def test_the_staged_commands_make_a_run_that_can_be_checked(tmp_path, first_port, monkeypatch):
    need("etcd")
    plan, site, histories = scenario(tmp_path, 3, phones=[PHONES | {"cells": 2}]), tmp_path / "site", tmp_path / "logs"
    monkeypatch.setenv("PATH", str(Path(sys.executable).parent), prepend=":")
    monkeypatch.setenv("STORE", str(tmp_path))
    monkeypatch.setenv("HISTORIES", str(histories))

    async def run(children):
        async with LocalEtcd(tmp_path / "etcd") as etcd:
            hosts = "--servers", LOOPBACK, "--shapers", LOOPBACK, "--etcd", *etcd.settings.etcd
            lines = draftcell("stage", plan, *hosts, "--tls", "--port", first_port, "--out", site).stdout.splitlines()
            commands = [line.partition("\t")[2] for line in lines]
            readback = "readback", "--fleet", site / "fleet.toml", "--history", histories / "stored.jsonl"

            def launch(*names):
                chosen = (command for command in commands if command.split()[1] in names)
                return [children.start(names[0], "sh", "-c", f"exec {command}") for command in chosen]

            launch("serve", "shaper")
            draftcell(*readback)  # which waits until every cell is served
            monkeypatch.setenv("START", str(start := time.time() + 6))  # for the phones' processes to start
            for phones in launch("phones"):
                await phones.ended()
            draftcell(*readback)
            return start

    with closing(Children(histories)) as children:
        start = asyncio.run(run(children))
    shown = draftcell("check", site / "scenario.toml", histories, "--start", start, "--out", tmp_path / "out").stdout
    report, _ = results(tmp_path / "out")
    assert "Worst cell" in shown
    assert [cell["phones"] for cell in report["cells"]] == [40, 40]
    assert report["worst_cell"]["goodput_tokens_s"] == min(cell["goodput_tokens_s"] for cell in report["cells"]) > 0


def test_hanging_up_before_the_tls_handshake_harms_no_process(tmp_path):
    async def run():
        plan = load_scenario("quiet")
        async with cluster_for(plan, ControlSettings(), tmp_path, tmp_path, etcd=False, secure=True) as cluster:
            for server in cluster.fleet.servers:
                await cluster.servers[server.name].listening((LOOPBACK, server.port))  # it opens last
                for port in (server.port, server.peer_port, server.admin_port):
                    socket.create_connection((LOOPBACK, port)).close()
            await asyncio.sleep(0.5)
            assert [child.name for child in cluster.children.all if not child.running] == []
            assert 0 in await cluster.look()

    asyncio.run(run())
