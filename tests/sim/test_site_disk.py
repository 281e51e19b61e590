"""Cells with a disk on site. Each history holds on the real code, and fails once a mutant is planted in it."""

import pytest
from msgspec.structs import replace
from planted import BUGS, planted
from sim.test_expiry_by_line import QUIET
from sim.test_scripted_histories import RETENTION_S
from sim.test_vouching import Doubted
from simulated import LONG, Probe, epochs, events, fleet, flowing, longest_gap_s, read_at_once, running, scenario

from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.served import served_by
from draftcell.lab.sim.wavering import WaveringTrial
from draftcell.lab.sim.world import ViolationError
from draftcell.pool.forecast import LEG_S
from draftcell.protocol import phone as wire
from draftcell.replication import claims, quorum
from draftcell.replication.census import Census
from draftcell.replication.inheritance import Inheritance, vouchers
from draftcell.replication.site import Site
from draftcell.settings import ControlSettings, cell_urls

HOME, DISK = SITE = "s0", "s0-disk"
STATIONS = [{"server": 0, "site_disk": True}]
STAYERS = {"count": 6, "reply_tokens": 3000}


def sited(*groups, **keys):
    return running(*(groups or [STAYERS]), **{"servers": 5, "stations": STATIONS} | keys)


def cut(sim):
    return sim.faults.inject_into("backhaul_cut", [sim.machines[HOME]])


def leaders(sim):
    return [name for name, machine in sim.machines.items() if 0 in served_by(machine)]


@pytest.mark.parametrize(("has_text", "most_s"), [(False, 0.3), (True, 0.3 + LEG_S)])
def test_a_cut_costs_one_short_wait_and_no_epoch(has_text, most_s, monkeypatch):
    if not has_text:
        read_at_once(monkeypatch)
    sim = sited(fixed_ms=20)
    assert sim.record(0).site == SITE and len(sim.record(0).standbys) == 3
    cut_s, heal = sim.now_s, cut(sim)
    sim.run_for(15)
    status = sim.primary().status(0)
    assert (status.standbys, status.site_alone, status.missing) == ([DISK], True, [])
    assert "site" in {concern.cause for concern in sim.primary().node.concerns()}
    Probe(sim).ask(LONG)  # with no vouch
    heal()
    sim.settle()
    assert longest_gap_s(sim, cut_s) < most_s and epochs(sim) == 1 and not sim.primary().status(0).site_alone
    sim.conclude()


def test_a_site_takes_back_its_lent_sessions_in_time_and_goes_on_admitting():
    verifier = {"max_batch": 8, "fixed_ms": 20, "prefill_token_ms": 0.5}
    riders = {"count": 40, "prompt_bytes": 1200, "reply_tokens": 3000, "join_s": [0, 8]}
    sim = fleet(
        verifier, riders, riders | {"cell": 0, "count": 4, "join_s": 20}, servers=5, lend=True, stations=STATIONS
    )
    sim.run_for(14)
    placement = sim.primary().node.cells[0].service.scheduler.placement
    assert placement.away
    heal = cut(sim)
    sim.run_for(10)
    assert not placement.away and len(flowing(sim)) == 44
    heal()
    sim.conclude()


def test_no_phone_is_sent_to_the_disk_and_it_holds_no_other_cell():
    sim = sited(2, 2, 2, 2, 2)
    url, status = sim.fleet.phone_url(sim.fleet.server(DISK)), Probe(sim).wait_for(wire.Status)
    assert url not in (*status.servers, *cell_urls(sim.fleet, 0)) and len(status.servers) == 3
    assert list(sim.machines[DISK].node.cells) == [0] and not sim.machines[DISK].node.concerns()
    assert not [row for row in events(sim, "batch") if row["server"] == sim.machines[DISK].number]


@pytest.mark.parametrize("lost", [[HOME], [DISK], SITE])
def test_a_site_that_restarts_while_it_is_cut_off_serves_in_doubt_until_the_backhaul_is_back(lost):
    sim = sited()
    heal = cut(sim)
    sim.run_for(4)
    sim.faults.inject_into("power_loss", [sim.machines[name] for name in lost])()
    back_s = sim.now_s
    sim.run_for(6)
    assert sim.primary().status(0).missing == ["s1", "s2", "s3", "s4"] and leaders(sim) == [HOME]
    assert len(flowing(sim)) == 6 and longest_gap_s(sim, back_s) < 5
    heal()
    sim.settle()
    sim.conclude(waits_from_s=back_s + 3)


