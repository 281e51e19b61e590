"""What the server's guesses add on recorded text: phones alone, the server alone and both, and by the corpus's size.

python benchmarks/guesses.py SCENARIO... [--seeds 1 2 3] [--sizes 10 100 1000] [--real] [--jobs 4]

Each scenario must name `replies` and `corpus`. "The server alone" has phones too slow ever to draft a token. A size is
a number of sample replies, drawn from the corpus. Runs are simulated, or with `--real` go one at a time on processes.
"""

import argparse
import random
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from draftcell.lab.cluster.runner import Setup, run_bench
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.settings import ControlSettings

NEVER_DRAFTS = 0.001  # tokens a second
ARMS = ("phones", "server", "both", "chains", "both-chains")


def variant(scenario, arm, folder):
    def with_phones(**changes):
        return replace(scenario, phones=tuple(replace(group, **changes) for group in scenario.phones))

    if isinstance(arm, int):
        lines = Path(scenario.corpus).read_bytes().splitlines()
        sample = random.Random(scenario.seed).sample(lines, min(arm, len(lines)))
        (folder / "corpus.jsonl").write_bytes(b"\n".join(sample))
        return replace(scenario, corpus=str(folder / "corpus.jsonl"))
    return {
        "phones": replace(scenario, corpus=None),
        "server": with_phones(draft_tokens_s=NEVER_DRAFTS),
        "both": scenario,
        "chains": replace(with_phones(ranked=0), corpus=None),
        "both-chains": with_phones(ranked=0),
    }[arm]


def run(job):
    scenario, arm, real = job
    with TemporaryDirectory(dir=".") as name:
        plan = variant(scenario, arm, folder := Path(name).absolute())
        return run_bench(plan, Setup(), folder / "out") if real else simulate(plan, ControlSettings())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenarios", nargs="+")
    parser.add_argument("--seeds", nargs="+", type=int, default=[None])
    parser.add_argument("--arms", nargs="*", choices=ARMS, default=ARMS[:3], help="ratios are to the first")
    parser.add_argument("--sizes", nargs="+", type=int, default=[])
    parser.add_argument("--real", action="store_true")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    arms, held = [*options.arms, *options.sizes], True
    plans = [(name, load_scenario(name, seed)) for name in options.scenarios for seed in options.seeds]
    if not all(plan.replies and plan.corpus for _, plan in plans):
        parser.error("each scenario must name `replies` and `corpus`")
    with ProcessPoolExecutor(1 if options.real else options.jobs) as pool:
        reports = pool.map(run, [(plan, arm, options.real) for _, plan in plans for arm in arms])
        for name, plan in plans:
            first = None
            for arm, report in zip(arms, reports, strict=False):
                first, held = first or report.goodput_tokens_s, held and report.held
                primary = "".join(
                    f", primary {each.cpu_percent:.0f}%" for each in report.processes if each.name == "s0"
                )
                print(
                    f"{Path(name).stem}, seed {plan.seed}, {arm}: {report.goodput_tokens_s:,.0f} tokens/s "
                    f"({report.goodput_tokens_s / first:.3f}x), slowest 5% {report.slowest_5_percent_tokens_s:.1f}"
                    f"{primary}{'' if report.held else ', BROKE A PROMISE'}",
                    flush=True,
                )
    sys.exit(0 if held else 1)
