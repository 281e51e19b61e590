"""The histories that broke earlier forms of the model's rules, on the real code and with engines that waver."""

import pytest
from sim.test_differing import resume
from sim.test_expiry_by_line import QUIET, backups, holders
from simulated import LONG, Probe, scenario, stored

from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.wavering import WaveringTrial
from draftcell.lab.sim.world import BIRTH_DATE_S
from draftcell.protocol import phone as wire
from draftcell.sessions.erasures import owner
from draftcell.settings import ControlSettings

RETENTION_S = 15
SESSION = wire.session_id("probe", LONG)
SERVERS = ["s0", "s1", "s2", "s3"]


class History:
    """One rider's reply, and the steps of the model's scripts."""

    def __init__(self, cells=1, servers=4):
        plan = scenario(*(QUIET | {"cell": cell} for cell in range(cells)), servers=servers, retention_s=RETENTION_S)
        self.sim = WaveringTrial(plan, ControlSettings(), Hardware(), seed=1)
        self.sim.run_for(4)
        self.text, self.down = [], {}

    def ask(self, for_s, cell=0, from_cell=None, once_admitted=None):
        """She reads on for that long, and leaves."""
        if self.text:
            probe = resume(self.sim, self.text, cell, from_cell)
        else:
            (probe := Probe(self.sim, cell=cell)).ask(LONG)
        if once_admitted:
            probe.wait_for(wire.Admit)
            once_admitted()
        self.sim.run_for(for_s)
        return self._leave(probe)

    def ask_again(self, for_s):
        self.text = []
        self.ask(for_s)

    def die_with_a_tail(self):
        """The primary saves tokens that nobody else hears of."""
        sim, probe = self.sim, resume(self.sim, self.text)
        sim.run_for(0.3)
        old, heal = sim.primary(), sim.faults.inject("partition")
        sim.run_for(0.38)
        length = len(old.node.copies[0].table.get(SESSION).tokens)
        self.stop(old.name)
        heal()
        self._leave(probe)
        assert length > len(self.text) + 2
        sim.run_until(lambda: sim.primary() is not old and sim.serving(), 5, "a takeover")
        sim.run_for(1)

    def stop(self, *names):
        self.down |= {name: self.sim.faults.kill(self.sim.machines[name]) for name in names if name not in self.down}

    def start(self, *names):
        for name in names:
            self.down.pop(name)()

    def recover(self, leader=None, without=None, folders=None):
        sim = self.sim
        self.stop(*sim.machines)
        for name, folder in (folders or {}).items():
            sim.machines[name].folder.contents = folder
            sim.watch.give_up()
        cut = [sim.faults.cut_from_records(each) for name, each in sim.machines.items() if leader not in (None, name)]
        self.start(*(name for name in sim.machines if name != without))
        sim.run_for(1)
        sim.faults.go_on_without(*filter(None, [without]))
        if leader is not None:
            sim.machines[leader].node.recover(0)
        sim.run_until(sim.serving, 10, "a recovery")
        assert leader in (None, sim.primary().name)
        for repair in cut:
            repair()
        sim.run_for(0.5)

    def erase(self, number, *names):
        self.sim.erasures.begin("probe")
        for name in names:
            self.sim.machines[name].node.erasures.add(owner("probe") + number.to_bytes(8))
        self.sim.run_for(0.01)

    def assert_kept(self, cell=0):
        copies = [machine.node.copies[cell].table.get(SESSION) for machine in self.sim.members(cell)]
        assert self.text and all(copy.tokens[: len(self.text)].tolist() == self.text for copy in copies)

    def _leave(self, probe):
        probe.send(wire.Leave())
        self.sim.run_for(0.2)
        probe.link.close()
        for ack in probe.all(wire.Ack):  # after a handover, the reply is sent again from its start
            known = self.text[ack.position : ack.position + len(ack.tokens)]
            assert ack.position <= len(self.text) and ack.tokens[: len(known)] == known
            self.text += ack.tokens[len(known) :]
        return [error.code for error in probe.all(wire.Error)]


@pytest.mark.parametrize("leader", SERVERS)
def test_a_tail_that_was_never_shown_gains_no_rank_from_a_prefix_that_was_resumed(leader, monkeypatch):
    monkeypatch.setattr("draftcell.lab.sim.wavering.CHANCE", 1)
    history = History()
    history.ask(0.5)
    history.die_with_a_tail()
    resumed_at = len(history.text)
    history.ask(0.5, once_admitted=lambda: history.stop("s3"))
    assert len(history.text) > resumed_at
    for name in {"s1", "s2"} - {leader}:
        history.sim.machines[name].folder.sync_s = 0.05  # so the two stale copies meet first
    history.recover(leader)
    history.assert_kept()


