"""Engines with one fingerprint, each of which agrees with itself, and which do not agree with each other."""

from functools import partial
from itertools import pairwise

import pytest
from msgspec.structs import replace
from simulated import LONG, MODEL_SEED, Probe, events, flowing, running, stored, target
from simulated import fleet as fleet_on

from draftcell.cell.agreement import Agreement
from draftcell.cell.node import Node
from draftcell.lab.check.target import target_reply
from draftcell.models.plugin.rehearsal import REQUESTS
from draftcell.models.standin.hashed import HashVerifier
from draftcell.protocol.greeting import Replies

ODD, ODDER = MODEL_SEED + 1, MODEL_SEED + 2
LONG_REPLIES = {"count": 6, "reply_tokens": [2000, 3000]}


class Engines:
    """Each server's engine is the stand-in with some seed, which stands for the hash of its trial replies too."""

    def __init__(self, monkeypatch):
        self.seeds, self.kept, self.agreed, self.last_release = {}, {}, {}, set()
        monkeypatch.setattr("draftcell.lab.sim.machine.Node", self._node)

    def _node(self, name, *ports):
        node, seed = Node(name, *ports), self.seeds.get(name, MODEL_SEED)
        node.resources.verifier._settings = replace(node.resources.verifier._settings, seed=seed)
        if name not in self.last_release:
            trials = [(request, target_reply(seed, request)) for request in REQUESTS]
            keep = partial(self.kept.__setitem__, name)
            agreed = {"agreed": self.agreed.get(name, 0), "keep_agreed": partial(self.agreed.__setitem__, name)}
            node.compare_engines(Agreement(seed, self.kept.get(name, 0), keep, trials, **agreed))
        return node

    def change(self, sim, name, seed, new_disk=False):
        start = (sim.faults.wipe if new_disk else sim.faults.kill)(sim.machines[name])
        self.seeds[name] = seed
        if new_disk:
            self.kept.pop(name, None)
            self.agreed.pop(name, None)
        start()
        sim.run_for(6)


@pytest.fixture
def engines(monkeypatch):
    return Engines(monkeypatch)


def barred(sim):
    alive = [machine for machine in sim.machines.values() if machine.process.alive]
    return [machine.name for machine in alive if "other trial replies" in machine.node.status().problem]


def waiting_for(sim, name):
    alive = [machine for machine in sim.machines.values() if machine.process.alive]
    return [each.name for each in alive if f"compared with that of {name}" in each.node.status().problem]


@pytest.mark.parametrize("odd", ["s0", "s1", "s2"])
def test_one_odd_server_makes_no_token_and_stops_no_founding_recovery_or_failover(engines, odd):
    engines.seeds[odd] = ODD
    sim = running(LONG_REPLIES, for_s=10)
    assert barred(sim) == [odd]
    assert len(flowing(sim)) == 6
    sim.faults.power_cut()()
    sim.run_for(8)
    assert len(flowing(sim)) == 6
    start = sim.faults.kill(sim.primary())
    sim.run_for(5)
    assert len(flowing(sim)) == 6
    start()
    sim.run_for(5)
    sim.conclude(waits_from_s=sim.now_s)


def test_an_odd_standby_slows_no_failover(engines):
    sim = running(LONG_REPLIES)
    engines.change(sim, "s1", ODD)
    sim.faults.inject("kill")
    sim.run_for(5)
    assert sim.primary().name == "s2"
    sim.conclude()


def test_an_odd_neighbour_checks_no_turn_for_a_packed_cell(engines):
    engines.seeds["s1"] = ODD
    sim = running(LONG_REPLIES | {"count": 40}, servers=4, lend=True, for_s=10)
    assert sim.machines["s1"].node.lender.sequences == 0 < sum(m.node.lender.sequences for m in sim.machines.values())
    sim.conclude()