@pytest.mark.parametrize("store_back", [False, True])
def test_the_disk_restarts_when_the_sites_term_has_met_some_servers_but_is_not_yet_stored(store_back):
    sim = sited()
    sim.faults.inject("kill", sim.machines["s4"])
    sim.store.swap_late = lambda *swap: None
    mend = sim.faults.inject("etcd_down")
    others = [sim.faults.pause(sim.machines[name]) for name in ("s1", "s2", "s3")]
    sim.faults.inject_into("kill", [sim.machines[HOME]])()
    sim.run_for(4)
    for resume in others:
        resume()
    sim.run_for(3)
    assert sim.primary().status(0).missing == ["s4"]
    sim.faults.inject("kill", sim.machines[DISK])()
    if store_back:
        mend()
    sim.run_for(5)
    assert len(flowing(sim)) == 6


def test_a_cut_brings_home_a_cell_that_was_away():
    sim = sited()
    sim.faults.inject("kill")()
    sim.run_until(lambda: leaders(sim) not in ([], [HOME]), 5, "a takeover")
    sim.run_for(1.5)
    heal = cut(sim)
    sim.run_for(8)
    assert leaders(sim) == [HOME]
    heal()
    sim.settle()
    sim.conclude()


@pytest.mark.parametrize("lost", [[HOME], [DISK], [HOME, "s1"], [DISK, "s1"]])
def test_failovers_leave_no_doubt(lost):
    sim = sited()
    repair = sim.faults.inject_into("kill", [sim.machines[name] for name in lost])
    sim.run_for(6)
    assert len(flowing(sim)) == 6 and not sim.record(0).unmerged
    repair()
    sim.settle()
    sim.conclude()


def test_the_disk_restarts_while_the_home_is_dead():
    sim = sited()
    sim.faults.inject("kill")
    sim.run_for(6)
    sim.faults.inject("kill", sim.machines[DISK])()
    sim.run_for(4)
    assert len(flowing(sim)) == 6 and sim.record(0).unmerged == (HOME,)


@pytest.mark.parametrize("dead", [[], ["s4"]])
@pytest.mark.parametrize(("back", "full"), [SITE, SITE[::-1]])
def test_one_machine_returns_after_the_others_disk_has_filled(back, full, dead):
    sim = sited(STAYERS | {"count": 2}, for_s=3)
    start, *_ = [sim.faults.inject("kill", sim.machines[name]) for name in (back, *dead)]
    sim.run_for(3)
    sim.faults.inject("full_disk", sim.machines[full])
    assert not flowing(sim, 4)
    start()
    sim.run_for(5)
    assert len(flowing(sim, 0.9)) == 2 and list(sim.record(0).unmerged) == dead


def test_a_home_whose_disk_is_full_leaves_the_recovery_to_another_however_long_all_have_waited():
    sim = sited(STAYERS | {"count": 2}, for_s=3)
    start = sim.faults.inject("kill", sim.machines[DISK])
    sim.run_for(3)
    sim.faults.inject("full_disk")
    sim.run_for(8)
    heal = sim.faults.cut([(DISK, name) for name in sim.machines if name not in SITE])  # so the home hears it first
    start()
    sim.run_for(1.5)
    assert sim.record(0).primary.name != HOME
    heal()
    sim.run_for(2)
    assert len(flowing(sim, 0.9)) == 2


def test_a_cell_whose_record_lists_only_the_site_is_recovered_elsewhere():
    sim = sited()
    heal = sim.faults.cut([(a, b) for a in sim.machines for b in sim.machines if (a in SITE) != (b in SITE)])
    sim.run_for(8)
    assert sim.record(0).names == list(SITE)
    sim.faults.inject("kill")
    heal()
    sim.run_for(6)
    assert len(flowing(sim)) == 6 and sim.record(0).unmerged == (HOME,)


