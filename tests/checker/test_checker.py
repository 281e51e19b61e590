"""A small honest history passes, and each violation planted in it is named."""

import json
from pathlib import Path

import msgspec
import pytest

from draftcell.errors import UserError
from draftcell.lab.check import merge
from draftcell.lab.check.events import (
    AckEvent,
    AdmitEvent,
    AskEvent,
    BatchEvent,
    FaultEvent,
    LeaveEvent,
    ModelEvent,
    MoveEvent,
    ReadEvent,
    RefuseEvent,
    RepairEvent,
    SharesEvent,
    StoredEvent,
)
from draftcell.lab.check.replies import CheckedReply
from draftcell.lab.check.target import target_reply
from draftcell.lab.commands.check import check
from draftcell.lab.report.report import assess
from draftcell.lab.report.summary import print_summary
from draftcell.lab.report.times import Times
from draftcell.lab.scenario.spec import Scenario
from draftcell.protocol.phone import Request
from draftcell.tomlfile import write_toml

PROMPT = "Next train to Harrow?"
GROUP = {"draft_tokens_s": 20, "agreement": 0.7, "round_trip_ms": 20, "prompt_bytes": 21, "reply_tokens": 100}
SCENARIO = {
    "seed": 1,
    "duration_s": 20,
    "warmup_s": 5,
    "verifier": {"max_batch": 4, "fixed_ms": 30, "per_sequence_ms": 1, "per_token_ms": 1},
    "uplink": {"capacity_mbit_s": 1},
    "phones": [{**GROUP, "count": 1, "channel": 0.9}, {**GROUP, "count": 1, "channel": 0.1}],
}


def target(seed, length=100):
    return target_reply(1, Request(PROMPT, seed, length))


def honest(seconds=range(1, 20), seeds=(2, 3), max_tokens=100):
    """Two phones, each shown two tokens in each of these seconds."""
    history = [SharesEvent(0.1, 0, 1, {"0": 0.5, "1": 0.5})]
    history += [BatchEvent(second - 0.1, 0, second - 0.05, 2, 2) for second in seconds]
    for phone, seed in enumerate(seeds):
        name, tokens = f"s{phone}", target(seed, max_tokens)[: 2 * len(seconds)]
        history += [
            AskEvent(0, phone, 0, name, PROMPT, seed, max_tokens),
            AdmitEvent(0.2, phone, name),
            StoredEvent(21, name, tokens),
        ]
        history += [AckEvent(t, phone, name, 2 * n, tokens[2 * n : 2 * n + 2]) for n, t in enumerate(seconds)]
    return history


def stalled(start, end):
    return honest([*range(1, start + 1), *(end + n for n in range(20) if end + n < 20)])


def report(history, policy="flow", slack_s=0.0, **changes):
    scenario = msgspec.convert(SCENARIO | changes, Scenario)
    return assess(history if isinstance(history, Path) else in_order(history), scenario, policy, slack_s)


def in_order(history):
    return sorted(history, key=lambda event: event.t)


def on_disk(history, folder):
    (path := folder / "history").write_bytes(msgspec.json.Encoder().encode_lines(in_order(history)))
    return path


def counts(result):
    return {promise: verdict.violations for promise, verdict in result.promises.items()}


def broken(history, **options):
    return {promise for promise, verdict in report(history, **options).promises.items() if not verdict.held}


def nth(history, kind, index=0):
    return [event for event in history if isinstance(event, kind)][index]


def changed(kind, index, **keys):
    history = honest()
    for key, value in keys.items():
        setattr(nth(history, kind, index), key, value)
    return history


def without(*kinds):
    return [event for event in honest() if not isinstance(event, kinds)]


def test_the_target_is_the_published_one():
    assert CheckedReply(AskEvent(0, 0, 0, "s", PROMPT, 2, 5), 1).target(0, 9) == [1102, 31688, 21140, 31551, 12641]