@pytest.mark.parametrize("new_disk", [False, True])
def test_engines_that_change_one_at_a_time_never_go_on_with_the_saved_replies(engines, new_disk):
    sim = running(LONG_REPLIES)
    for name in ("s2", "s1"):
        engines.change(sim, name, ODD, new_disk)
        assert len(flowing(sim)) == 6
    engines.change(sim, "s0", ODD, new_disk)
    assert barred(sim) == ["s0", "s1", "s2"]
    assert not flowing(sim)
    engines.change(sim, "s1", MODEL_SEED)
    sim.run_for(10)
    assert len(flowing(sim)) == 6
    sim.conclude(waits_from_s=sim.now_s)


def test_engines_that_all_differ_make_no_token(engines):
    engines.seeds = {"s1": ODD, "s2": ODDER}
    sim = running(LONG_REPLIES, for_s=10)
    assert barred(sim) == ["s0", "s1", "s2"]
    assert not [row for row in events(sim, "ack") if row["tokens"]]


def test_a_fleet_serves_throughout_an_upgrade_and_finds_the_server_that_came_back_odd(engines):
    engines.last_release = {"s0", "s1", "s2"}
    sim = running(LONG_REPLIES)
    for name, seed in [("s0", MODEL_SEED), ("s1", MODEL_SEED), ("s2", ODD)]:
        engines.last_release.remove(name)
        engines.change(sim, name, seed)
        assert len(flowing(sim)) == 6
    assert barred(sim) == ["s2"]
    sim.conclude()


def test_an_upgrade_whose_first_two_servers_come_back_odd_keeps_the_engine_that_made_the_text(engines):
    engines.last_release = {"s0", "s1", "s2"}
    sim = running(LONG_REPLIES)
    for name, seed in [("s1", ODD), ("s2", ODD), ("s0", MODEL_SEED)]:
        engines.last_release.remove(name)
        engines.change(sim, name, seed)
    assert barred(sim) == ["s1", "s2"]
    assert len(flowing(sim)) == 6
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize("new_disk", [False, True])
@pytest.mark.parametrize("model", [{}, {"prefill_token_ms": 0.05}], ids=["no cache", "cache"])
@pytest.mark.parametrize("order", [["s0", "s1", "s2"], ["s1", "s0", "s2"], ["s2", "s1", "s0"]])
def test_no_engine_that_changed_in_an_upgrade_goes_on_with_a_saved_reply(engines, order, model, new_disk):
    engines.last_release = {"s0", "s1", "s2"}
    sim = fleet_on({"max_batch": 8, "fixed_ms": 60} | model, LONG_REPLIES)
    sim.run_for(6)
    for name in order:
        engines.last_release.remove(name)
        engines.change(sim, name, ODD, new_disk)
        assert "saved replies" in sim.machines[name].node.status().problem
    assert not flowing(sim)
    assert not any(engines.kept.values())
    engines.change(sim, "s1", MODEL_SEED)
    sim.run_for(10)
    assert (barred(sim), len(flowing(sim))) == (["s0", "s2"], 6)
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize("model", [{}, {"prefill_token_ms": 0.05}], ids=["no cache", "cache"])
def test_an_upgrade_that_changes_no_engine_settles_on_its_hash_with_no_late_token(engines, model):
    engines.last_release = {"s0", "s1", "s2"}
    sim = fleet_on({"max_batch": 8, "fixed_ms": 60} | model, LONG_REPLIES)
    sim.run_for(6)
    for name in ("s0", "s1", "s2"):
        engines.last_release.remove(name)
        engines.change(sim, name, MODEL_SEED)
        assert engines.kept[name] == MODEL_SEED
    sim.conclude()


@pytest.mark.parametrize("reply_tokens", [[5, 10], [2000, 3000]])
def test_the_first_crowd_after_a_quiet_upgrade_waits_for_no_long_check(engines, reply_tokens):
    engines.last_release = {"s0", "s1", "s2"}
    crowd = {"count": 60, "join_s": 25, "reply_tokens": reply_tokens}
    sim = fleet_on({"max_batch": 64, "fixed_ms": 60, "prefill_token_ms": 0.05}, crowd)
    sim.run_for(3)
    for name in ("s0", "s1", "s2"):
        engines.last_release.remove(name)
        engines.change(sim, name, MODEL_SEED)
    sim.run_for(25)
    assert set(engines.kept.values()) == {MODEL_SEED}
    sim.conclude()


