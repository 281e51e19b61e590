"""`draftcell plan`"""

import asyncio
import os
import sys
from contextlib import closing
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

from cyclopts import Parameter, validators
from msgspec.structs import replace

from draftcell.cli.options import within
from draftcell.engine.prefill.budget import NEW_PART
from draftcell.errors import UserError
from draftcell.lab.commands.model_options import ModelFleet, ModelName, chosen_model
from draftcell.lab.plan import pooled
from draftcell.lab.plan.costs import Costs, measure_costs
from draftcell.lab.plan.riders import KINDS, Kind, Target, most_riders, with_prompts
from draftcell.lab.plan.texts import TextRecorder, read_samples, record_samples
from draftcell.lab.plan.workers import answers
from draftcell.lab.scenario.spec import Scenario, load_scenario
from draftcell.models.load import load_drafter, load_tried_verifier
from draftcell.net.clock import RealClock
from draftcell.protocol.limits import MAX_ADMITTED
from draftcell.textfile import read_text
from draftcell.tomlfile import read_toml

MOST_STATION_ASKS_S = 1000


def plan(
    model: ModelName = None,
    /,
    *,
    fleet: ModelFleet = None,
    costs: Path | None = None,
    rate: Annotated[float, within(0.5, 1000)] = 5.0,
    first_token_s: Annotated[float, Parameter(validator=validators.Number(gt=0, lte=600))] = 2.0,
    arrivals_s: Annotated[float | None, within(0.05, 1_000_000)] = None,
    zones: Annotated[int | None, within(2, 1000)] = None,
    losses: Annotated[int, within(1, 2)] = 1,
    prompt_file: Path | None = None,
    crowd: str = "ranked",
    samples: Path | None = None,
    system_file: Path | None = None,
    drafter: str | None = None,
    processes: Annotated[int | None, within(1)] = None,
) -> None:
    """Measure an engine on this machine, and say how many riders a station can serve with each kind of draft.

    It simulates riders who ask without pause, and finds the most at which 95% get the rate, 99% of first tokens come in
    time, nobody is refused and every promise holds. Run it on an idle server.

    With `--zones`, it says how many verifiers a whole fleet needs to keep 99% of riders on time when a zone is lost.

    Examples: `draftcell plan HuggingFaceTB/SmolLM2-360M-Instruct --rate 5`, or
    `draftcell plan --fleet fleet.toml --arrivals-s 3 --system-file notices.txt --prompt-file question.txt`, or
    `draftcell plan --zones 3 --arrivals-s 37 --costs gpu.toml --crowd line`

    Parameters
    ----------
    costs
        A file from `draftcell measure`, to plan for another machine's engine. No weights are then loaded here.
    rate
        Tokens a second for each rider.
    first_token_s
        From a rider's ask to the first token.
    arrivals_s
        New riders a second, who each ask once. It then says how many of those the station can take.
    zones
        Plan a fleet whose verifiers are spread evenly over this many zones. `--arrivals-s` is then the whole fleet's.
    losses
        How many of those zones are lost together.
    prompt_file
        A typical request's own text, which is prefilled for each rider. The default is the crowd's.
    crowd
        A scenario file, or a packaged one's name, for its phones, uplink and text.
    samples
        A file from `draftcell samples`. Riders ask some of its questions, and the rest are the server's corpus.
    system_file
        The text that all requests share, as a named prefix or a notice, and that any samples were made with.
    drafter
        The phones' model, which guesses along the samples. Without one, phones do not draft them.
    processes
        How many simulations run at once. The default is one for each core.
    """
    demand = _demand(arrivals_s, zones, losses)
    if samples is None and drafter:
        raise UserError("--drafter needs --samples; without them, the crowd's agreements are used")
    if samples is not None:
        read_samples(samples)  # so that a bad file is reported before a model is loaded
    settings, scenario = chosen_model(model, fleet), load_scenario(crowd)
    system, prompt = (read_text(file).strip() if file else "" for file in (system_file, prompt_file))
    if prompt_file and (samples or scenario.replies):
        raise UserError("--prompt-file cannot go with samples or recorded replies, which have their own questions")

    given = read_toml(costs, Costs).verifier if costs else None
    if given is not None:
        settings = replace(settings, absent=True)
    elif (load := os.getloadavg()[0]) > (os.cpu_count() or 1) / 2:
        print(f"draftcell: this machine has a load of {load:.0f}, so the engine may seem slow", file=sys.stderr)

    async def measure(folder: Path) -> tuple[Scenario, int]:
        verifier = await load_tried_verifier(settings, RealClock())
        shared, own = (verifier.text.count(text) if text else 0 for text in (system, prompt))
        if shared + own >= verifier.context_tokens:
            raise UserError(f"the prompt has {shared + own} tokens, and the model takes {verifier.context_tokens}")
        measured = replace(with_prompts(scenario, shared, own), verifier=given or await measure_costs(verifier))
        print(Costs(verifier=measured.verifier), flush=True)
        if samples is not None:
            if drafter and load_drafter(drafter, settings.threads).tokenizer != verifier.tokenizer:
                raise UserError(f"--drafter {drafter}: its tokenizer is not the model's")
            recorder = TextRecorder(
                verifier.text, partial(load_drafter, drafter, settings.threads) if drafter else None
            )
            replies, corpus = await record_samples(samples, system, verifier.text, recorder, folder)
            measured = replace(measured, replies=replies, corpus=corpus)
        return measured, min(MAX_ADMITTED, int(NEW_PART * verifier.cache_sequences))

    with TemporaryDirectory(prefix="draftcell-plan-") as folder:
        measured, most = asyncio.run(measure(Path(folder)))
        processes = processes or len(os.sched_getaffinity(0))
        if demand is not None:
            _print_verifiers(measured, demand, processes)
            return
        drafts = samples is None or drafter is not None
        kinds = [kind for kind in KINDS if (measured.corpus or not kind.corpus) and (drafts or kind.ranked is None)]
        most = most if arrivals_s is None else max(round(arrivals_s * measured.duration_s), 1)
        target = Target(rate, first_token_s, arrivals_s)
        _print_riders(measured, kinds, target, most, processes)
    if not measured.corpus:
        print("To see what the server's own guesses add, give --samples.")