def test_a_drained_disk_is_no_longer_counted_on():
    sim = sited()
    sim.machines[DISK].node.drain()
    sim.run_until(sim.machines[DISK].node.drained, 8, "the drain")


def test_the_home_restarts_after_a_recovery_elsewhere_while_its_disk_is_drained():
    sim = sited(STAYERS | {"count": 2}, for_s=3)
    sim.machines[DISK].node.drain()
    sim.run_until(sim.machines[DISK].node.drained, 8, "the drain")
    mend = sim.faults.inject("full_disk")
    sim.run_until(lambda: sim.record(0).quorum, 8, "a recovery")
    sim.run_for(0.2)
    sim.faults.inject("kill", sim.machines[HOME])()
    mend()
    sim.run_for(5)
    assert len(flowing(sim, 0.9)) == 2


def test_a_site_that_loses_both_machines_waits_until_one_is_replaced():
    sim = sited()
    start_home, start_disk = (sim.faults.inject("wipe", sim.machines[name]) for name in SITE)
    sim.watch.give_up()
    sim.run_for(4)
    assert not flowing(sim) and "so one must start" in sim.describe()
    sim.faults.go_on_without(HOME)
    sim.run_for(3)
    assert not flowing(sim) and sim.record(0).primary.name == HOME
    start_disk()
    sim.run_for(3)
    assert len(flowing(sim)) == 6
    sim.faults.go_on_without(HOME)
    sim.run_for(3)
    assert len(flowing(sim)) == 6 and (sim.record(0).site, sim.record(0).unmerged) == (SITE, ())
    start_home()
    sim.settle()


def test_one_that_was_then_taken_out_of_the_fleet_needs_an_entry_back_for_a_moment():
    sim = sited()
    start_home, _ = (sim.faults.inject("wipe", sim.machines[name]) for name in SITE)
    sim.watch.give_up()
    moved = replace(sim.fleet, cells=(replace(sim.fleet.cells[0], home="s1", site_disk=None),))

    def without(*names):
        sim.reload(replace(moved, servers=tuple(each for each in moved.servers if each.name not in names)))
        sim.run_for(3)

    without(*SITE)
    assert not sim.serving() and "put one entry back" in sim.describe()
    without(DISK)
    start_home()
    sim.run_until(sim.serving, 8, "a recovery")
    sim.faults.go_on_without(DISK)
    sim.run_for(8)
    without(*SITE)
    sim.faults.inject("kill", sim.machines[HOME])
    sim.run_for(5)
    assert sim.serving() and sim.record(0).site == sim.record(0).unmerged == ()


def test_a_reload_takes_the_disk_away_and_gives_it_back():
    sim = sited()
    before = sim.fleet
    for cells in (replace(before.cells[0], site_disk=None),), before.cells:
        sim.reload(replace(before, cells=cells))
        sim.run_for(3)
        assert sim.record(0).site == cells[0].site and (DISK in sim.record(0).names) == bool(cells[0].site)
    assert epochs(sim) == 1
    sim.conclude()


def test_a_hub_with_workers_keeps_all_of_its_cells():
    station = {"server": 0, "cells": [0, 5, 6], "site_disk": True, "verifier": {"max_batch": 128}}
    sim = sited(*(STAYERS | {"cell": cell} for cell in (0, 5, 6)), stations=[station], hardware=Hardware(cores=4))
    assert len(sim.machines[HOME].nodes) == 3
    heal = cut(sim)
    sim.run_for(4)
    assert len(flowing(sim)) == 18
    sim.faults.inject_into("power_cut", [sim.machines[HOME]])()
    sim.run_for(5)
    assert len(flowing(sim)) == 18
    heal()
    sim.run_until(lambda: not any(sim.record(cell).unmerged for cell in (0, 5, 6)), 10, "the doubts to end")


@pytest.mark.parametrize("stations", [[], STATIONS])
def test_a_standby_that_dies_during_a_break_in_the_stores_connections_is_replaced(stations):
    sim = sited(servers=6, stations=stations)
    repair = sim.faults.inject("etcd_down")
    sim.faults.inject("kill", sim.machines["s1"])
    sim.run_for(3)
    repair()
    sim.run_until(lambda: {"s2", "s3"} <= set(sim.record(0).names), 4, "another standby to be listed")
    sim.run_for(6)
    sim.faults.inject("kill")
    sim.run_for(5)
    assert len(flowing(sim)) == 6 and not sim.record(0).unmerged
    sim.conclude()