def test_an_honest_history_passes_and_is_measured():
    result = report([*honest(), AckEvent(7.5, 0, "s0", 2, target(2)[2:6]), RefuseEvent(0.1, 1, "s1")])
    assert result.held
    assert result.goodput_tokens_s == result.cells[0].goodput_tokens_s == 4  # the repeat is not counted
    assert result.goodput_by_5_s == [3.2, 4, 4, 4]
    assert (result.slowest_5_percent_tokens_s, result.longest_wait_s, result.first_token_s.max) == (2, 1, 1)
    assert (result.refusals, result.cells[0].seats_least) == (1, 2)
    assert (result.verifiers[0].batch_fill, result.verifiers[0].busy) == (0.5, round(14 * 0.05 / 15, 4))


RIGHT = target(2)
PLANTED = {
    "a wrong token": (changed(AckEvent, 3, tokens=[RIGHT[6], 7]), {"exact"}),
    "swapped tokens": (changed(AckEvent, 3, tokens=[RIGHT[7], RIGHT[6]]), {"exact"}),
    "another phone's ack": ([*honest(), AckEvent(5, 1, "s0", 0, RIGHT[:1])], {"exact"}),
    "a wrong stored token": (changed(StoredEvent, 0, tokens=[*RIGHT[:37], 7]), {"exact"}),
    "a refusal of an admitted reply": ([*honest(), RefuseEvent(5, 1, "s1")], {"resume"}),
    "a gap": (changed(AckEvent, 3, position=7, tokens=RIGHT[7:8]), {"saved"}),
    "a shown token lost": (changed(StoredEvent, 0, tokens=RIGHT[:37]), {"saved"}),
    "a session lost": ([event for event in honest() if event != StoredEvent(21, "s0", RIGHT[:38])], {"saved"}),
    "a position shown twice, differently": ([*honest(), AckEvent(9.5, 0, "s0", 0, [7])], {"once", "exact"}),
    "a draft stored twice": (changed(StoredEvent, 0, tokens=RIGHT[:36] + RIGHT[34:36]), {"once", "exact"}),
    "a long wait": (stalled(5, 7.01), {"fair"}),
    "a wait that never ends": (honest(range(1, 18)), {"fair"}),
    "a late first token": (honest(range(3, 20)), {"fair"}),
    "repeats in place of progress": ([*stalled(5, 8), AckEvent(6.5, 0, "s0", 0, RIGHT[:2])], {"fair"}),
    "shares over capacity": ([*honest(), SharesEvent(4, 0, 1, {"9": 0.001})], {"fair"}),
    "a negative share": ([*honest(), SharesEvent(4, 0, 1, {"9": -0.1})], {"fair"}),
    "a share under the floor": (
        [*honest(), SharesEvent(4, 0, 1, {"0": 0.0009}), SharesEvent(5, 0, 1, {"0": 0.1})],
        {"fair"},
    ),
    "a share taken away": ([*honest(), SharesEvent(4, 0, 1, {"0": 0})], {"fair"}),
    "a share never given": (changed(SharesEvent, 0, set={"0": 0.5}), {"fair"}),
    "shares from a deposed primary": ([*honest(), SharesEvent(4, 0, 0, {"0": 0.4})], {"fair"}),
    "a batch too big": (changed(BatchEvent, 2, sequences=5), {"bench"}),
    "a batch too quick": (changed(BatchEvent, 2, end=2.935), {"bench"}),
    "batches that overlap": ([*honest(), BatchEvent(2.92, 0, 2.99, 1, 0)], {"bench"}),
    "tokens from no batch": (changed(BatchEvent, 2, drafted=1), {"bench"}),
    "tokens before their batch": (changed(BatchEvent, 2, end=3.02), {"bench"}),
    "stored tokens from no batch": (changed(StoredEvent, 0, tokens=RIGHT[:39]), {"bench"}),
    "a seed used twice": (honest(seeds=(2, 2)), {"bench"}),
    "no admissions": (without(AdmitEvent), {"bench"}),
    "no batches": (without(BatchEvent), {"bench"}),
    "no shares": (without(SharesEvent), {"bench", "fair"}),
    "nothing read back": (without(StoredEvent), {"bench", "saved"}),
    "nobody served": (without(AdmitEvent, AckEvent, StoredEvent), {"bench"}),
    "a phone missing": (honest(seeds=(2,)), {"bench"}),
    "an empty history": ([], {"bench"}),
}


