"""Plug-in engines in a cell of real processes."""

import asyncio
import re

import psutil
import pytest
from msgspec.structs import replace
from real_fleet import RealFleet, first_tokens, real_fleet, refusal, until
from recorded import write_lines

from draftcell.client import Request, RequestError, load_drafter, load_text
from draftcell.protocol.phone import Circle, Decoding
from draftcell.settings import Fleet, ModelSettings, ServerSettings

pytestmark = pytest.mark.cluster

ENDLESS = Decoding(ignore_eos=True)


def target(request):
    """Worked out from the example's own arithmetic, with no cache and no batches."""
    from announcer import ORDER, Announcer

    model, state, tokens = Announcer("").verifier(ModelSettings()), 0, []
    for token in request.text.encode():
        state = model.advance(state, token)
    while len(tokens) < request.max_tokens:
        tokens.append(model.choose(request, tokens[-ORDER:], state))
        state = model.advance(state, tokens[-1])
    return tokens


def engine_of(fleet, name):
    children = psutil.Process(fleet.servers[name].process.pid).children()
    (child,) = [child for child in children if "draftcell.models.plugin.worker" in child.cmdline()]
    return child


async def ride(fleet, number, drafter, events=(), prompt="When is the next train?"):
    """`events` are each a position and what to do there."""
    request = Request(prompt, number, 300, prefix=("You announce trains. " * 100,), decoding=ENDLESS)
    events, text = list(events), load_text(fleet.settings.model.name)
    async with fleet.client(f"rider{number}", text=text, drafter=drafter and load_drafter(drafter)) as client:
        async for _ in (reply := client.ask(request)):
            if events and len(reply.tokens) >= events[0][0]:
                events.pop(0)[1]()
    assert not events
    assert reply.tokens == target(request)


def test_an_engine_whose_tokenizer_cannot_encode_gains_from_a_corpus_of_text(tmp_path):
    from announcer import ANNOUNCEMENTS

    corpus = write_lines(tmp_path / "corpus.jsonl", [{"reply": ANNOUNCEMENTS}])
    model = ModelSettings(name="plugin:announcer", fixed_ms=100)  # long, or a busy machine's jitter prices the guesses
    with real_fleet(tmp_path, "ab", model=model, corpus=corpus) as fleet:
        until(lambda: "guessing from" in fleet.log("a"), 120)
        asyncio.run(ride(fleet, 1, None))
        (row,) = [row for row in fleet.http("a", "/metrics")[1].splitlines() if row.startswith("draftcell_guessed")]
        assert float(row.split()[-1]) > 5


def test_replies_are_exact_through_a_kill_of_the_engine_and_then_of_the_primary(tmp_path):
    name = "plugin:announcer"
    with real_fleet(tmp_path, model=ModelSettings(name=name, fixed_ms=20)) as fleet:
        killed = []
        engine_of(fleet, "c").kill()
        until(lambda: "the engine is starting again" in fleet.log("c"))

        def kill_primary():
            primary = next(server for server in "abc" if fleet.cell(server).get("role") == "primary")
            killed.append(engine_of(fleet, primary))
            fleet.kill(primary)

        async def run():
            events = [(40, engine_of(fleet, "a").kill), (150, kill_primary)]
            drafters = [name, None, "plugin:planted:overconfident"]
            await asyncio.gather(ride(fleet, 9, None, events), *(ride(fleet, *each) for each in enumerate(drafters)))

        asyncio.run(run())
        assert "the engine is starting again" in fleet.log("a")
        until(lambda: not killed[0].is_running() or killed[0].status() == psutil.STATUS_ZOMBIE)


@pytest.mark.parametrize("prompt", ["poison", "crash", "hang"])
def test_a_request_that_breaks_the_engine_fails_alone(tmp_path, prompt):
    model = ModelSettings(name=f"plugin:planted:Poisoned:{tmp_path / 'flag'}", fixed_ms=10)
    with real_fleet(tmp_path, model=model) as fleet:

        async def run():
            others = asyncio.gather(*(ride(fleet, number, None) for number in range(3)))
            with pytest.raises(RequestError, match="keeps failing"):
                await ride(fleet, 9, None, prompt=prompt)
            await others

        asyncio.run(run())
        assert all(server.running for server in fleet.servers.values())
        assert all(fleet.log(name).count("did not answer in") <= 2 for name in "abc")


def test_a_reply_that_crashes_only_the_primarys_engine_is_finished_by_another(tmp_path):
    model = ModelSettings(name=f"plugin:planted:CrashesOnOneServer:{tmp_path / 'flag'}", fixed_ms=10)
    request = Request("crash", 1, 20, decoding=ENDLESS)
    with real_fleet(tmp_path, model=model) as fleet:
        (tmp_path / "flag").write_text(str(fleet.servers["a"].process.pid))
        assert asyncio.run(first_tokens(fleet, request)) == target(request)
        assert [fleet.log(name).count("the engine is starting again") for name in "abc"] == [2, 0, 0]