def fail_over_in_an_upgrade(engines, riders, token_ms, *others, lend=False, after_s=2):
    """The longest wait of riders with long prompts, whose standbys were upgraded just before the primary died."""
    engines.last_release = {"s0", "s1", "s2"}
    long = {"count": riders, "prompt_bytes": 13000, "reply_tokens": 3000, "draft_tokens_s": 5, "agreement": 0.4}
    sim = fleet_on({"max_batch": 8, "fixed_ms": 100, "prefill_token_ms": token_ms}, long, *others, lend=lend)
    sim.run_for(12)
    for name in ("s1", "s2"):
        engines.last_release.remove(name)
        sim.faults.kill(sim.machines[name])()
        sim.run_for(after_s)
    since_s, killed_at = sim.now_s, sim.world.now
    sim.faults.kill(sim.primary())
    sim.run_for(20)
    acks = [row for row in events(sim, "ack", since_s) if row["tokens"]]
    times = [[killed_at, *(row["t"] for row in acks if row["phone"] == n), sim.world.now] for n in range(riders)]
    return max(later - earlier for each in times for earlier, later in pairwise(each))


def one_token_replies(count):
    return {"count": count, "reply_tokens": 1, "think_s": 500, "join_s": [0, 10]}


TOO_LITTLE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="little text, so the dead one is awaited")
AGAIN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="each check prefills the prompt, and drops it")


@pytest.mark.parametrize(
    ("riders", "token_ms"), [pytest.param(1, 1, marks=TOO_LITTLE), pytest.param(2, 0.5, marks=AGAIN)]
)
def test_a_failover_in_an_upgrade_prefills_a_long_prompt_once_for_its_check_and_its_rider(engines, riders, token_ms):
    assert fail_over_in_an_upgrade(engines, riders, token_ms) < 5


def test_a_failover_in_an_upgrade_waits_for_no_check_of_many_short_replies(engines):
    assert fail_over_in_an_upgrade(engines, 3, 0.05, one_token_replies(200)) < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the standby must reproduce 192 tokens first")
def test_a_cold_standby_that_is_still_checking_short_replies_takes_over_long_prompts_in_time(engines):
    assert fail_over_in_an_upgrade(engines, 3, 0.3, one_token_replies(60)) < 5


@pytest.mark.parametrize(("riders", "token_ms", "short", "after_s"), [(1, 1, 0, 4), (2, 0.5, 0, 4), (3, 0.3, 60, 2)])
def test_a_standby_that_the_last_release_vouches_for_checks_only_once(engines, riders, token_ms, short, after_s):
    others = [one_token_replies(short)] * bool(short)
    assert fail_over_in_an_upgrade(engines, riders, token_ms, *others, lend=True, after_s=after_s) < 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the rider's prefill waits for that of the one check")
def test_a_failover_while_every_standby_is_making_its_one_check_is_in_time(engines):
    assert fail_over_in_an_upgrade(engines, 1, 1, lend=True) < 5


def test_odd_servers_with_no_text_lend_nothing_during_an_upgrade(engines):
    engines.last_release = {"s0", "s1", "s2", "s3"}
    engines.seeds = {"s4": ODD, "s5": ODD}
    sim = running(LONG_REPLIES | {"count": 200}, servers=6, lend=True, for_s=10)
    assert sim.machines["s4"].node.lender.sequences == sim.machines["s5"].node.lender.sequences == 0
    sim.conclude()


CACHES = pytest.mark.parametrize("model", [{}, {"prefill_token_ms": 0.05}], ids=["no cache", "cache"])