@pytest.mark.parametrize("name", PLANTED)
def test_a_planted_violation_is_named(name, tmp_path):
    history, promises = PLANTED[name]
    assert broken(history) == promises
    assert counts(report(on_disk(history, tmp_path))) == counts(report(history))


def test_nothing_may_follow_the_length_cap():
    history = honest(max_tokens=6)
    assert broken(history) == set()
    assert broken([*history, AckEvent(4.5, 0, "s0", 6, RIGHT[6:7])]) == {"exact", "saved"}


def test_nothing_may_follow_the_end_token(tmp_path):
    seed = next(seed for seed in range(4, 10**5) if target(seed, 3)[2:] == [0])
    history = honest(seeds=(seed, 3))
    assert broken(history) == set()
    assert report(on_disk(history, tmp_path)) == report(history)
    assert broken([*history, AckEvent(4.5, 0, "s0", 3, [5])]) == {"exact", "saved"}


def test_a_reply_may_not_be_abandoned_for_another():
    history = [
        *honest(),
        AskEvent(19.2, 0, 0, "next", PROMPT, 9, 5),
        AdmitEvent(19.3, 0, "next"),
        StoredEvent(21, "next", []),
    ]
    assert broken(history) == {"resume"}


def test_a_planned_fault_must_happen():
    assert broken(honest(), faults=[{"at_s": 3, "kind": "kill", "for_s": 1}]) == {"bench"}


def fault(t, kind="kill", target="primary", cell=0, leads=()):
    return FaultEvent(t, kind, target, cell, 0, list(leads))


@pytest.mark.parametrize(
    ("faults", "resumed_s", "promises"),
    [
        ([fault(5.5)], 10.4, set()),
        ([fault(5.5)], 10.6, {"resume"}),
        ([fault(4.9)], 9.8, set()),  # the last ack was in flight
        ([fault(4)], 8, {"fair"}),  # the wait began after the phone had resumed
        ([fault(7.5)], 9, {"fair"}),  # the wait was too long before the fault
        ([fault(5.5), fault(6.9)], 11.8, set()),
        ([fault(5.5), fault(9)], 13.9, {"resume"}),  # and before the second
        ([fault(5.5, target="standby")], 7.5, {"fair"}),
        ([fault(5.5, cell=1)], 7.5, {"fair"}),
        ([fault(5.5, target="standby", cell=1, leads=[0])], 10.4, set()),
        ([fault(5.5, "drain")], 7.5, {"fair"}),
        ([fault(5.5, "power_cut"), RepairEvent(9, "power_cut", "primary", 0)], 13.9, set()),
        ([fault(5.5, "power_cut"), RepairEvent(9, "power_cut", "primary", 0)], 14.1, {"resume"}),
        ([fault(5.5, "drop_phones"), RepairEvent(9, "drop_phones", "primary", 0)], 13.9, set()),
        ([fault(5.5, "pause"), RepairEvent(9, "pause", "primary", 0)], 13.9, {"resume"}),
    ],
)
def test_how_waits_are_judged(faults, resumed_s, promises):
    assert broken(stalled(5, resumed_s) + faults) == promises


def in_epochs(history, *from_s):
    """Epoch 1 sends the acks, and a later one from each of these times."""
    for event in history:
        if isinstance(event, AckEvent):
            event.epoch = 1 + sum(event.t >= t for t in from_s)
    return history


