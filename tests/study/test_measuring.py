import msgspec
import pytest
from msgspec.structs import replace

from draftcell.control.policies import POLICIES
from draftcell.control.rivals.rounds import Naive
from draftcell.lab.check.events import SharesEvent
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.study import cache, stragglers
from draftcell.lab.study.cells import FULL, QUICK, RUSH_HOUR, Effort, policy, vary
from draftcell.lab.study.runs import Ceiling, StudyRun, mean_shares, measure
from draftcell.lab.study.sweep import climb

TINY = Effort(seeds=1, duration_s=10, warmup_s=4, shrink=16).repeats(vary(RUSH_HOUR, count=320, join_s=0.0))[0]


def with_one_slow(**slow):
    even = vary(TINY, draft_tokens_s=32.0, channel=0.8, capacity_mbit_s=1.2, bytes_per_draft_token=250)
    # A weak phone takes seconds to join on so small an uplink.
    return replace(even, warmup_s=12, duration_s=20, phones=(replace(even.phones[0], count=1, **slow), *even.phones))


@pytest.mark.parametrize(
    ("slow", "cure", "helps"),
    [
        ({"channel": 0.08}, "+ shares", True),
        ({"channel": 0.08}, "+ lengths", True),
        ({"draft_tokens_s": 3.2}, "+ shares", False),
        ({"draft_tokens_s": 3.2}, "+ lengths", True),
        ({"draft_tokens_s": 3.2}, "+ a deadline", True),
    ],
)
def test_a_cure_helps_only_against_what_it_cures(slow, cure, helps):
    cell = with_one_slow(**slow)
    naive, cured = measure(cell, stragglers.NAIVE), measure(cell, stragglers.CURES[cure])
    assert (cured.goodput_tokens_s > 1.6 * naive.goodput_tokens_s) == helps
    assert (max(cured.shares) > 1.1 * min(cured.shares)) == (cure == "+ shares")
    assert POLICIES["naive"] is Naive


def test_a_baseline_gets_no_allowance_for_long_waits():
    assert measure(with_one_slow(draft_tokens_s=1.5), stragglers.NAIVE).broken == ["fair"]
    assert measure(with_one_slow(draft_tokens_s=1.5), policy("loose")).broken == []


def test_a_floor_that_cannot_be_met_has_no_ceiling():
    assert measure(TINY, Ceiling(1000)).goodput_tokens_s is None
    assert measure(TINY, Ceiling(5)).goodput_tokens_s <= measure(TINY, Ceiling()).goodput_tokens_s


def test_shares_are_weighted_by_time_after_the_warm_up():
    rows = [(1, {"0": 0.9}), (8, {"0": 0.2, "1": 0.4}), (15, {"1": 0}), (25, {"0": 1})]
    changes = [msgspec.convert({"t": t, "cell": 0, "epoch": 1, "set": table}, SharesEvent) for t, table in rows]
    assert mean_shares(changes, 3, 10, 20) == [0.2, 0.2, 0]


@pytest.mark.parametrize(("start", "peak"), [(4, 4), (4, 1), (1, 12), (4, 32)])
def test_the_search_for_a_length_finds_the_peak_and_tries_each_once(start, peak):
    tried = []
    assert climb(lambda length: tried.append(length) or -abs(length - peak), start) == peak
    assert len(tried) == len(set(tried))


def test_the_slow_crowd_is_ten_times_slower_at_p99():
    for scenario in FULL.repeats(stragglers.WORST["Slow drafters"]):
        speeds = sorted(phone.draft_tokens_s for phone in draw_phones(scenario))
        assert speeds[300] / speeds[0] == pytest.approx(10)
        assert 1 <= speeds.count(speeds[0]) <= 12


def test_a_shrunken_cell_has_as_much_for_each_phone():
    (small,) = QUICK.repeats(RUSH_HOUR)
    assert (small.phones[0].count, small.verifier.max_batch, small.uplink.capacity_mbit_s) == (75, 8, 5)


def test_a_run_is_made_again_only_if_it_differs_or_its_file_is_torn_or_the_code_changed(tmp_path, monkeypatch):
    made = []
    monkeypatch.setattr(cache, "measure", lambda *job: made.append(job) or StudyRun(goodput_tokens_s=len(made)))

    def goodput(scenario=TINY, **settings):
        return cache.RunCache(tmp_path).run(scenario, policy("flow", **settings)).goodput_tokens_s

    assert [goodput(), goodput(), goodput(floor_tokens_s=3.0), goodput(replace(TINY, seed=9))] == [1, 1, 2, 3]
    for path in tmp_path.glob("*/*.json"):
        path.write_bytes(path.read_bytes()[:10])
    assert [goodput(), goodput()] == [4, 4]
    monkeypatch.setattr(cache, "MEASURING", ())
    assert goodput() == 5