@CACHES
@pytest.mark.parametrize("lend", [True, False])
def test_an_odd_server_in_an_upgrade_with_no_saved_text_makes_no_token(engines, lend, model):
    engines.last_release, engines.seeds = {"s1", "s2"}, {"s0": ODD}
    sim = fleet_on({"max_batch": 8, "fixed_ms": 60} | model, LONG_REPLIES, lend=lend)
    sim.run_for(8)
    assert len(flowing(sim)) == 6
    sim.conclude(outsiders=True)  # the trial requests are no phone's


def test_odd_servers_whose_cell_has_no_server_of_the_last_release_make_no_token(engines):
    names = [f"s{n}" for n in range(10)]
    engines.last_release = set(names)
    sim = running(LONG_REPLIES | {"join_s": 60}, servers=10, lend=True)
    for name in reversed(names[:-1]):
        engines.last_release.remove(name)
        engines.change(sim, name, ODD)
    assert not flowing(sim, 5)
    assert "s0" in barred(sim)


def upgraded_while_one_is_down(engines, seed, lend):
    """No text is saved, and the riders have just come."""
    engines.last_release = {"s0", "s1", "s2", "s3"}
    sim = running(LONG_REPLIES | {"join_s": 30}, lend=lend, servers=4)
    start = sim.faults.kill(sim.machines["s3"])
    for name in ("s0", "s1", "s2"):
        engines.last_release.remove(name)
        engines.change(sim, name, seed)
    sim.run_for(10)
    return sim, start


@pytest.mark.parametrize("lend", [True, False])
def test_odd_servers_make_no_token_while_the_only_server_of_the_last_release_is_down(engines, lend):
    sim, _ = upgraded_while_one_is_down(engines, ODD, lend)
    assert waiting_for(sim, "s3") == ["s0", "s1", "s2"]
    sim.faults.power_cut()()  # which brings that one back too
    sim.run_for(10)
    assert len(flowing(sim)) == 6
    sim.conclude(waits_from_s=sim.now_s, outsiders=True)


def test_an_idle_upgrade_with_lending_does_not_wait_for_a_dead_server(engines):
    sim, _ = upgraded_while_one_is_down(engines, MODEL_SEED, lend=True)
    assert len(flowing(sim)) == 6
    sim.conclude(outsiders=True)


@pytest.mark.parametrize("cure", ["upgraded", "removed"])
def test_an_idle_upgrade_without_lending_waits_for_a_dead_server_until_the_operator_acts(engines, cure):
    sim, start = upgraded_while_one_is_down(engines, MODEL_SEED, lend=False)
    assert waiting_for(sim, "s3") == ["s0", "s1", "s2"]
    if cure == "upgraded":
        engines.last_release.clear()
        start()
    else:
        for name in ("s0", "s1", "s2"):
            sim.machines[name].node.reload(replace(sim.fleet, servers=sim.fleet.servers[:3]))
    sim.run_for(3)
    assert len(flowing(sim)) == 6
    sim.conclude(waits_from_s=sim.now_s)


def quietly_upgraded_before_one_dies(engines):
    """Without lending, and with one short reply saved. Six riders come at 60 s."""
    engines.last_release = {"s0", "s1", "s2", "s3"}
    short = {"count": 1, "reply_tokens": 10, "think_s": 500}
    sim = running(LONG_REPLIES | {"join_s": 60}, short, servers=4)
    for name in ("s0", "s1", "s2", "s3"):
        engines.last_release.remove(name)
        engines.change(sim, name, MODEL_SEED)
    assert not any(engines.kept.values())
    sim.faults.kill(sim.machines["s3"])
    return sim


def test_servers_that_all_agreed_after_a_quiet_upgrade_wait_for_no_dead_one_when_they_restart(engines):
    sim = quietly_upgraded_before_one_dies(engines)
    for name in ("s0", "s1", "s2"):
        engines.change(sim, name, MODEL_SEED)
        assert not waiting_for(sim, "s3")
    sim.run_for(65 - sim.now_s)
    assert len(flowing(sim, 2)) == 6
    sim.conclude()