class Sited(Doubted):
    def __init__(self, stations=STATIONS, servers=5):
        plan = scenario(QUIET | {"cell": 0}, servers=servers, retention_s=RETENTION_S, stations=stations)
        self.sim = WaveringTrial(plan, ControlSettings(), Hardware(), seed=1)
        self.sim.run_for(4)
        self.text, self.down = [], {}

    def apart(self, *names):
        """Those servers reach only each other, and phones reach everyone."""
        machines = self.sim.machines
        return self.sim.faults.cut([(a, b) for a in machines for b in machines if (a in names) != (b in names)])

    def site_alone(self):
        sim = self.sim
        repairs = [self.apart(*SITE), *(sim.faults.cut_from_records(sim.machines[name]) for name in SITE)]
        return lambda: [repair() for repair in repairs]

    def away(self):
        """Another server leads, and lists the disk but not the home."""
        self.stop(HOME)
        self.sim.run_for(6)
        assert leaders(self.sim) in (["s1"], ["s2"])  # they rank alike, so the first claim to reach the store wins
        assert DISK in self.sim.record(0).names and HOME not in self.sim.record(0).names
        self.ask(0.5)

    def one_leader(self, for_s):
        for _ in range(10 * for_s):
            self.sim.run_for(0.1)
            assert len(leaders(self.sim)) < 2


def test_a_home_that_is_restored_with_a_shorter_retention_expires_nothing_early():
    sim = sited({"count": 1, "reply_tokens": 5, "think_s": 900})
    sim.run_for(20)
    heal, settings, sim.fleet = cut(sim), sim.fleet, replace(sim.fleet, retention_s=15)
    sim.faults.inject_into("kill", [sim.machines[HOME]])()
    sim.run_for(20)
    assert leaders(sim) == [HOME] and sim.primary().node.resources.fleet.retention_s == 15
    assert [len(sim.machines[name].node.copies[0].table) for name in SITE] == [1, 1]
    sim.reload(settings)
    heal()
    sim.settle()
    sim.conclude()


def the_site_begins_a_term_while_another_server_leads():
    history = Sited()
    history.away()
    history.site_alone()
    history.sim.run_for(2)
    history.start(HOME)
    history.one_leader(6)
    assert leaders(history.sim) == [HOME]
    assert history.request(vouch=True) == "served"


def the_home_is_cut_off_from_its_disk():
    history = Sited()
    history.ask(0.5)
    history.apart(HOME)
    history.sim.faults.cut_from_records(history.sim.machines[HOME])
    probe = Probe(history.sim)
    probe.send(wire.Ask(1, replace(LONG, seed=1)))
    history.sim.run_for(4)
    assert not probe.all(wire.Admit) and leaders(history.sim) in (["s1"], ["s2"])


def the_site_restarts_on_old_disks():
    history = Sited()
    history.ask(0.5)
    folders = history.backups()
    history.ask(0.5)
    heal = history.site_alone()
    history.stop(*SITE)
    for name in SITE:
        history.sim.machines[name].folder.contents = folders[name]
    history.start(*SITE)
    history.sim.run_for(4)
    assert [history.request(0), history.request(vouch=True)] == ["wait"] * 2
    heal()
    history.sim.settle()
    assert history.request(0) == "served"


def the_disk_forgets_the_sites_term_and_meets_the_old_primary():
    history = Sited()
    history.away()
    sim, old = history.sim, history.backups()[DISK]
    others = [sim.faults.pause(sim.machines[name]) for name in ("s1", "s2", "s3", "s4")]
    heal = sim.faults.cut_from_records(sim.machines[HOME])
    history.start(HOME)
    sim.run_for(3)
    assert history.request(vouch=True) == "served"
    history.stop(*SITE)
    sim.machines[DISK].folder.contents = old
    heal()
    history.start(DISK)
    sim.run_for(1)
    for resume in others:
        resume()
    sim.run_for(5)
    assert history.request(0) == "wait"
    history.start(HOME)
    sim.settle()
    assert history.request(0) == "served"


