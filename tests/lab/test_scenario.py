import random
from collections import Counter
from itertools import pairwise

import numpy as np
import pytest

from draftcell.errors import UserError
from draftcell.lab.scenario.spec import PACKAGED, Group, draw, draw_phones, fleet_for, load_scenario
from draftcell.settings import ControlSettings
from draftcell.tomlfile import write_toml

GOOD = (PACKAGED / "demo.toml").read_text()
RANDOM = '\n[random_faults]\nkinds = ["kill", "pause", "wipe"]\ngap_s = [5, 10]\nfor_s = [1, 3]\n'


@pytest.fixture
def load(tmp_path):
    def load(text, seed=None):
        (tmp_path / "mine.toml").write_bytes(text.encode())
        return load_scenario(tmp_path / "mine.toml", seed)

    return load


@pytest.mark.parametrize("name", [path.stem for path in PACKAGED.glob("*.toml")])
def test_a_packaged_scenario_survives_being_handed_to_the_phones(name, tmp_path):
    scenario = load_scenario(name)
    write_toml(tmp_path / "copy.toml", scenario)
    assert load_scenario(tmp_path / "copy.toml") == scenario
    stationed = {cell: station.server for station in scenario.stations for cell in station.cells}
    homes = [f"s{stationed.get(cell, cell)}" for cell in scenario.cells]
    assert [cell.home for cell in fleet_for(scenario, ControlSettings()).cells] == homes


@pytest.mark.parametrize(
    ("old", "new", "complaint"),
    [
        ("seed = 1", "", "seed: missing; it must be a whole number"),
        ("seed = 1", "sead = 1", "sead: unknown key; the keys here are seed, duration_s"),
        ("seed = 1", "seed = ", "not valid TOML"),
        ("duration_s = 30", 'duration_s = "30"', "duration_s: must be a number, above 0"),
        ("duration_s = 30", "duration_s = inf", "duration_s: must be a finite number"),
        ("warmup_s = 5", "warmup_s = 30", "warmup_s: must be less than duration_s, which is 30"),
        ("warmup_s = 5", "servers = 1", "servers: must be a whole number, at least 2"),
        ("max_batch = 64", "max_batch = 0", "verifier.max_batch: must be a whole number, at least 1"),
        ("capacity_mbit_s = 40.0", "capacity_mbit_s = 0", "uplink.capacity_mbit_s: must be a number, above 0"),
        ("count = 300", "count = 0", "phones: the counts must add up to between 1 and"),
        ("count = 300", "count = 1\ncell = 3", "phones[0].cell: must be from 0 to 2"),
        ("count = 300", "count = 1\ncell = 1\ncells = 3", "phones[0].cells: must be from 1 to 2"),
        ("[0.4, 0.9]", "[40, 90]", "phones[0]: agreement: every value must be from 0 to 1"),
        ("[0.4, 0.9]", "[0.9, 0.4]", "agreement: must be a number, [low, high], or"),
        ("[0.4, 0.9]", "[0.4, 0.5, 0.9]", "agreement: must be a number, [low, high], or"),
        ("[0.4, 0.9]", "[]", "agreement: must be a number, [low, high], or"),
        ("[0.4, 0.9]", '"high"', "phones[0].agreement: must be a number, [low, high], or"),
        ("[0.4, 0.9]", "[[0, 0.4], [99, 0.9]]", "points from 0 to 100"),
        ("[0.4, 0.9]", "[[0, 0.4], [60, 0.5], [50, 0.6], [100, 0.9]]", "points from 0 to 100"),
        ("count = 300", 'count = 1\nprefix = "trips"', "phones[0].prefix: must be a name in [prefix_bytes]"),
        ("[uplink]", "[prefix_bytes]\ntrips = -1\n[uplink]", "prefix_bytes: must be a table of names, each with"),
        ("[uplink]", '[prefix_bytes]\n"a b" = 1\n[uplink]', "prefix_bytes: must be a table of names, each with"),
        ("count = 300", "count = 1\nranked = 5", "phones[0].ranked: must be a whole number, at least 0 and at most 4"),
        ("count = 300", "count = 1\nfading = [0, 2]", "fading: every value must be from 0 to 1"),
        ("[0, 0.05]", "[0, 0]", "channel: every value must be from 1e-06 to 1"),
        ('"kill"', '"explode"', 'faults[0].kind: must be one of "'),
        ('"primary"', '"s0"', 'faults[0].target: must be one of "primary", "standby"'),
        ("at_s = 15", "at_s = 30", "faults[0].at_s: must be less than duration_s"),
        ("at_s = 15", "at_s = 15\ncell = 1", "faults[0].cell: must be a cell with phones, one of [0]"),
        ("at_s = 15", "at_s = 15\nservers = [3]", "faults[0].servers: each must be from 0 to 2"),
        ("at_s = 15", "at_s = 15\nservers = []", "faults[0].servers: must be a list of at least 1"),
        ("at_s = 15", "at_s = 15\nservers = [1, 1]", "faults[0]: servers: names one twice"),
        ('"primary"', '"standby"\nservers = [1]', "faults[0]: servers: give these, or else target and cell"),
        ('"kill"', '"drop_phones"\nservers = [1]', "servers: drop_phones is not a fault of servers"),
        ('"kill"', '"flood"', 'faults[0].kind: must be one of "'),
        ("seed = 1", "seed = 1\nstations = [{server = 3}]", "stations[0].server: must be from 0 to 2"),
        ("seed = 1", "seed = 1\nstations = [{server = 1}, {server = 1}]", "stations[1].server: an earlier station"),
        ("seed = 1", "seed = 1\nstations = [{server = 0, cells = [5]}, {server = 1, cells = [5]}]", "of cell 5 too"),
        ("seed = 1", "seed = 1\nstations = [{server = 0, site_disc = true}]", "stations[0].site_disc: unknown key"),
        ("seed = 1", "seed = 1\nstations = [{server = 0, verifier.max_batch = 0}]", "verifier.max_batch: must be"),
        ("seed = 1", "seed = 1\nstations = [{server = 0, verifier.threads = 2}]", "are for real models"),
        (
            "seed = 1",
            "seed = 1\nstations = [{server = 0, verifier.prefill_token_ms = 1}]",
            "on every server or on none",
        ),
    ],
)
def test_a_bad_scenario_gets_one_line_with_the_file_the_key_and_the_rule(load, old, new, complaint):
    with pytest.raises(UserError) as refused:
        load(GOOD.replace(old, new))
    (line,) = str(refused.value).splitlines()
    assert "mine.toml: " in line
    assert complaint in line