@pytest.mark.parametrize("event", ["engine changed", "last release returned"])
def test_that_all_agreed_holds_only_for_that_engine_and_until_the_last_release_returns(event):
    saved = []
    agreement = Agreement(1 + (event == "engine changed"), agreed=1, keep_agreed=saved.append)
    agreement.holds_text, agreement.awaited = lambda: True, lambda: ["c"]
    if event == "last release returned":
        assert not agreement.objection
        agreement.heard("c", None)
        assert saved == [0]
    assert "compared with that of c" in agreement.objection


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nobody has vouched, so the dead one is awaited")
def test_the_last_server_of_the_last_release_fails_over_in_a_quiet_upgrade_without_lending(engines):
    engines.last_release = {"s0", "s1", "s2"}
    sim = running(LONG_REPLIES | {"count": 1, "join_s": 25})
    for name in ("s0", "s1"):
        engines.last_release.remove(name)
        engines.change(sim, name, MODEL_SEED)
    sim.run_for(26 - sim.now_s)
    if sim.primary().name != "s2" or not flowing(sim):
        pytest.fail("the server of the last release should be serving")
    sim.faults.kill(sim.primary())
    sim.run_for(5)
    assert flowing(sim, 4)


@pytest.mark.parametrize("lend", [True, False])
def test_a_busy_upgrade_does_not_wait_for_a_dead_server(engines, lend):
    engines.last_release = {"s0", "s1", "s2", "s3"}
    sim = running(LONG_REPLIES, lend=lend, servers=4)
    sim.faults.kill(sim.machines["s3"])
    sim.run_for(3)
    for name in ("s0", "s1", "s2"):
        engines.last_release.remove(name)
        engines.change(sim, name, MODEL_SEED)
    assert len(flowing(sim)) == 6
    sim.conclude(outsiders=True)


def test_one_long_reply_moves_on_an_upgrade_without_lending_even_for_servers_that_have_no_copy(engines):
    engines.last_release = {f"s{n}" for n in range(10)}
    sim = running(LONG_REPLIES | {"count": 1, "join_s": 25}, servers=10)
    for name in ("s0", "s8"):
        engines.last_release.remove(name)
        engines.change(sim, name, MODEL_SEED)
    assert waiting_for(sim, "s") == ["s0", "s8"]
    sim.run_for(40)
    assert engines.kept == {"s0": MODEL_SEED, "s8": MODEL_SEED}
    sim.conclude()


@pytest.mark.parametrize("down", [False, True])
@pytest.mark.parametrize("lend", [True, False])
def test_odd_servers_that_start_together_far_from_the_last_release_make_no_token(engines, lend, down):
    names = [f"s{n}" for n in range(9)]
    engines.last_release = {*names, "s9"}
    sim = running(LONG_REPLIES | {"join_s": 15}, servers=10, lend=lend)
    if down:
        sim.faults.kill(sim.machines["s9"])
    engines.last_release, engines.seeds = {"s9"}, dict.fromkeys(names, ODD)
    for start in [sim.faults.kill(sim.machines[name]) for name in names]:
        start()
    sim.run_for(15)
    assert not [row for row in events(sim, "ack") if row["tokens"]]
    assert all("that of s9" in sim.machines[name].node.status().problem for name in names)
    assert not any(engines.kept.values())


def test_a_new_disk_in_an_idle_fleet_does_not_wait_for_a_dead_server(engines):
    sim = running(LONG_REPLIES | {"join_s": 20}, servers=5)
    sim.faults.kill(sim.machines["s4"])
    engines.change(sim, "s0", MODEL_SEED, new_disk=True)
    assert (engines.kept["s0"], waiting_for(sim, "s4")) == (MODEL_SEED, [])


