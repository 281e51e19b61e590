"""Text that should be gone, and comes back or stays after a restore, an upgrade or a removal."""

from open_bugs import open_bug, promised
from sim.test_expiry_by_line import QUIET, ask_and_leave, backed_up_with_a_reply, restart_from, resumable
from sim.test_other_release import restart_on
from sim.test_removed_servers import RETENTION_S, returns_after_its_removal
from simulated import running

from draftcell.sessions.erasures import owner


@open_bug("record-without-a-mark")
def test_an_expired_reply_is_not_served_after_every_disk_is_restored_beside_a_current_store():
    sim, folders = backed_up_with_a_reply()
    sim.run_for(25)
    assert not resumable(sim)
    restart_from(sim, folders)
    assert sim.serving()
    promised(not resumable(sim), "the expired reply is served again")


@open_bug("site-that-missed-an-upgrade")
def test_most_of_a_cell_serves_no_erased_text_after_it_has_missed_an_upgrade(monkeypatch):
    sim, missed = running(QUIET), ("s0", "s1")
    ask_and_leave(sim)
    assert resumable(sim)
    wake = sim.faults.inject_into("pause", [sim.machines[name] for name in missed])
    for name in missed:
        sim.store.cut_off(name)  # as the later release's fence does
    restart_on(monkeypatch, sim, "9.9.9", ["s2"])
    upgraded = sim.machines["s2"]
    sim.call(upgraded, lambda: upgraded.node.erasures.add(owner("probe") + bytes(8)))
    wake()
    sim.run_for(6)
    promised(not (sim.machines["s0"].node.cells[0].serving and resumable(sim)), "the erased reply is served")


@open_bug("removed-server-keeps-expired-text")
def test_a_removed_server_drops_expired_text_although_it_cannot_read_the_store():
    sim, removed = returns_after_its_removal()
    sim.faults.cut_from_records(removed)
    sim.run_for(3)
    assert removed.node.copies[0].table
    sim.run_for(3 * RETENTION_S)
    promised(not removed.node.copies[0].table, "it still has the text after three retentions")