@pytest.mark.parametrize("stopped", [False, True])
def test_a_reply_that_expired_and_was_asked_again_in_one_epoch_beats_its_longer_first_text(stopped):
    history = History()
    history.ask(3)
    first = history.text
    history.stop("s3")
    history.sim.run_for(RETENTION_S + 5)
    history.ask_again(1)
    assert first[: len(history.text)] != history.text
    history.recover() if stopped else history.start("s3")
    history.sim.run_for(3)
    history.assert_kept()


def test_the_tails_of_two_dead_primaries_both_lose():
    history = History(servers=5)
    history.ask(0.5)
    history.die_with_a_tail()
    history.die_with_a_tail()
    shown = len(history.text)
    history.ask(0.5)
    assert len(history.text) > shown  # or a tail would only continue her text, and might be kept
    saved = stored(history.sim, LONG)
    history.recover()
    history.assert_kept()
    assert stored(history.sim, LONG) == saved


@pytest.mark.parametrize(("ahead", "stopped"), [("epoch", False), ("epoch", True), ("date", False)])
def test_a_stale_copy_from_an_epoch_that_was_forgotten_loses_to_what_was_shown_since(ahead, stopped):
    history = History(servers=3)
    sim, records = history.sim, dict(history.sim.store.values)
    for machine in sim.machines.values():
        machine.date_error_s = BIRTH_DATE_S * (ahead == "date")
    history.recover(without="s0" if ahead == "epoch" else None)
    history.recover()
    history.ask(4)
    stale, forgotten = history.text, sim.record(0).epoch
    history.stop(*sim.machines)
    sim.store.restore(records)
    for machine in sim.machines.values():
        machine.date_error_s = 0
    history.recover(without="s2", folders={"s0": {}, "s1": {}})
    history.ask_again(2)
    assert (sim.record(0).epoch < forgotten) == (ahead == "epoch") and stale[: len(history.text)] != history.text
    history.recover() if stopped else history.start("s2")
    sim.run_for(6)
    history.assert_kept()


def test_a_recovery_from_blank_disks_outranks_a_forgotten_term_that_the_cell_has_since_taken_up():
    history = History(servers=3)
    sim, records = history.sim, dict(history.sim.store.values)
    for machine in sim.machines.values():
        machine.date_error_s = BIRTH_DATE_S
    history.recover()
    history.ask(1)
    history.stop(*sim.machines)
    sim.store.restore(records)
    for machine in sim.machines.values():
        machine.date_error_s = 0
    history.recover(without="s2", folders={"s0": {}, "s1": {}})
    history.start("s2")
    sim.run_for(3)
    history.ask(3)
    stale = history.text
    history.recover(without="s2", folders={"s0": {}, "s1": {}})  # this time the store forgets nothing
    history.ask_again(2)
    assert stale[: len(history.text)] != history.text
    history.recover()
    history.assert_kept()


def test_a_second_erasure_takes_what_was_asked_after_an_unfinished_first():
    history = History()
    history.ask(0.5)
    history.stop("s3")
    history.erase(1, *SERVERS[:3])
    history.ask_again(0.5)
    history.assert_kept()
    history.erase(2, *SERVERS[:3])
    history.recover()
    assert history.ask(1) == ["unknown_session"] and holders(history.sim, LONG) == []


def test_an_erasure_that_is_finished_later_spares_what_was_asked_in_between():
    history = History()
    history.ask(2)
    history.stop("s3")
    history.erase(1, *SERVERS[:3])
    history.ask_again(0.5)
    history.recover()
    history.erase(1, *SERVERS)
    history.assert_kept()


@pytest.mark.parametrize("told", SERVERS)
def test_a_move_does_not_outrun_an_erasure_that_one_server_has_heard_of(told):
    history = History(cells=2)
    history.ask(0.5)
    history.erase(1, told)
    assert history.ask(2, cell=1, from_cell=0) == ["unknown_session"]
    assert holders(history.sim, LONG) == []


def test_a_move_carries_the_erasures_that_its_session_names_and_starts_its_age_again():
    history = History(cells=2)
    history.erase(1, *SERVERS)
    history.ask(0.5)
    history.sim.run_for(RETENTION_S - 3)
    assert history.ask(0.5, cell=1, from_cell=0) == []
    history.recover()
    history.sim.run_for(RETENTION_S - 3)
    history.assert_kept(cell=1)
    history.sim.run_for(5)  # the move used the old cell's copy too
    assert stored(history.sim, LONG) is None


def test_a_disk_that_was_given_up_brings_nothing_back_after_the_retention():
    history = History()
    old = dict(zip(SERVERS[:3], backups(history.sim), strict=False))
    history.recover()
    history.ask(0.5)
    history.recover(without="s3", folders=old)
    history.sim.run_for(RETENTION_S + 2)
    assert holders(history.sim, LONG) == ["s3"]
    history.start("s3")
    history.sim.run_for(3)
    assert holders(history.sim, LONG) == []
