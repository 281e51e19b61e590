"""A whole zone is lost, with its disks."""

import pytest
from msgspec.structs import replace
from simulated import events, flowing, running

from draftcell.admin.overview import overview


def stations(zones):
    return [{"server": number, "zone": zone} for number, zone in enumerate(zones)]


def rezoned(fleet, zones):
    servers = (replace(server, zone=zone) for server, zone in zip(fleet.servers, zones, strict=True))
    return replace(fleet, servers=tuple(servers))


def lose(sim, zone, kind="wipe"):
    machines = [machine for name, machine in sim.machines.items() if sim.fleet.zone_of(name) == zone]
    return sim.faults.inject_into(kind, machines)


def warnings(sim):
    """What `draftcell status` says of zones."""
    answers = {name: machine.node.status() for name, machine in sim.machines.items() if machine.process.alive}
    return [line for line in overview(sim.fleet, answers).causes if "would stop" in line]


def member_zones(sim):
    return "".join(sorted(sim.fleet.zone_of(name) for name in sim.record(0).names))


@pytest.mark.parametrize("lost", "XY")
@pytest.mark.parametrize(("zones", "standbys"), [("XXXXXXXXYYZZ", 2), ("XXXYYY", 2), ("XXXYYY", 1)])
def test_a_cell_keeps_every_promise_through_the_loss_of_any_zone(zones, standbys, lost):
    sim = running(4, servers=len(zones), stations=stations(zones), standbys=standbys)
    assert not warnings(sim)
    repair = lose(sim, lost)
    sim.run_for(8)
    assert sim.serving() and lost not in member_zones(sim)
    repair()
    sim.settle()
    sim.conclude()


def test_a_dead_standby_is_replaced_from_its_own_zone_and_not_from_the_primarys():
    sim = running(2, servers=9, stations=stations("XXXYYYZZZ"))
    sim.faults.inject("kill", sim.members()[1])
    sim.run_for(5)
    assert member_zones(sim) == "XYZ"
    sim.conclude()


def test_zones_that_are_added_to_a_running_fleet_take_effect_and_status_says_when():
    sim = running(4, servers=12)
    assert not warnings(sim)
    sim.reload(rezoned(sim.fleet, "XXXXYYYYZZZZ"))
    sim.run_for(0.001)
    reason = "that zone has the primary and every standby in step, so text could be lost too"
    assert warnings(sim) == [f"cell 0 would stop: if zone X were lost, since {reason}"]
    sim.run_until(lambda: not warnings(sim), 3, "the copies to be spread")
    repair = lose(sim, "X")
    sim.run_for(8)
    assert sim.serving()
    repair()
    sim.settle()
    sim.conclude()


def test_status_names_a_zone_that_the_fleet_cannot_do_without():
    sim = running(1, servers=3, stations=stations("XYY"), for_s=1)
    reason = "fewer than two of its servers are up outside that zone"
    assert warnings(sim) == [f"cell 0 would stop: if zone Y were lost, since {reason}"]


def test_status_names_the_zone_of_the_only_verifier_that_a_cell_may_use():
    servers = stations("ABCDEFGHIJ")
    bare = [each if each["server"] in (1, 9) else each | {"verifier": {"absent": True}} for each in servers]
    sim = running(1, servers=10, stations=bare, lend=False, for_s=3)
    assert warnings(sim) == [
        "cell 0 would stop: if zone B were lost, since every verifier that it may use is in that zone"
    ]


def test_status_names_the_zone_that_has_every_verifier():
    bare = [station | {"verifier": {"absent": True}} for station in stations("XYZ")]
    sim = running(1, servers=5, stations=bare + stations("XYZRR")[3:], lend=True, for_s=3)
    assert warnings(sim) == ["cell 0 would stop: if zone R were lost, since every verifier that is up is in that zone"]


def outside_copies_lack(sim, zone):
    """How many acknowledged tokens no server outside that zone has."""
    shown = {}
    for row in events(sim, "ack"):
        shown[row["session"]] = max(shown.get(row["session"], 0), row["position"] + len(row["tokens"]))
    tables = [
        machine.node.copies[0].table
        for name, machine in sim.machines.items()
        if sim.fleet.zone_of(name) != zone and 0 in machine.node.copies
    ]
    lacking = 0
    for session, count in shown.items():
        copies = filter(None, (table.get(bytes.fromhex(session)) for table in tables))
        lacking += max(count - max((len(copy.tokens) for copy in copies), default=0), 0)
    return lacking


@pytest.mark.parametrize("kind", ["pause", "isolate"])
@pytest.mark.parametrize("apart_s", [0, 0.5])
@pytest.mark.parametrize("zones", ["XXYYZZ", "XXXYYYZZZ", "XXXYYY"])
def test_every_token_is_saved_outside_the_primarys_zone_while_both_standbys_are_replaced(zones, apart_s, kind):
    sim = running(4, servers=len(zones), stations=stations(zones))
    _, first, second, *_ = sim.members()
    repairs = [sim.faults.inject(kind, first)]
    sim.run_for(apart_s)
    repairs.append(sim.faults.inject(kind, second))
    for _ in range(60):
        sim.run_for(0.05)
        assert outside_copies_lack(sim, "X") == 0
    assert len(flowing(sim)) == 4
    for repair in repairs:
        repair()
    sim.settle()
    sim.conclude()


def test_the_primarys_zone_is_lost_with_its_disks_just_after_both_standbys():
    sim = running(4, servers=6, stations=stations("XXYYZZ"))
    standbys, began_s = sim.members()[1:3], sim.now_s
    repair = sim.faults.inject_into("power_loss", standbys)
    sim.run_until(lambda: events(sim, "ack", began_s + 0.25), 2, "acks to go on")
    sim.run_for(0.2)
    return_of_the_zone = lose(sim, "X")
    assert outside_copies_lack(sim, "X") == 0
    repair()
    return_of_the_zone()
    sim.settle()
    sim.conclude()


@pytest.mark.parametrize("lost", "YZ")
def test_acks_need_no_swap_to_go_on_without_a_standbys_zone(lost):
    """That zone may have had etcd's leader, so the reserve stays beside the primary."""
    sim = running(4, servers=6, stations=stations("XXYYZZ"))
    heal = sim.store.cut_off(None)
    repair = lose(sim, lost, "pause")
    assert len(flowing(sim)) == 4
    heal()
    repair()
    sim.settle()
    sim.conclude()


@pytest.mark.parametrize("kind", ["kill", "pause"])
@pytest.mark.parametrize("apart_s", [0.5, 5])
@pytest.mark.parametrize("standby", [1, 2])
def test_acks_go_on_without_a_standby_and_then_the_spare_while_the_store_is_down(standby, apart_s, kind):
    """The swap that lists the spare in that standby's place may yet land, so acks must honour both records."""
    sim = running(4, servers=6, stations=stations("XXYYZZ"))
    first, spare = sim.members()[standby], sim.machines["s3"]
    assert spare.node.copies[0].table and "s3" not in sim.record(0).holders
    mend = sim.faults.inject("etcd_down")
    repairs = [sim.faults.inject(kind, first)]
    sim.run_for(apart_s)
    repairs.append(sim.faults.inject(kind, spare))
    sim.run_for(0.5)
    assert len(flowing(sim, 1)) == 4
    mend()
    sim.run_for(5)
    assert len(flowing(sim)) == 4 and {first.name, spare.name}.isdisjoint(sim.record(0).names)
    for repair in repairs:
        repair()
    sim.settle()
    sim.conclude()