def _demand(arrivals_s: float | None, zones: int | None, losses: int) -> pooled.FleetDemand | None:
    """None if the plan is for one station."""
    if zones is None:
        if losses > 1:
            raise UserError("--losses needs --zones")
        if arrivals_s is not None and arrivals_s > MOST_STATION_ASKS_S:
            raise UserError(f"--arrivals-s: must be at most {MOST_STATION_ASKS_S} for one station; give --zones")
        return None
    if arrivals_s is None:
        raise UserError("--zones needs --arrivals-s, the asks a second of the whole fleet")
    if zones <= losses:
        raise UserError(f"--zones: must be more than --losses, which is {losses}")
    return pooled.FleetDemand(arrivals_s, zones, losses)


def _print_verifiers(scenario: Scenario, demand: pooled.FleetDemand, processes: int) -> None:
    busy = pooled.always_busy(scenario, demand)
    print(f"{demand.asks_s:g} asks a second are the work of {busy:.1f} verifiers that are never idle.")
    print(f"With {demand.losses} of {demand.zones} zones lost:")
    print(f"{'verifiers':>9}{'on time':>9}{'first token':>13}", flush=True)
    with closing(answers(partial(pooled.try_size, scenario, demand), pooled.sizes(busy, demand), processes)) as found:
        for tried in found:
            note = "" if tried.held else "  (a promise was broken)"
            print(f"{tried.verifiers:9}{tried.on_time:9.1%}{tried.first_token_s:11.2f} s{note}", flush=True)
            if tried.enough:
                each = tried.verifiers // demand.zones
                print(f"{tried.verifiers} verifiers, {each} in each zone, keep {pooled.ON_TIME:.0%} of riders on time.")
                return
    sys.exit(f"draftcell: no size kept {pooled.ON_TIME:.0%} on time; a long prompt or a weak radio may be too slow")


def _print_riders(scenario: Scenario, kinds: list[Kind], target: Target, most: int, processes: int) -> None:
    passing, title = target.arrivals_s is not None, f"At {target.rate:g} tokens/s"
    counted = "asks/s" if passing else "riders"
    print(f"{title:26}{counted:>8}{'tokens/s':>10}{'median':>8}{'slowest 5%':>12}{'first token':>13}", flush=True)
    with closing(answers(partial(most_riders, scenario, target=target, most=most), kinds, processes)) as found:
        for kind, served in zip(kinds, found, strict=True):
            if passing:
                count, note = f"{served.riders / scenario.duration_s:8.2f}", "  (too few)" * (served.riders < most)
            else:
                count, note = f"{served.riders:8}", "  (the most that it admits)" * (served.riders == most)
            rates = f"{served.median_tokens_s:8.1f}{served.slowest_5_percent_tokens_s:12.1f}"
            figures = f"{count}{served.goodput_tokens_s:10.0f}{rates}{served.first_token_s:11.2f} s"
            print(f"{kind.name:26}{figures}{note}", flush=True)
