"""What is added to each of vLLM's workers. This is all that touches the internals of its model runner."""

from typing import Any

import msgspec
import numpy as np
import torch
from vllm import SamplingParams
from vllm.v1.core.sched.output import NewRequestData, SchedulerOutput

from draftcell.models.vllm.messages import LOGIT_TYPE, TOKEN_TYPE, PassRow, Scores
from draftcell.models.vllm.sampling import choose
from draftcell.protocol.phone import encode

UNUSED_SAMPLING = SamplingParams(temperature=0)

_decode_rows = msgspec.msgpack.Decoder(list[PassRow]).decode


class Passes:
    """vLLM mixes this into its worker class. Each row is a new request to it, which lasts for one pass."""

    model_runner: Any
    execute_model: Any
    rank: int

    def take_over(self) -> None:
        """Makes the runner compute the logits of every scored token, and not those of each row's last."""
        runner = self.model_runner
        prepare = runner._prepare_inputs
        self._rows: dict[str, PassRow] = {}
        self._order: list[str] = []

        def prepare_scored(step: Any, counts: Any) -> tuple[Any, ...]:
            _, *rest = prepare(step, counts)
            self._order = list(runner.input_batch.req_ids)  # an attention backend may have reordered them
            ends = zip(self._order, np.cumsum(counts).tolist(), strict=True)
            places = [place for name, end in ends for place in range(end - self._rows[name].scored, end)]
            return torch.tensor(places or [0], device=runner.device), *rest

        runner._prepare_inputs = prepare_scored

    @torch.inference_mode()
    def run_pass(self, message: bytes) -> bytes:
        """Answers encoded rows with their encoded scores. Only the first worker has the logits."""
        runner = self.model_runner
        self._rows = {str(number): row for number, row in enumerate(_decode_rows(message))}
        self.execute_model(_step(self._rows))
        logits, runner.execute_model_state = runner.execute_model_state.logits, None
        scores = _scores(logits, {name: self._rows[name] for name in self._order}) if self.rank == 0 else {}
        return encode([scores.get(name, []) for name in self._rows])

    @torch.inference_mode()
    def end_pass(self) -> None:
        """Makes vLLM forget the last pass's requests."""
        finished = SchedulerOutput.make_empty()
        finished.finished_req_ids = set(self._rows)
        self.execute_model(finished)
        self._rows = {}


def _step(rows: dict[str, PassRow]) -> Any:
    step = SchedulerOutput.make_empty()
    for name, row in rows.items():
        text = np.frombuffer(row.text, TOKEN_TYPE)
        request = NewRequestData(name, text, [], UNUSED_SAMPLING, None, (row.blocks,), row.computed, None)
        step.scheduled_new_reqs.append(request)
        step.num_scheduled_tokens[name] = len(text) - row.computed
    step.total_num_scheduled_tokens = sum(step.num_scheduled_tokens.values())
    return step


def _scores(logits: torch.Tensor, rows: dict[str, PassRow]) -> dict[str, Scores]:
    """The `rows` are in the order of the logits."""
    draws = [(row.draw, ahead) for row in rows.values() for ahead in range(row.scored)]
    tokens = choose(logits, draws)  # even with no draws, so that a GPU has finished the pass before the answer
    scores: dict[str, Scores] = {}
    first = 0
    for name, row in rows.items():
        own = slice(first, first + row.scored)
        if row.scored and row.draw is None:
            scores[name] = logits[own].float().cpu().numpy().astype(LOGIT_TYPE).tobytes()
        else:
            scores[name] = tokens[own]
        first += row.scored
    return scores
