"""The backend that runs a model in vLLM. Text, grammars and the judging of drafts stay in the server."""

import logging
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Event

import numpy as np
from msgspec.structs import replace
from transformers import GenerationConfig

from draftcell.models.base import Job, Verdict, Verified
from draftcell.models.conformance import SENTENCE
from draftcell.models.plugin.child import despite_signals
from draftcell.models.plugin.interfaces import BlockingVerifier, EngineError
from draftcell.models.plugin.worker import LEAST_SEQUENCES
from draftcell.models.real.batches import Choose, from_logits, grammars_deadline, judge
from draftcell.models.real.choice import Chooser
from draftcell.models.real.files import ModelFiles
from draftcell.models.real.generation import check_generation
from draftcell.models.real.prompts import Prompt
from draftcell.models.real.tokenizer import RealText
from draftcell.models.vllm.blocks import KvBlocks
from draftcell.models.vllm.drift import TEXT_TOKENS, drift
from draftcell.models.vllm.messages import LOGIT_TYPE, TOKEN_TYPE, PassRow, Scores, StartVllm
from draftcell.models.vllm.plan import Check, PassPlan, passes
from draftcell.models.vllm.process import VllmProcess, vllm_program
from draftcell.models.vllm.weights import Weights
from draftcell.protocol.limits import MAX_DRAFT_TOKENS
from draftcell.protocol.phone import Finish
from draftcell.settings import ModelSettings

BATCH_TOKENS = 2048  # unless the settings say otherwise

log = logging.getLogger(__name__)


class VllmBackend:
    """Fills `Backend`. It owns vLLM's process and the account of its blocks, which begins anew with each process."""

    patience_s = BlockingVerifier.patience_s

    def __init__(self, files: ModelFiles, settings: ModelSettings) -> None:
        self.text = RealText(files)
        if (files.folder / "generation_config.json").exists():
            check_generation(files.name, GenerationConfig.from_pretrained(files.folder))
        self._weights = Weights(files)
        self.thread = ThreadPoolExecutor(1, "model")
        self.max_batch_tokens = settings.max_batch_tokens or max(BATCH_TOKENS, 2 * settings.max_batch)
        self._closed = Event()
        self._program = vllm_program(settings, self._closed)
        self._start = StartVllm(
            folder=str(files.folder),
            arguments=settings.vllm_args,
            exact=settings.exact,
            context_tokens=settings.context_tokens,
            max_batch=settings.max_batch,
            # A text's first block repeats the end of its prefix, which the server does not count.
            pass_tokens=2 * max(self.max_batch_tokens, settings.max_batch, MAX_DRAFT_TOKENS),
            cache_mb=settings.cache_mb,
        )
        self._launch(self._start)
        self._loaded = loaded = self._process.loaded
        self._blocks = KvBlocks(loaded.blocks, loaded.block_tokens)
        if self._blocks.keys < LEAST_SEQUENCES:
            self.close()
            raise EngineError(f"vLLM's cache has only {loaded.blocks} blocks, so give it more memory")
        self.vocabulary, self.context_tokens = loaded.vocabulary, loaded.context_tokens
        self.cache_sequences = self._blocks.keys
        self.cache_tokens = min(self._blocks.tokens, settings.cache_tokens or self._blocks.tokens)
        self.max_batch = min(settings.max_batch, self.cache_sequences)
        # Two kinds of device round differently, which matters only if the replies are to be exact.
        device = f" on {loaded.device}" if settings.exact else ""
        self.fingerprint = (
            f"weights {self._weights.digest[:12]}, config {loaded.config[:12]}, tokenizer {self.text.digest[:12]}, "
            f"context {self.context_tokens}, {loaded.arithmetic}{device}"
        )
        log.info("loaded model %s in %s on %s", files.pinned_name, loaded.arithmetic, loaded.device)

    @property
    def running(self) -> bool:
        return self._process.running

    def close(self) -> None:
        """From any thread. A call that is under way raises `ClosedError`."""
        self._closed.set()
        self.thread.submit(lambda: self._process.close()).result()

    def restart(self) -> None:
        self._process.close()
        log.warning("vLLM is starting again")
        self._launch(replace(self._start, blocks=self._loaded.blocks))
        if self._process.loaded != self._loaded:
            raise EngineError(f"vLLM has started again as another model: {self._process.loaded}")
        self._blocks = KvBlocks(self._loaded.blocks, self._loaded.block_tokens)

    def _launch(self, start: StartVllm) -> None:
        """The files are checked on both sides of the load, since vLLM does not say what it read."""
        self._weights.check()
        self._process = despite_signals(partial(VllmProcess, self._program, start))
        if self._weights.written_since_check():
            self._process.close()
            raise EngineError("the model's weights were written to while vLLM loaded them")

    def run(self, chooser: Chooser, jobs: list[tuple[Job, Prompt]]) -> Verified:
        """After an `EngineError`, it must be restarted."""
        plan = PassPlan(self._blocks, self.vocabulary, self.context_tokens)
        checks = [plan.add(job, prompt) for job, prompt in jobs]
        for (job, _), check in zip(jobs, checks, strict=True):
            if check is not None:
                chooser.follow(job.session, job.request, job.tokens)
        began = time.monotonic()
        scores, passes_run = self._scores(plan.rows)
        until = grammars_deadline(began)
        verdicts = [
            self._judge(chooser, job, check, scores[check.row], until) if check else Verdict([], Finish.NOT_YET)
            for (job, _), check in zip(jobs, checks, strict=True)
        ]
        return Verified(verdicts, 0.0, 0.0, typical=passes_run == 1, cached=self._blocks.counted)

    def drop(self, key: bytes) -> None:
        self._blocks.drop(key)

    def drift(self) -> float:
        """Call it while nothing is cached."""
        text = np.array(self.text.encode(SENTENCE * TEXT_TOKENS), TOKEN_TYPE)[: min(TEXT_TOKENS, self.context_tokens)]
        return drift(text, self._blocks, lambda rows: self._scores(rows)[0])

    def _scores(self, rows: list[PassRow]) -> tuple[dict[int, Scores], int]:
        """By row, with the number of passes that they took."""
        scores: dict[int, Scores] = {}
        batches = list(passes(rows, self._start.max_batch, self._start.pass_tokens))
        for batch in batches:
            numbers, pieces = zip(*batch, strict=True)
            scores.update(zip(numbers, self._process.run(list(pieces)), strict=True))
        return scores, len(batches)

    def _judge(self, chooser: Chooser, job: Job, check: Check, scores: Scores, until: float) -> Verdict:
        if isinstance(scores, bytes):
            logits = np.frombuffer(scores, LOGIT_TYPE).reshape(-1, self.vocabulary)
            choose = from_logits(chooser, job, logits, until)
        else:
            choose = _already_chosen(scores)
        children = {(row, token): row + 1 for row, token in enumerate(check.chain)}
        verdict, path = judge(self.text, chooser, job, children, check.room, choose)
        if verdict.finish:
            self._blocks.drop(job.session)
        else:
            self._blocks.fit(check.holding, check.start, check.length - 1 + len(path))
            check.holding.counted = check.length - check.start + len(verdict.tokens)
        return verdict


def _already_chosen(tokens: list[int]) -> Choose:
    return lambda row, _: tokens[row]
