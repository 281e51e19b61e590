"""What trees gain with a real drafter's guesses and confidences, replayed by simulated phones.

python benchmarks/recorded_guesses.py [SCENARIO...]

Each reply replays the recorded positions in order, from a place of its own. Every phone has the same drafter, at its
own speed. A wrong branch is given the confidences recorded at its depth.
"""

import sys

from model_prompts import recordings
from msgspec.structs import replace

from draftcell.lab.phones import rider
from draftcell.lab.scenario.overrides import overridden
from draftcell.lab.scenario.spec import load_scenario
from draftcell.lab.sim.run import simulate
from draftcell.models.standin.drafter import HashDrafter
from draftcell.models.standin.hashed import VOCABULARY, next_token
from draftcell.models.standin.ranked_drafter import RankedHashDrafter
from draftcell.settings import ControlSettings

SECONDS = 40
# For each position, whether each guess was right, and its confidence.
POSITIONS = [
    [(guess == token, confidence) for guess, confidence in guesses]
    for recording in recordings(1500)
    for token, guesses in zip(recording.reply, recording.guesses, strict=True)
]


def recorded(request, position):
    return POSITIONS[(hash((request.seed,)) + position) % len(POSITIONS)]


class Ranked(RankedHashDrafter):
    def guess(self, request, tokens, path, done):
        self._row = recorded(request, len(tokens) + len(path))[: len(self._parts)]
        super().guess(request, tokens, path, done)

    def _guesses(self, state):
        target = next_token(state)
        return [((target + rank * (not right)) % VOCABULARY, sure) for rank, (right, sure) in enumerate(self._row, 1)]


class Plain(HashDrafter):
    def _draft(self):
        self.agreement = float(recorded(self._request, self._position)[0][0])
        super()._draft()


def goodput(scenario, guesses):
    groups = tuple(replace(group, ranked=guesses) for group in scenario.phones)
    with overridden(vars(rider), {"HashDrafter": Plain, "RankedHashDrafter": Ranked}):
        report = simulate(replace(scenario, duration_s=SECONDS, phones=groups), ControlSettings())
    if not report.held:
        sys.exit("a promise was broken")
    return report.cells[0].goodput_tokens_s


if __name__ == "__main__":
    found = [sum(any(right for right, _ in row[:count]) for row in POSITIONS) / len(POSITIONS) for count in (1, 4)]
    print(f"{len(POSITIONS)} positions; the first guess is right at {found[0]:.1%}, and one of four at {found[1]:.1%}")
    for name in sys.argv[1:] or ("ranked", "ranked-token-cost", "ranked-match-day"):
        plain, one, four = (goodput(load_scenario(name), guesses) for guesses in (0, 1, 4))
        print(f"{name}: plain {plain:,.0f} tokens/s; confidence alone {one / plain:.3f}x; trees {four / plain:.3f}x")