@pytest.mark.parametrize("had_hash", [False, True])
def test_a_fleets_first_hash_waits_for_every_server_and_that_of_a_later_engine_does_not(had_hash):
    kept = []
    agreement = Agreement(1, 0, kept.append, had_hash=had_hash, agreed=2)
    agreement.awaited = lambda: ["c"]
    agreement.heard("b", Replies(1, 0))
    assert (kept, not agreement.objection) == ([1] * had_hash, had_hash)
    agreement.awaited = list  # it has left the fleet file
    agreement.review(bool)
    assert (kept, agreement.objection) == ([1], "")


@CACHES
@pytest.mark.parametrize("lend", [False, True])
@pytest.mark.parametrize("join_s", [0, 7, 13, 19])
def test_an_upgrade_with_little_text_and_no_changed_engine_makes_no_token_late(engines, join_s, lend, model):
    engines.last_release = {"s0", "s1", "s2"}
    riders = {"count": 2, "join_s": join_s + 3, "reply_tokens": 4, "think_s": 3}
    sim = fleet_on({"max_batch": 8, "fixed_ms": 60} | model, riders, lend=lend)
    sim.run_for(3)
    for name in ("s0", "s1", "s2"):
        engines.last_release.remove(name)
        engines.change(sim, name, MODEL_SEED)
        assert not ((lend or name == "s2") and any(each.node.status().problem for each in sim.machines.values()))
    assert flowing(sim, 8)
    assert not lend or engines.kept == dict.fromkeys(sim.machines, MODEL_SEED)
    sim.conclude(outsiders=True)


def test_an_upgrade_that_turns_lending_on_waits_until_a_server_of_the_last_release_takes_loans(engines):
    engines.last_release = {"s1", "s2"}
    sim = running(LONG_REPLIES | {"join_s": 900})
    for name, waiting in [("s0", ["s0"]), ("s2", [])]:
        sim.machines[name].node.reload(replace(sim.fleet, lend=True))
        sim.run_for(4)
        assert waiting_for(sim, "s") == waiting


def upgraded_beside_a_hung_engine(engines, seed, servers, join_s):
    """The last server is still of 0.3.0. It answers on its links, but checks no loan until it is repaired."""
    *upgraded, last = (f"s{n}" for n in range(servers))
    engines.last_release = {*upgraded, last}
    sim = running(LONG_REPLIES | {"join_s": join_s}, lend=True, servers=servers)
    repair = sim.faults.hang_verifier(sim.machines[last])
    engines.last_release, engines.seeds = {last}, dict.fromkeys(upgraded, seed)
    for start in [sim.faults.kill(sim.machines[name]) for name in upgraded]:
        start()
    return sim, repair


@pytest.mark.parametrize("servers", [2, 3])
def test_an_upgrade_waits_for_the_only_server_of_the_last_release_while_its_engine_hangs(engines, servers):
    sim, repair = upgraded_beside_a_hung_engine(engines, MODEL_SEED, servers, join_s=15)
    sim.run_for(17 - sim.now_s)
    *upgraded, last = sim.machines
    assert waiting_for(sim, last) == upgraded
    engines.last_release.clear()
    repair()
    engines.change(sim, last, MODEL_SEED)
    assert len(flowing(sim, 2)) == 6
    sim.conclude(waits_from_s=sim.now_s, outsiders=True)


def test_a_server_of_the_last_release_whose_engine_hung_is_still_asked(engines):
    sim, repair = upgraded_beside_a_hung_engine(engines, ODD, 3, join_s=900)
    sim.run_for(10)
    repair()
    sim.run_for(4)
    assert barred(sim) == ["s0", "s1"]


