"""One of etcd's three addresses answers as an empty cluster of its own."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace
from real_fleet import real_fleet
from tools import need

from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.records.identity import meant
from draftcell.records.store import Identity
from draftcell.settings import RecordSettings, load_fleet, save_fleet

OURS, EMPTY, THEIRS = Identity("ours", b"a fleet"), Identity("empty", None), Identity("theirs", b"another")
EVERY_KEY = "kv/range", {"key": "AA==", "range_end": "AA=="}


@pytest.mark.parametrize(
    ("answers", "stamped", "cluster"),
    [
        ([EMPTY, OURS, OURS], "", "ours"),
        ([THEIRS, OURS, OURS], "theirs", "ours"),
        ([OURS], "", "ours"),
        ([EMPTY], "ours", ""),
        ([EMPTY, EMPTY], "", "empty"),
        ([EMPTY, EMPTY, OURS], "", ""),
        ([EMPTY, OURS], "", ""),
        ([EMPTY, OURS], "ours", "ours"),
    ],
)
def test_which_cluster_three_endpoints_mean(answers, stamped, cluster):
    assert meant(answers, 3, stamped) == cluster


@pytest.mark.parametrize(
    ("clusters", "cluster"), [("ours", "ours"), ("copy", ""), ("copy ours ours", "ours"), ("copy copy", "copy")]
)
def test_a_copy_of_the_keys_does_not_speak_for_a_silent_majority(clusters, cluster):
    lineage = b'{"fleet": "f", "model": "", "cluster": "ours by draftcell 0.5.0"}'
    assert meant([Identity(each, lineage) for each in clusters.split()], 3, "") == cluster


@pytest.mark.cluster
def test_servers_and_commands_pass_the_stray_over(tmp_path):
    async def run():
        async with LocalEtcd(tmp_path / "ours", members=2) as ours, LocalEtcd(tmp_path / "stray") as stray:
            await asyncio.to_thread(operate, ours, stray)
            assert "kvs" not in await stray.call(*EVERY_KEY)

    def operate(ours, stray):
        with real_fleet(tmp_path, "ab", records=ours.settings) as fleet:
            fleet.kill("a"), fleet.kill("b")
            records = RecordSettings(etcd=stray.settings.etcd + ours.settings.etcd)
            fleet.write(replace(fleet.settings, records=records, revoked=("thief",)))
            recorded = fleet.run("erase", "ada", "--timeout-s", 0.1)
            assert recorded.returncode == 1 and "so it would be lost with the record store" in recorded.stderr
            assert fleet.run("apply", "--over", "unknown").returncode == 3
            shutil.rmtree(tmp_path / "b")
            fleet.start("a"), fleet.start("b")
            fleet.settled("a")
            assert fleet.run("apply").returncode == 0 and "thief" in fleet.run("settings").stdout

            fleet.kill("a"), fleet.kill("b"), ours.kill(0), ours.kill(1)
            assert fleet.run("erase", "ada", "--timeout-s", 0.1).returncode == 1
            assert fleet.run("apply").returncode == 2

    need("etcd")
    asyncio.run(run())


@pytest.mark.cluster
def test_an_erasure_waits_for_a_server_that_an_old_file_lacks_while_the_store_is_out_of_reach(tmp_path):
    with real_fleet(tmp_path) as fleet:
        assert fleet.run("apply").returncode == 0
        first, nowhere = load_fleet(fleet.file), RecordSettings(etcd=(f"http://127.0.0.1:{next(fleet.ports)}",))
        save_fleet(old := tmp_path / "old.toml", replace(first, records=nowhere))
        fleet.write(replace(first, servers=(*first.servers, fleet.new_server("d"))))
        assert fleet.run("apply").returncode == 3
        done = fleet.run("erase", "ada", "--timeout-s", 5, file=old)
        assert done.returncode != 0 and "servers: 3 of 4" in done.stdout