def test_a_takeover_that_hears_the_disk_only_after_it_has_restarted_ends_in_doubt():
    """The last tokens are on the site alone, and the disk then forgets them."""
    history = Sited()
    history.ask(0.5)
    sim, old = history.sim, history.backups()[DISK]
    heal = history.site_alone()
    history.ask(1)
    history.stop(HOME)
    sim.store.on_change, recorded = lambda cell, value: (recorded(cell, value), forget()), sim.store.on_change

    def forget():
        sim.store.on_change = recorded
        history.stop(DISK)
        sim.machines[DISK].folder.contents = old
        history.start(DISK)

    heal()
    sim.run_for(8)
    assert history.request(0) == "wait"


def a_site_that_was_declared_off_starts_again_with_empty_folders():
    history = Sited()
    sim, records = history.sim, dict(history.sim.store.values)
    history.stop(*SITE)
    sim.run_for(2)
    with pytest.MonkeyPatch.context() as earlier:
        earlier.setattr(claims.Poll, "site", ())  # 0.5.0 let an operator give up both
        sim.faults.go_on_without(*SITE)
        history.served()
    history.apart(*SITE)
    for name in SITE:
        sim.machines[name].folder.contents = {}
    sim.store.restore(records)
    for name in sim.machines.keys() - SITE:
        sim.faults.cut_from_records(sim.machines[name])
    history.start(*SITE)
    history.one_leader(5)


def the_site_has_not_heard_of_a_reload_that_takes_its_disk_away():
    history = Sited()
    history.away()
    sim = history.sim
    edited = replace(sim.fleet, cells=(replace(sim.fleet.cells[0], site_disk=None),))
    for name in sim.machines.keys() - SITE:
        sim.machines[name].node.reload(edited)
    old = history.backups()[DISK]
    sim.run_for(3)
    history.site_alone()
    history.stop(DISK)
    sim.machines[DISK].folder.contents = old
    history.start(*SITE)
    history.one_leader(6)
    assert leaders(sim) == [HOME]


def the_home_is_restored_after_a_reload_that_its_disk_missed():
    history = Sited()
    sim, before, old = history.sim, history.sim.fleet, history.backups()[HOME]
    history.stop(DISK)
    sim.reload(replace(before, cells=(replace(before.cells[0], site_disk=None),)))
    sim.run_for(4)
    history.stop(HOME)
    sim.run_for(3)
    history.site_alone()
    sim.machines[HOME].folder.contents, sim.fleet = old, before  # the folder has the settings too
    history.start(*SITE)
    history.one_leader(5)
    assert leaders(sim) == [HOME]


def a_standby_wakes_with_a_claim_that_the_store_has_lost(stations=(), disk_first=False):
    """Its primary has listed others meanwhile, and the servers that it would merge have dropped out."""
    history = Sited(stations, servers=6)
    history.ask(1)
    sim, records, record = history.sim, dict(history.sim.store.values), history.sim.record(0)
    claimant, dropped = sim.machines["s1"], ["s2", "s3", *[DISK] * bool(stations)]
    repairs = [history.apart(name) for name in ["s1", *dropped[: 2 * bool(stations)]]]
    replica, stored = claimant.node.cells[0].replica, claimant.node.cells[0].context.stored
    listed = tuple(member for member in record.members if member != claimant.member)
    claimed = replace(record, epoch=2, version=record.version + 1, primary=claimant.member, standbys=listed)
    stored.swap(claimed, lambda landed: replica._won(claims.EpochClaim(claimed, "", era=stored.reading.era)), print)
    sim.run_until(lambda: claimant.status(0).role == "primary" and replica.role.membership.read_back, 1, "its claim")
    for name in "s1", *dropped:
        sim.faults.cut_from_records(sim.machines[name])
    sim.store.restore(records)
    sim.run_until(lambda: sim.store.values != records, 5, "the primary to list others")
    history.apart("s1", *dropped)
    sim.run_for(3)
    if disk_first:
        repairs.pop(0)()
        sim.run_until(lambda: DISK not in replica.role._inheritance.awaited, 2, "the disk to be merged")
    for repair in repairs:
        repair()
    history.one_leader(8)


