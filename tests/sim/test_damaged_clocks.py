"""A log that has lost entries may have lost clocks and marks. It still ages no session wrongly."""

import pytest
from sim.test_expiry_by_line import QUIET, ask_and_leave, backups, holders, restart_from, resumable
from simulated import running

from draftcell.replication.log_format import Standing, decode

LOST = {"first": slice(1), "first write": slice(2), "last": slice(-1, None), "all": slice(None)}


def without_standings(folder, lost):
    log = folder[0].entries
    for at in [at for at, entry in enumerate(log) if isinstance(decode(entry), Standing)][LOST[lost]]:
        log[at] = b"\xc1"
    folder[0].logs = [log]
    return folder


@pytest.mark.parametrize("lost", LOST)
def test_a_fresh_reply_keeps_its_retention_when_the_damaged_copy_is_its_last(lost):
    sim = running(QUIET, retention_s=30, for_s=35)
    sim.faults.kill(sim.machines["s2"])
    sim.run_for(2)
    ask_and_leave(sim)
    sim.run_for(3)
    damaged, _, stale = backups(sim)
    restart_from(sim, [without_standings(damaged, lost), {}, stale])
    sim.run_for(26)
    assert len(holders(sim)) == 3
    sim.run_for(8)
    assert holders(sim) == []


@pytest.mark.parametrize("lost", ["first", "last"])
def test_an_expired_reply_does_not_return_from_an_old_disk_beside_a_damaged_current_one(lost):
    sim = running(QUIET, servers=2, standbys=1, retention_s=30)
    ask_and_leave(sim)
    old = backups(sim)[1]
    sim.run_for(36)
    restart_from(sim, [without_standings(backups(sim)[0], lost), old])
    assert not resumable(sim)


def test_a_session_expires_although_every_copy_has_lost_the_clock_of_its_line():
    sim = running(QUIET, retention_s=15)
    ask_and_leave(sim)
    restart_from(sim, [without_standings(folder, "all") for folder in backups(sim)])
    sim.run_for(13)
    assert len(holders(sim)) == 3
    sim.run_for(6)
    assert holders(sim) == []