@pytest.mark.parametrize(
    ("faults", "epochs_from_s", "resumed_s", "promises"),
    [
        ([fault(4, "pause")], [6], 8.9, set()),  # the old primary woke, and sent what it had saved
        ([fault(4, "pause")], [6], 9.1, {"resume"}),
        ([fault(4, "pause")], [], 8.9, {"fair"}),  # no later epoch
        ([fault(4, "pause")], [10], 8.9, {"fair"}),  # the later epoch ended another wait
        ([fault(4, "pause")], [4.5], 8.9, {"fair"}),  # the session had resumed
        ([fault(4, "pause")], [4.5, 6], 8.9, {"fair"}),
        ([fault(4, "pause", "standby")], [6], 8.9, {"fair"}),
        ([fault(4, "drain")], [6], 8.9, {"fair"}),
        ([], [6], 8.9, {"fair"}),
    ],
)
def test_the_wait_for_a_later_epoch_is_covered(faults, epochs_from_s, resumed_s, promises):
    assert broken(in_epochs(stalled(5, resumed_s), *epochs_from_s) + faults) == promises


def test_new_primaries_are_counted_by_their_cause():
    result = report([*in_epochs(honest(), 3, 6, 12), fault(5.5), fault(11, "drain")])
    assert (result.takeovers, result.handovers, result.seats_mean) == (1, 2, 2)


def test_unfinished_replies_count_as_no_quicker_than_they_were():
    result = report(honest())
    assert (result.reply_s.count, result.reply_s.p99, result.unfinished_replies) == (2, 20, 2)
    assert Times.at_least([1.0] * 98, [30.0, 40.0]).p99 == 40
    assert Times.at_least([1.0, 2.0, 3.0], [0.1] * 50) == Times(53, 2, 2, 3, 3)


def test_no_verifier_is_said_to_be_more_than_fully_busy(capsys):
    print_summary(report([*honest(), BatchEvent(5, 1, 20, 1, 0), BatchEvent(5, 2, 20, 1, 0)]))
    assert "4.7% to 100.0% busy" in capsys.readouterr().out


def test_resume_times_skip_acks_in_flight_and_split_by_channel():
    history = [*stalled(5, 6.5), fault(4.99)]
    next(event for event in history if isinstance(event, AckEvent) and (event.t, event.phone) == (6.5, 1)).t = 7.25
    (row,) = report(history).faults
    assert (row.resume_good_channel_s.max, row.resume_weak_channel_s.max, row.resume_s.count) == (1.51, 2.26, 2)


def test_a_baseline_may_miss_the_two_seconds_but_not_the_five():
    result = report(stalled(5, 8), policy="naive")
    assert (result.held, result.baseline_waits_over_2_s) == (True, 2)
    assert broken([*stalled(5, 11), fault(5.5)], policy="naive") == {"resume"}


def test_leaving_ends_the_wait_and_frees_the_share():
    assert (
        broken([*honest(range(1, 10)), LeaveEvent(10, 0), LeaveEvent(10, 1), SharesEvent(11, 0, 1, {"0": 0})]) == set()
    )
    assert broken([*honest(range(1, 10)), LeaveEvent(10, 0), LeaveEvent(11.1, 1)]) == {"fair"}


def test_a_rider_who_moves_needs_a_share_in_the_new_cell():
    history = [*honest(), MoveEvent(5.5, 0, 1), SharesEvent(5.6, 0, 1, {"0": 0}), SharesEvent(5.6, 1, 1, {"9": 0.1})]
    assert broken(history) == {"fair"}
    assert broken([*history, SharesEvent(5.9, 1, 1, {"0": 0.1})]) == set()