def test_an_unknown_name_lists_the_packaged_ones():
    with pytest.raises(UserError, match=r"rush: no such file.*rush-hour"):
        load_scenario("rush")


def test_a_file_saved_on_windows_reads_the_same(load):
    assert load("\ufeff" + GOOD.replace("\n", "\r\n")) == load(GOOD)


@pytest.mark.parametrize(
    ("spread", "percentiles"),
    [
        (7, [7, 7, 7]),
        ((10, 20), [11, 15, 19]),
        (((0, 0), (10, 50), (50, 60), (100, 160)), [50, 60, 140]),
        (((0, 1), (30, 1), (30, 9), (100, 9)), [1, 9, 9]),
    ],
)
def test_draws_follow_the_spread(spread, percentiles):
    rng = random.Random(1)
    assert np.percentile([draw(spread, rng) for _ in range(20_000)], [10, 50, 90]) == pytest.approx(percentiles, 0.04)


def test_draws_follow_the_seed_and_one_spread_leaves_the_others_alone(load):
    def channels(scenario):
        return [phone.channel for phone in draw_phones(scenario)]

    assert channels(load(GOOD)) == channels(load(GOOD.replace("[0.4, 0.9]", "0.5"))) != channels(load(GOOD, seed=2))


def test_a_group_can_fill_several_cells(load):
    scenario = load(GOOD.replace("count = 300", "count = 5\ncells = 3"))
    phones = draw_phones(scenario)
    assert Counter(phone.cell for phone in phones) == scenario.phone_counts == {0: 5, 1: 5, 2: 5}
    assert [phone.phone for phone in phones] == list(range(15))
    assert len({phone.agreement for phone in phones}) == 15


def test_random_faults_take_every_kind_in_turn_and_never_overlap(load):
    text = GOOD.partition("[[faults]]")[0].replace("duration_s = 30", "duration_s = 300") + RANDOM
    faults = load(text).faults
    assert faults == load(text).faults != load(text, seed=2).faults
    assert {fault.kind for fault in faults[:3]} == {fault.kind for fault in faults[3:6]} == {"kill", "pause", "wipe"}
    assert all(4.8 < after.at_s - before.at_s - before.for_s < 10.2 for before, after in pairwise(faults))
    assert 270 < faults[-1].at_s + faults[-1].for_s <= 295


@pytest.mark.parametrize(
    ("keys", "at_once"),
    [
        ({"join_s": (0, 100)}, 1000),
        ({"join_s": (0, 100), "questions": 1}, 40),
        ({"join_s": (0, 100), "questions": 2, "think_s": (0, 6)}, 200),
        ({"join_s": ((0, 0), (50, 10), (100, 100)), "questions": 1}, 200),
        ({"join_s": 5, "questions": 1}, 1000),
    ],
)
def test_riders_who_ask_and_leave_count_only_while_they_are_there(keys, at_once):
    group = Group(count=1000, draft_tokens_s=10, channel=1, round_trip_ms=20, **keys)
    assert group.at_once == pytest.approx(at_once)
