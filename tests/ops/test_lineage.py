"""Real servers refuse state that another fleet or record store made, and never go on with another model's reply."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace
from real_fleet import first_tokens, real_fleet, refusal, resumed, until
from tools import need

from draftcell.client import RefusedError, Request
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.settings import ModelSettings, RecordSettings

pytestmark = pytest.mark.cluster

REQUEST = Request("Next train to Harrow?", 2, 60)


async def tokens_until_killed(fleet, count=20):
    async with fleet.client("rider") as client:
        reply = client.ask(REQUEST)
        async for _ in reply:
            if len(reply.tokens) >= count:
                break
        for name in fleet.servers:
            fleet.kill(name)
        return reply.tokens


def restart(fleet):
    for name in "abc":
        fleet.start(name)
    fleet.settled("a")


@pytest.mark.parametrize("stamped", [True, False])
def test_no_reply_mixes_two_models_even_through_an_old_disk(tmp_path, stamped):
    async def goes_on():
        async with fleet.client("rider", patience_s=5) as client:
            reply = client.ask(REQUEST)
            with pytest.raises(RefusedError, match="no verifier in reach"):
                async for _ in reply:
                    pass
            return reply.tokens

    with real_fleet(tmp_path) as fleet:
        seen, old = asyncio.run(tokens_until_killed(fleet)), fleet.settings
        shutil.copytree(tmp_path / "b", tmp_path / "old")
        fleet.write(replace(old, model=ModelSettings(seed=2)))
        restart(fleet)
        fresh = replace(REQUEST, seed=3)
        assert asyncio.run(first_tokens(fleet, fresh))[:20] == target_reply(2, fresh)[:20]
        for name in "abc":
            fleet.kill(name)
        shutil.rmtree(tmp_path / "b")
        shutil.copytree(tmp_path / "old", tmp_path / "b")
        if not stamped:
            (tmp_path / "b/lineage.json").unlink()
        restart(fleet)
        saved = asyncio.run(goes_on())
        assert len(seen) <= len(saved) < REQUEST.max_tokens and saved == target_reply(1, REQUEST)[: len(saved)]

        fleet.kill("c")
        fleet.write(old)
        fleet.start("c")
        fleet.settled("a")
        assert seen + asyncio.run(resumed(fleet, "a", "rider", REQUEST, len(seen))) == target_reply(1, REQUEST)


def test_lost_records_and_an_empty_first_server_lose_no_session(tmp_path):
    with real_fleet(tmp_path) as fleet:
        seen = asyncio.run(tokens_until_killed(fleet))
        (tmp_path / "records.sqlite").unlink()
        shutil.rmtree(tmp_path / "c")
        for name in "cab":
            fleet.start(name)
            until(lambda: fleet.cell(name))  # noqa: B023
        assert fleet.run("recover").returncode == 0
        fleet.settled("a")
        assert seen + asyncio.run(resumed(fleet, "a", "rider", REQUEST, len(seen))) == target_reply(1, REQUEST)


def test_etcd_is_replaced_only_by_the_operator(tmp_path):
    async def run():
        async with LocalEtcd(tmp_path / "one") as one, LocalEtcd(tmp_path / "two") as two:
            await asyncio.to_thread(operate, one.settings, two.settings)

    def operate(one, two):
        with real_fleet(tmp_path, records=one) as fleet:
            seen = asyncio.run(tokens_until_killed(fleet))
            fleet.write(replace(fleet.settings, records=replace(one, etcd=one.etcd + two.etcd)))
            shutil.rmtree(tmp_path / "c")
            line = refusal(fleet, "c")
            assert "separate clusters" in line and one.etcd[0] in line and two.etcd[0] in line

            fleet.write(replace(fleet.settings, records=two))
            line = refusal(fleet, "a")
            assert line.count("etcd cluster") == 2 and "adopt-store" in line
            assert fleet.run("adopt-store", "--data", tmp_path / "a").returncode == 0
            for name in "abc":
                fleet.start(name)
                until(lambda: fleet.cell(name))  # noqa: B023
            assert fleet.run("recover").returncode == 0
            assert seen + asyncio.run(resumed(fleet, "a", "rider", REQUEST, len(seen))) == target_reply(1, REQUEST)

            fleet.kill("b")
            fleet.write(replace(fleet.settings, records=one))
            assert "adopt-store" in refusal(fleet, "b")

    need("etcd")
    asyncio.run(run())


def test_a_copy_of_the_records_is_another_store(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.kill("c")
        inside = tmp_path / "c/records.sqlite"
        fleet.write(replace(fleet.settings, records=RecordSettings(sqlite=str(inside))))
        assert "must lie outside the data folder" in refusal(fleet, "c")

        (tmp_path / "elsewhere").mkdir()
        copy = shutil.copy(tmp_path / "records.sqlite", tmp_path / "elsewhere")
        fleet.write(replace(fleet.settings, records=RecordSettings(sqlite=copy)))
        fleet.start("c")
        until(lambda: "refused a: servers of one fleet must share one record store" in fleet.log("c"))
        assert fleet.cell("a")["standbys"] == ["b"]


@pytest.mark.parametrize("by_a_link", [False, True])
def test_a_server_that_restarts_after_the_records_folder_was_restored_rejoins(by_a_link, tmp_path):
    (folder := tmp_path / "store").mkdir()
    if by_a_link:
        folder.symlink_to(folder.rename(tmp_path / "first"))
    with real_fleet(tmp_path, records=RecordSettings(sqlite=str(folder / "records.sqlite"))) as fleet:
        shutil.copytree(folder, tmp_path / "backup")
        folder.rename(tmp_path / "bad")
        if by_a_link:
            folder.symlink_to(tmp_path / "backup")
        else:
            (tmp_path / "backup").rename(folder)
        fleet.kill("c")
        fleet.start("c")
        until(lambda: fleet.cell("c").get("role") == "standby")
        fleet.settled("a")