def test_a_share_left_from_an_earlier_visit_does_not_shorten_a_moved_riders_time():
    stale = [
        SharesEvent(5.4, 1, 1, {"0": 0.1}),
        MoveEvent(5.5, 0, 1),
        SharesEvent(5.6, 0, 1, {"0": 0}),
        SharesEvent(5.6, 1, 1, {"0": 0}),
    ]
    assert broken([*honest(), *stale, SharesEvent(6.1, 1, 1, {"0": 0.1})]) == set()
    assert broken([*honest(), *stale, SharesEvent(11, 1, 1, {"0": 0.1})]) == {"fair"}
    given = [SharesEvent(5.7, 1, 1, {"0": 0.1}), SharesEvent(5.8, 1, 1, {"0": 0}), SharesEvent(6.3, 1, 1, {"0": 0.1})]
    assert broken([*honest(), *stale, *given]) == {"fair"}
    kept, back = [*honest(), *stale[:3]], SharesEvent(6.9, 1, 1, {"0": 0.1})
    assert broken([*kept, SharesEvent(6.1, 1, 1, {"0": 0}), back]) == {"fair"}  # after a token in the new cell
    assert broken([*kept, AdmitEvent(5.7, 0, "s0"), SharesEvent(5.8, 1, 1, {"0": 0}), back]) == {"fair"}


def test_only_an_expired_session_may_be_missing():
    history = [event for event in honest(max_tokens=4) if event != StoredEvent(21, "s0", RIGHT[:4])]
    assert broken(history, retention_s=15) == set()
    assert broken(history, retention_s=30) == {"saved"}


def test_a_read_during_the_run_must_find_what_cannot_have_expired():
    history = [event for event in honest(max_tokens=4) if event != StoredEvent(21, "s0", RIGHT[:4])]
    assert broken([*history, ReadEvent(5, 0)], retention_s=15) == {"saved"}
    assert broken([*history, ReadEvent(5, 0), StoredEvent(10, "s0", RIGHT[:4], gone=True)], retention_s=15) == {"saved"}
    assert broken([*history, ReadEvent(5, 0), StoredEvent(18, "s0", RIGHT[:3], gone=True)], retention_s=15) == {"saved"}
    assert broken([*history, ReadEvent(5, 0), StoredEvent(18, "s0", RIGHT[:4], gone=True)], retention_s=15) == set()


def test_a_rider_who_moves_before_being_admitted_belongs_to_the_new_cell():
    history = [*changed(SharesEvent, 0, set={"1": 0.5}), MoveEvent(0.1, 0, 1), SharesEvent(0.1, 1, 1, {"0": 0.1})]
    assert broken(history) == set()


def test_clock_slack_covers_a_server_whose_clock_is_ahead():
    assert broken(changed(BatchEvent, 2, end=3.02), slack_s=0.05) == set()
    assert broken(changed(BatchEvent, 2, end=3.06), slack_s=0.05) == {"bench"}


def write_machines(folder, history, start_s):
    write_toml(folder / "run.toml", SCENARIO)
    for event in history:
        row = msgspec.to_builtins(event)
        row = {"t": row.pop("t") + start_s} | row | ({"end": row["end"] + start_s} if "end" in row else {})
        with (folder / f"{row['event']}.jsonl").open("ab") as file:
            file.write(msgspec.json.encode(row) + b"\n")


def run_check(folder, *histories, **options):
    with pytest.raises(SystemExit) as stopped:
        check(str(folder / "run.toml"), *histories, **options)
    return stopped.value.code