def upgraded_with_a_reply_that_both_engines_begin_alike(engines, monkeypatch, lend):
    """Its rider has left after a few tokens. The home server comes back odd."""
    engines.last_release = {"s0", "s1", "s2"}
    sim, check = running({"count": 1, "join_s": 900}, lend=lend), HashVerifier._check
    (probe := Probe(sim)).ask(LONG)
    sim.run_for(0.3)
    probe.link.close()
    sim.run_for(1)
    saved = stored(sim, LONG)
    assert 0 < len(saved) < 20
    sound = sim.primary().verifier

    def alike(verifier, job):
        return check(sound if job.request == LONG and job.position < len(saved) else verifier, job)

    monkeypatch.setattr(HashVerifier, "_check", alike)
    for name, seed in [("s0", ODD), ("s1", MODEL_SEED), ("s2", MODEL_SEED)]:
        engines.last_release.remove(name)
        engines.change(sim, name, seed)
    return sim, len(saved)


def goes_on_rightly(sim, held):
    """The number of new tokens that its rider gets."""
    (probe := Probe(sim)).resume(LONG, held)
    sim.run_for(4)
    probe.link.close()
    saved = stored(sim, LONG)
    assert saved == target(LONG)[: len(saved)]
    return len(saved) - held


def test_an_odd_engine_that_gives_the_little_saved_text_does_not_go_on_with_it(engines, monkeypatch):
    sim, held = upgraded_with_a_reply_that_both_engines_begin_alike(engines, monkeypatch, lend=True)
    assert goes_on_rightly(sim, held)
    assert barred(sim) == ["s0"]


@pytest.mark.parametrize("cure", ["put right", "removed"])
def test_engines_that_differ_with_nothing_to_judge_them_by_wait_for_the_operator(engines, monkeypatch, cure):
    sim, held = upgraded_with_a_reply_that_both_engines_begin_alike(engines, monkeypatch, lend=False)
    assert not goes_on_rightly(sim, held)
    assert barred(sim) == ["s0", "s1", "s2"]
    if cure == "put right":
        engines.change(sim, "s0", MODEL_SEED)
    else:
        sim.faults.kill(sim.machines["s0"])
        fleet = replace(sim.fleet, servers=sim.fleet.servers[1:], cells=[replace(sim.fleet.cells[0], home="s1")])
        for name in ("s1", "s2"):
            sim.machines[name].node.reload(fleet)
        sim.run_for(6)
    assert goes_on_rightly(sim, held)


def test_a_difference_bars_an_engine_only_until_that_session_expires(engines):
    engines.last_release = {"s0", "s1", "s2"}
    sim = running(LONG_REPLIES | {"count": 1, "think_s": 500, "reply_tokens": [50, 50]}, retention_s=60, for_s=10)
    for name in ("s0", "s1", "s2"):
        engines.last_release.remove(name)
        engines.change(sim, name, ODD)
    assert all(machine.node.status().problem for machine in sim.machines.values())
    sim.run_for(60)
    assert not any(machine.node.status().problem for machine in sim.machines.values())


def test_a_waiting_riders_reply_outlasts_its_retention_and_goes_on_when_its_engine_is_back(engines):
    engines.last_release = {"s0", "s1", "s2"}
    sim = running(LONG_REPLIES | {"count": 1}, retention_s=60, for_s=10)
    for name in ("s0", "s1", "s2"):
        engines.last_release.remove(name)
        engines.change(sim, name, ODD)
    sim.run_for(100)
    assert all(machine.node.status().problem for machine in sim.machines.values())
    for name in ("s0", "s1", "s2"):
        engines.change(sim, name, MODEL_SEED)
    assert len(flowing(sim)) == 1
    sim.conclude(waits_from_s=sim.now_s)


def test_two_pairs_that_settled_apart_pass_no_text(engines):
    sim = running(LONG_REPLIES, servers=5)
    for name in ("s2", "s3"):
        engines.kept[name] = ODD
        engines.change(sim, name, ODD)
    sim.run_for(10)
    assert not {"s2", "s3"} & {machine.name for machine in sim.members()}
    assert len(flowing(sim)) == 6
    sim.conclude()


