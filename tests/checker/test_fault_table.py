"""The report's table of faults agrees with its verdict on resuming."""

import pytest
from checker.test_checker import report, stalled

from draftcell.lab.check.events import FaultEvent, RepairEvent


@pytest.mark.parametrize(("leads", "resume_s"), [((0,), 6.0), ((), 9.2)], ids=["lost power", "kept it"])
def test_a_late_resume_is_in_the_table_though_its_last_ack_came_after_the_fault(leads, resume_s):
    cut = (
        FaultEvent(4.8, kind="power_cut", servers=(0, 1), leads=leads),
        RepairEvent(8, kind="power_cut", servers=(0, 1)),
    )
    result = report([*stalled(5, 14), *cut])
    assert not result.promises["resume"].held
    assert (result.faults[0].resume_s.count, result.faults[0].resume_s.max) == (2, resume_s)
