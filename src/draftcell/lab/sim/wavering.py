"""A fleet whose engines sometimes give another token than the target's, as quantised ones do.

No one reply is then the right one. But each must still be a text that an engine made: every token follows from all
those before it, so no two texts were joined. And the text that a phone was shown must be the one that is stored.
"""

import random
from typing import Any

import msgspec

from draftcell.lab.check.checker import Checker
from draftcell.lab.check.events import AskEvent
from draftcell.lab.scenario.spec import Scenario
from draftcell.lab.sim.findings import Harm
from draftcell.lab.sim.machine import Hardware
from draftcell.lab.sim.trial import Trial
from draftcell.models.standin.hashed import END_TOKEN, VOCABULARY, first_state, next_state, next_token
from draftcell.protocol.phone import Request
from draftcell.settings import ControlSettings, Fleet

CHANCE = 0.2  # for each verdict


class WaveringTrial(Trial):
    """Owns the departures from the target that its engines have made."""

    def __init__(self, scenario: Scenario, control: ControlSettings, hardware: Hardware, seed: int) -> None:
        self._departures: set[tuple[bytes, int]] = set()  # the engine's state, and the token that it gave
        self._chance = random.Random(f"wavering/{seed}")
        super().__init__(scenario, control, hardware, seed)

    def reload(self, fleet: Fleet) -> None:
        super().reload(fleet)
        for machine in self.machines.values():
            machine.waver = machine.verifier.waver = self._waver

    def _waver(self, state: bytes) -> int | None:
        if self._chance.random() >= CHANCE:
            return None
        self._departures.add((state, token := self._chance.randrange(END_TOKEN + 1, VOCABULARY)))
        self.quirks.add((token, next_token(next_state(state, token))))
        return token

    def expect(self, checker: Checker, rows: list[dict[str, Any]]) -> list[dict[str, Any]]:
        """A target is the stored text that its phone was shown. A cell that a rider left may hold another."""
        asks = {row["session"]: msgspec.convert(row, AskEvent) for row in reversed(rows) if row["event"] == "ask"}
        shown: dict[str, list[int]] = {session: [] for session in asks}
        for row in (row for row in rows if row["event"] == "ack"):
            if (known := len(shown[row["session"]]) - row["position"]) >= 0:  # the checker reports a gap
                shown[row["session"]] += row["tokens"][known:]
        texts = dict(shown)
        for row in (row for row in rows if row["event"] == "stored"):
            self._completed(asks[row["session"]], row["tokens"])
            if _begins(row["tokens"], texts[row["session"]]):
                texts[row["session"]] = row["tokens"]
        checker.targets = {session: self._completed(ask, texts[session]) for session, ask in asks.items()}
        return [row for row in rows if row["event"] != "stored" or _begins(texts[row["session"]], row["tokens"])]

    def _completed(self, ask: AskEvent, tokens: list[int]) -> list[int]:
        prompt = self.scenario.prefixes.get(ask.prefix or "", "") + ask.prompt
        return self.completed(ask.session, Request(prompt, ask.seed, ask.max_tokens), tokens)

    def completed(self, session: str, request: Request, tokens: list[int]) -> list[int]:
        """The text with the target's own ending. Raises unless an engine made it."""
        state, text = first_state(self.scenario.seed, request), list(tokens)
        for position in range(request.max_tokens):
            if position == len(text):
                text.append(next_token(state))
            if text[position] != next_token(state) and (state, text[position]) not in self._departures:
                self.fail(Harm.WRONG, f"no engine made token {position} of session {session} from those before it")
            if text[position] == END_TOKEN:
                break
            state = next_state(state, text[position])
        return text


def _begins(text: list[int], start: list[int]) -> bool:
    return text[: len(start)] == start