def test_check_merges_the_files_of_many_machines(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(merge, "PART_BYTES", 500)
    write_machines(tmp_path, honest(), 1.8e9)
    batches = tmp_path / "batch.jsonl"
    batches.write_bytes(b'{"t":1800000000.5,"ev' + batches.read_bytes() + b'{"t":1800000003,"event":"note"}\n{"t":18')
    assert run_check(tmp_path, tmp_path, start=1.8e9, out=tmp_path / "out") == 0
    assert "left out: 2" in capsys.readouterr().out
    times = [json.loads(line)["t"] for line in (tmp_path / "out/history.jsonl").read_text().splitlines()]
    assert (times, len(times)) == (sorted(times), len(honest()) + 1)
    assert json.loads((tmp_path / "out/report.json").read_text())["goodput_tokens_s"] == 4


def test_check_exits_with_1_and_names_the_promise(tmp_path, capsys):
    write_machines(tmp_path, [*stalled(5, 11), fault(5.5)], 0)
    assert run_check(tmp_path, tmp_path) == 1
    assert "Resume       BROKEN" in capsys.readouterr().out


@pytest.mark.parametrize(
    ("text", "complaint"), [(b"not\njson\xff\n", "not a history"), (b'{"t":1,"event":"ack"}\n', "line 1.*phone")]
)
def test_check_refuses_what_is_not_a_history(tmp_path, text, complaint):
    write_machines(tmp_path, [], 0)
    (tmp_path / "bad.jsonl").write_bytes(text)
    with pytest.raises(UserError, match=complaint):
        check(str(tmp_path / "run.toml"), tmp_path / "bad.jsonl")


def test_the_worst_resumes_are_grouped_and_a_standbys_return_counts_against_it():
    standby = [fault(12.5, "pause", "standby"), RepairEvent(14.5, "pause", "standby", 0, 0)]
    history = honest([1, 2, 3, 4, 5, 6.2, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16.75, 18, 19])
    worst = report([*history, fault(5.5), RepairEvent(7, "kill", "primary", 0, 0), *standby]).worst_resumes
    assert (worst["primary_crash"].resume_s, worst["standby"].longest_wait_s, len(worst)) == (0.7, 1.75, 2)
    assert list(report([*history, fault(13), *standby]).worst_resumes) == ["overlapping"]


@pytest.mark.parametrize(("target", "verdicts"), [("primary", set()), ("standby", {"fair"})])
def test_a_rider_may_move_while_waiting_for_a_failover(target, verdicts):
    history = [*stalled(5, 9), FaultEvent(5.5, "kill", target, 0), SharesEvent(8, 1, 1, {"0": 0.1, "1": 0.1})]
    assert broken([*history, MoveEvent(8, 0, 1), MoveEvent(8, 1, 1)]) == verdicts


OLD, NEW = target(2)[:38], target_reply(7, Request(PROMPT, 2, 38))


def by_two_models(tokens, stored=None, named_at=0.0, more=()):
    history = [*honest(), ModelEvent(named_at, 7), *more]
    for event in history[: len(history) - len(more)]:
        if isinstance(event, AckEvent) and event.session == "s0":
            event.tokens = tokens[event.position : event.position + 2]
        elif isinstance(event, StoredEvent) and event.session == "s0":
            event.tokens = stored or tokens
    return history


TWO_MODELS = {
    "the old model's": (by_two_models(OLD), set()),
    "the new model's": (by_two_models(NEW), set()),
    "another in a cell that it left": (by_two_models(NEW, more=[StoredEvent(21, "s0", OLD)]), set()),
    "joined": (by_two_models(OLD[:10] + NEW[10:]), {"exact"}),
    "joined in the store": (by_two_models(NEW, more=[StoredEvent(21, "s0", OLD[:10] + NEW[10:])]), {"exact"}),
    "shown again by the other": (by_two_models(OLD, more=[AckEvent(9.5, 0, "s0", 0, NEW[:2])]), {"exact", "once"}),
    "only the other's is stored": (by_two_models(NEW, stored=OLD), {"saved"}),
    "before the model was named": (by_two_models(NEW, named_at=5), {"exact"}),
}


@pytest.mark.parametrize("case", TWO_MODELS)
def test_a_session_is_judged_by_the_model_of_its_first_token(case, tmp_path):
    history, promises = TWO_MODELS[case]
    assert broken(history) == broken(on_disk(history, tmp_path)) == promises


@pytest.mark.parametrize(("lend", "promises"), [(False, {"bench"}), (True, set())])
def test_a_cell_has_one_verifiers_time_unless_servers_lend(lend, promises):
    others = [BatchEvent(second, server, second + 0.9, 2, 2) for second in range(10) for server in (1, 2)]
    assert broken([*honest(), *others], lend=lend) == promises