def test_servers_with_no_text_that_settled_apart_take_the_hash_of_the_text_and_stop_no_recovery(engines):
    sim = running(LONG_REPLIES, servers=6)
    spares = [name for name, machine in sim.machines.items() if not any(c.table for c in machine.node.copies.values())]
    assert len(spares) == 2
    start = sim.faults.power_cut()
    for name in spares:
        engines.seeds[name] = engines.kept[name] = ODD
    start()
    sim.run_for(10)
    assert len(flowing(sim)) == 6
    assert barred(sim) == spares
    assert set(engines.kept.values()) == {MODEL_SEED}
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize("theirs_firm", [False, True])
@pytest.mark.parametrize("holds_text", [False, True])
def test_a_hash_is_given_up_only_by_a_server_with_no_text_and_only_for_one_that_goes_with_text(holds_text, theirs_firm):
    agreement = Agreement(1, 1)
    agreement.holds_text = lambda: holds_text
    given_up = theirs_firm and not holds_text
    assert agreement.heard("b", Replies(2, 2, theirs_firm)) == bool(agreement.objection) == given_up
    assert agreement.replies == Replies(1, 1 + given_up, holds_text or theirs_firm)


@pytest.mark.parametrize(
    ("heard", "fleet", "works"),
    [
        ([], 0, True),
        ([("b", None)], 0, True),
        ([("b", Replies(1, 0))], 1, True),
        ([("b", Replies(2, 0))], 0, False),
        ([("b", Replies(2, 0)), ("b", Replies(2, 0))], 0, False),
        ([("b", Replies(2, 0)), ("c", Replies(1, 0))], 1, True),
        ([("b", Replies(2, 0)), ("c", Replies(2, 0))], 2, False),
        ([("b", Replies(1, 2))], 2, False),
        ([("b", Replies(2, 1))], 1, True),
        ([("b", Replies(1, 0)), ("c", Replies(2, 0)), ("d", Replies(2, 0)), ("e", Replies(2, 0))], 1, True),
    ],
)
def test_the_fleets_hash_is_the_first_that_two_servers_share(heard, fleet, works):
    kept = []
    agreement = Agreement(1, 0, kept.append)
    assert all(agreement.heard(*each) for each in heard)
    assert (kept, not agreement.objection) == ([fleet] if fleet else [], works)
    assert agreement.heard("z", Replies(3, 3)) == (not fleet)


def test_a_server_that_has_lost_its_hash_and_first_meets_two_odd_ones_with_no_text_stops_no_recovery(engines):
    sim = running(LONG_REPLIES, servers=6)
    spares = [name for name, machine in sim.machines.items() if not any(c.table for c in machine.node.copies.values())]
    starts = {name: sim.faults.kill(machine) for name, machine in sim.machines.items()}
    del engines.kept["s0"]
    engines.agreed.pop("s0", None)
    for name in spares:
        engines.seeds[name] = engines.kept[name] = ODD
    for name in [*spares, "s0"]:
        starts.pop(name)()
    sim.run_for(5)
    for start in starts.values():
        start()
    sim.run_for(10)
    assert set(engines.kept.values()) == {MODEL_SEED}
    assert barred(sim) == spares
    assert len(flowing(sim)) == 6
    sim.conclude(waits_from_s=sim.now_s)


@pytest.mark.parametrize(
    ("heard", "fleet", "works"),
    [
        ([Replies(2, 2)], 0, False),
        ([Replies(2, 0), Replies(2, 0)], 0, False),
        ([Replies(2, 2), Replies(1, 0)], 1, False),
        ([Replies(2, 1)], 1, False),
        ([Replies(2, 2, True)], 2, False),
        ([Replies(1, 0)], 1, True),
        ([Replies(2, 1, True)], 1, True),
        ([Replies(2, 2), Replies(1, 1, True)], 1, True),
    ],
)
def test_a_server_with_text_and_no_hash_takes_only_its_own_or_one_that_goes_with_text(heard, fleet, works):
    agreement = Agreement(1)
    agreement.holds_text = lambda: True
    for name, theirs in zip("bc", heard, strict=False):
        agreement.heard(name, theirs)
    assert (agreement.replies.fleet, not agreement.objection) == (fleet, works)
