"""The 5 s of a power cut or an upgrade include the start. These count its work, where a clock would vary."""

import subprocess
import sys

import pytest
from disk.test_steps import convert, old  # noqa: F401

from draftcell.disk.old_formats import OldFolder

MODULES = """
import sys, draftcell.server.start
print(len(sys.modules))
import draftcell.models.real.local, draftcell.models.real.verifier
print(len(sys.modules))
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slow-upgrade-of-a-full-archive.md")
@pytest.mark.parametrize("old", ["format2"], indirect=True)
def test_an_upgrade_can_serve_before_it_has_read_the_finished_replies(old, monkeypatch):  # noqa: F811
    read, archived = [], OldFolder.archived
    monkeypatch.setattr(OldFolder, "archived", lambda *cell: (read.append(each) or each for each in archived(*cell)))
    convert(old[0])
    assert len(read) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slow-start-of-a-real-model.md")
@pytest.mark.models
def test_a_real_model_at_most_doubles_the_modules_that_a_start_must_load():
    alone, with_model = map(int, subprocess.check_output([sys.executable, "-c", MODULES]).split())
    assert with_model <= 2 * alone