def only_the_disk_has_heard_that_a_claim_is_barred():
    a_standby_wakes_with_a_claim_that_the_store_has_lost(STATIONS, disk_first=True)


def test_a_barred_claim_is_not_served_if_all_of_its_links_return_together():
    a_standby_wakes_with_a_claim_that_the_store_has_lost(STATIONS)


ANY_PROCESS = (Site._trusted, " and each.member in (*known, each.stand_in)", "")
AWAY = "record.site and name not in record.site"

# By the model's name where it has one: the history that catches it, and its edits.
MUTANTS = {
    "write-off-site": (
        the_site_begins_a_term_while_another_server_leads,
        (quorum.confirmed, "if record.site and", "if False and"),
        (Site.silent, "bool(self.needed)", "False"),
    ),
    "home-alone": (
        the_home_is_cut_off_from_its_disk,
        (quorum.confirmed, "    return seq", "    return 2**62 if records[0].primary.name in records[0].site else seq"),
    ),
    "site-sure": (the_site_restarts_on_old_disks, (Census.want, "(*awaited, *self._off_site)", "tuple(awaited)")),
    "list-off-site": (the_disk_forgets_the_sites_term_and_meets_the_old_primary, ANY_PROCESS),
    "heir-off-site": (only_the_disk_has_heard_that_a_claim_is_barred, (vouchers, AWAY, "False")),
    "site-unrecorded": (
        a_site_that_was_declared_off_starts_again_with_empty_folders,
        (claims.on_site, "not any(each.whole or each.damaged for each in there.values())", "False"),
    ),
    "site-dropped-unasked": (
        the_site_has_not_heard_of_a_reload_that_takes_its_disk_away,
        (Site.to_name, "if both and (dropped or not self.needed)", "if True"),
    ),
    "site-dropped-by-one": (the_home_is_restored_after_a_reload_that_its_disk_missed, (Site.to_name, "both and ", "")),
    "unbarred": (
        a_standby_wakes_with_a_claim_that_the_store_has_lost,
        (Inheritance.merged, " and not theirs.barred", ""),
    ),
}


@pytest.mark.parametrize("mutant", MUTANTS)
def test_a_history_holds_and_catches_its_mutant(mutant, monkeypatch):
    history, *edits = MUTANTS[mutant]
    history()
    monkeypatch.setitem(BUGS, mutant, edits)
    with planted(mutant), pytest.raises((AssertionError, ViolationError)):
        history()


@pytest.mark.parametrize("restored", [SITE, SITE[:1]], ids=["both", "the home"])
def test_a_cut_off_site_uses_an_epoch_again_only_if_both_of_its_folders_have_forgotten_it(restored):
    sim, epochs = sited({"count": 1, "reply_tokens": 5, "think_s": 900}), []
    machines = [sim.machines[name] for name in SITE]
    cut(sim)
    backups = {name: sim.machines[name].folder.copy() for name in restored}
    for contents in ({}, backups):
        start = sim.faults.inject_into("kill", machines)
        for name, held in contents.items():
            sim.machines[name].folder.contents = held
        start()
        sim.run_for(5)
        assert leaders(sim) == [HOME]
        epochs.append(machines[0].status(0).epoch)
    assert (epochs[0] == epochs[1]) == (restored == SITE)


def test_the_watch_excuses_no_epoch_that_a_folder_of_the_site_remembers(monkeypatch):
    sim = sited({"count": 1, "reply_tokens": 3000})
    home, _ = machines = [sim.machines[name] for name in SITE]
    cut(sim)
    backup = home.folder.copy()
    sim.faults.inject_into("kill", machines)()
    sim.run_for(6)
    epoch = home.status(0).epoch
    monkeypatch.setitem(BUGS, "same-epoch", [(claims._claim, "epoch=epoch", f"epoch={epoch}")])
    with planted("same-epoch"), pytest.raises(ViolationError, match="both served"):
        start, home.folder.contents = sim.faults.inject_into("kill", machines), backup
        start()
        sim.run_for(6)  # the disk declines that epoch, so the script speaks for the home
        home.tap(wire.encode(wire.Hello(wire.VERSION, 0, "ada")), wire.encode(wire.Status(epoch, True, [], 0)), True)
