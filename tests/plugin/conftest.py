import os
import tomllib
from pathlib import Path

import pytest

HERE = Path(__file__).parent
EXAMPLE = HERE.parents[1] / "examples" / "own_engine"


@pytest.fixture(autouse=True)
def installed(tmp_path, monkeypatch):
    """The example's entry points and those of the planted engines, as an installer would record them."""
    points = tomllib.loads((EXAMPLE / "pyproject.toml").read_text())["project"]["entry-points"]
    (group,) = points
    planted = {name.lower(): f"planted_engines:{name}" for name in ("Planted", "Weighted", "Unruly")}
    lines = [f"{name} = {target}" for name, target in (points[group] | planted).items()]
    (record := tmp_path / "site" / "announcer-0.1.0.dist-info").mkdir(parents=True)
    (record / "METADATA").write_text("Name: announcer\nVersion: 0.1.0\n")
    (record / "entry_points.txt").write_text("\n".join([f"[{group}]", *lines]))
    for folder in (record.parent, EXAMPLE, HERE):
        monkeypatch.syspath_prepend(folder)
        monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
