"""Finished runs, one file each, so that an interrupted study loses only those that were under way."""

import os
from contextlib import suppress
from hashlib import sha256
from pathlib import Path

import msgspec

import draftcell
from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.study.runs import Arm, Ceiling, StudyRun, measure

PACKAGE = Path(draftcell.__file__).parent
STUDY = Path(__file__).parent
MEASURING = STUDY / "runs.py", STUDY / "variants.py"


def fingerprint() -> str:
    """Names the code that decides a run. The rest of the study only chooses runs and shows them."""
    paths = [path for path in PACKAGE.rglob("*.py") if path in MEASURING or not path.is_relative_to(STUDY)]
    return sha256(b"".join(path.read_bytes() for path in sorted(paths))).hexdigest()[:12]


class RunCache:
    def __init__(self, folder: Path) -> None:
        self.code = fingerprint()
        self._folder = folder / self.code
        self._folder.mkdir(parents=True, exist_ok=True)

    def run(self, scenario: Scenario, arm: Arm | Ceiling) -> StudyRun:
        path = self._folder / f"{sha256(repr((scenario, arm)).encode()).hexdigest()[:24]}.json"
        with suppress(FileNotFoundError, msgspec.DecodeError):
            return msgspec.json.decode(path.read_bytes(), type=StudyRun)
        run = measure(scenario, arm)
        draft = path.with_suffix(f".{os.getpid()}")
        draft.write_bytes(msgspec.json.encode(run))
        draft.replace(path)
        return run
