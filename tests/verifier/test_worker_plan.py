"""How many workers a server starts."""

import os

import pytest

from draftcell.server.hub.plan import plan_workers, usable_cores
from draftcell.settings import CellSettings, Fleet, ModelSettings, OwnVerifier, ServerSettings

STRONG = OwnVerifier(max_batch=256)


def fleet(hub_cells, model="hash"):
    servers = (
        *(ServerSettings(name=name, verifier=STRONG) for name in ("hub", "strong")),
        ServerSettings(name="plain"),
    )
    cells = (CellSettings(id=1, home="plain"), *(CellSettings(id=8 * n, home="hub") for n in range(hub_cells)))
    return Fleet(servers=servers, cells=cells, model=ModelSettings(name=model))


@pytest.mark.parametrize(
    ("name", "hub_cells", "cores", "count"),
    [
        ("hub", 4, 32, 4),
        ("hub", 4, 2, 2),
        ("hub", 4, 1, 1),
        ("hub", 20, 32, 8),
        ("hub", 1, 32, 1),
        ("strong", 4, 32, 4),
        ("plain", 4, 32, 1),
    ],
)
def test_workers_follow_cells_cores_and_the_verifier(name, hub_cells, cores, count):
    workers = plan_workers(fleet(hub_cells), name, cores)
    assert workers.count == count == len({workers.of(8 * n) for n in range(hub_cells)})


def test_a_plug_in_engine_has_workers_too():
    assert plan_workers(fleet(4, "plugin:mine"), "hub", 32).count == 4


def test_the_tightest_quota_above_a_process_limits_its_cores(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: range(16))
    (tmp_path / "pod/server").mkdir(parents=True)
    (own := tmp_path / "own").write_text("0::/pod/server\n")
    assert usable_cores(tmp_path, own) == 16
    (tmp_path / "pod/cpu.max").write_text("250000 100000\n")
    (tmp_path / "pod/server/cpu.max").write_text("max 100000\n")
    assert usable_cores(tmp_path, own) == 3
