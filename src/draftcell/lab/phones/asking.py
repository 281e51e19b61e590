"""What a simulated phone asks, and the drafter that it has: both from the hash, or both from recorded text."""

import random

from draftcell.lab.phones.ranked_drafter import RankedHashDrafter
from draftcell.lab.phones.recorded_drafters import RankedRecordedDrafter, RecordedDrafter
from draftcell.lab.scenario.spec import PhoneSpec, Scenario, draw, random_text
from draftcell.models.base import Drafter, RankedDrafter
from draftcell.models.standin.drafter import HashDrafter
from draftcell.models.standin.recording import Recording
from draftcell.ports import Clock


class HashAsker:
    def __init__(self, spec: PhoneSpec, model_seed: int, clock: Clock) -> None:
        drafting, ranked = (clock, model_seed, spec.seed, spec.draft_tokens_s, spec.agreement), spec.group.ranked
        self.drafter = RankedHashDrafter(*drafting, ranked, spec.confidence_bias) if ranked else HashDrafter(*drafting)
        self._spec = spec
        self._prompts = random.Random(f"{spec.seed}/prompts")

    def question(self, rng: random.Random) -> tuple[str, int]:
        """A prompt and its `max_tokens`."""
        group = self._spec.group
        prompt = random_text(round(draw(group.prompt_bytes, rng)), self._prompts)
        max_tokens = round(draw(group.reply_tokens, rng))
        self.drafter.agreement = self._spec.agreement + rng.uniform(-1, 1) * group.agreement_drift
        return prompt, max_tokens


class RecordedAsker:
    def __init__(self, spec: PhoneSpec, recording: Recording, clock: Clock) -> None:
        drafting, ranked = (clock, spec.draft_tokens_s, recording), spec.group.ranked
        self.drafter: Drafter | RankedDrafter = (
            RankedRecordedDrafter(*drafting, ranked) if ranked else RecordedDrafter(*drafting)
        )
        self._recording = recording

    def question(self, rng: random.Random) -> tuple[str, int]:
        return rng.choice(self._recording.prompts), self._recording.max_tokens


def asker_for(spec: PhoneSpec, scenario: Scenario, clock: Clock) -> HashAsker | RecordedAsker:
    recording = scenario.recording
    return RecordedAsker(spec, recording, clock) if recording else HashAsker(spec, scenario.seed, clock)