def test_a_server_whose_engine_answers_nothing_stops_and_a_standby_carries_on(tmp_path):
    flag = tmp_path / "flag"
    with real_fleet(tmp_path, model=ModelSettings(name=f"plugin:planted:Poisoned:{flag}", fixed_ms=10)) as fleet:
        asyncio.run(ride(fleet, 1, None, [(50, lambda: flag.write_text(str(fleet.servers["a"].process.pid)))]))
        until(lambda: not fleet.servers["a"].running)
        assert "the accelerator is gone" in fleet.log("a")


def test_an_engine_whose_replies_depend_on_the_batch_never_serves(tmp_path):
    servers = tuple(ServerSettings(name=name, host=f"127.0.0.{number}") for number, name in enumerate("ab", 1))
    model = ModelSettings(name="plugin:planted:RoundsByBatch", fixed_ms=0)
    (fleet := RealFleet(tmp_path, None, None)).write(Fleet(servers=servers, cells=(), model=model))
    for _ in range(2):
        assert "fails its trial for exact replies" in refusal(fleet, "a")
    assert not (tmp_path / "a").exists()
    assert not (tmp_path / "records.sqlite").read_bytes()  # it has only looked there for later settings


def test_a_restart_skips_the_trial_and_an_engine_that_has_begun_to_waver_does_not(tmp_path):
    with real_fleet(tmp_path, "ab", model=ModelSettings(name="plugin:planted", fixed_ms=0)) as fleet:
        for name in "ab":
            fleet.kill(name)
        for name in "ab":
            fleet.start(name)
        asyncio.run(ride(fleet, 1, None))
        assert re.findall("passed its trial (.*)", fleet.log("a")) == ["just now", "at an earlier start"]
        fleet.kill("a")
        record = (tmp_path / "a" / "engine-trial").read_bytes()
        fleet.write(replace(fleet.settings, model=ModelSettings(name="plugin:planted:RoundsByBatch", fixed_ms=0)))
        for _ in range(2):
            assert "fails its trial for exact replies" in refusal(fleet, "a")
        assert (tmp_path / "a" / "engine-trial").read_bytes() == record


def test_more_riders_than_the_engine_has_sequences_take_turns(tmp_path):
    model = ModelSettings(name="plugin:planted:FewSequences", fixed_ms=2)
    with real_fleet(tmp_path, model=model) as fleet:

        async def run():
            await asyncio.gather(*(ride(fleet, number, None) for number in range(24)))

        asyncio.run(run())
        assert not any("the engine" in fleet.log(name) for name in "abc")
        assert fleet.cell("a")["epoch"] == 1


def test_an_engine_that_a_driver_has_changed_gives_no_token_to_the_others_replies(tmp_path, monkeypatch):
    def restart(name, driver):
        fleet.kill(name)
        monkeypatch.setenv("PLANTED_DRIVER", driver)
        fleet.start(name)

    monkeypatch.setenv("PLANTED_DRIVER", "")
    with real_fleet(tmp_path, model=ModelSettings(name="plugin:planted:OnAnotherDriver", fixed_ms=10)) as fleet:
        asyncio.run(ride(fleet, 1, None, [(50, lambda: restart("a", "newer"))]))
        fleet.settled("a")
        assert "has its engine" in fleet.run("status").stdout
        asyncio.run(ride(fleet, 2, None, [(50, lambda: fleet.kill("b"))]))


def test_a_hub_runs_a_plug_in_with_workers(tmp_path):
    with real_fleet(tmp_path, workers={"a": 2}, model=ModelSettings(name="plugin:planted", fixed_ms=2)) as fleet:
        assert "with 2 workers" in fleet.log("a")
        asyncio.run(ride(fleet, 1, None, [(50, lambda: fleet.kill("a"))]))


def test_recover_without_a_server_whose_engine_was_never_compared_serves(tmp_path, monkeypatch):
    monkeypatch.setenv("PLANTED_DRIVER", "")
    with real_fleet(tmp_path, model=ModelSettings(name="plugin:planted:OnAnotherDriver", fixed_ms=10)) as fleet:
        for name in "abc":
            fleet.kill(name)
        for path in tmp_path.rglob("engine-replies"):
            path.unlink()
        for name in "ab":
            fleet.start(name)
        fleet.opened()
        done = fleet.run("recover", "--without", "c")
        assert done.returncode == 0, done.stderr
        asyncio.run(ride(fleet, 1, None, []))


def test_a_new_notice_is_prefilled_before_its_first_rider_asks(tmp_path):
    system, name = "You announce trains. " * 30, "plugin:announcer"

    async def ask(fleet, rider, text):
        async with fleet.client(rider, text=load_text(name)) as client:
            spelled = (await client.notice()).spelled
            reply = client.ask(Request(f"{system}{spelled}Next?", 1, 20, decoding=ENDLESS, circle=Circle(bytes(16))))
            assert [each async for each in reply] == target(Request(f"{system}{text}Next?", 1, 20, decoding=ENDLESS))
            return reply.cached_tokens

    with real_fleet(tmp_path, "ab", model=ModelSettings(name=name), prefixes={"help": system}) as fleet:
        cached = []
        for number in range(2):
            text = f"Lift {number} is closed. " * 40 + "Sorry."
            assert fleet.run("notice", 0, text).returncode == 0
            cached.append(asyncio.run(ask(fleet, f"rider{number}", text)))
    assert cached == [0, len(system + text)]
