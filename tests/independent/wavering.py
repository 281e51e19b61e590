"""A plug-in engine that passes its trial, and then sometimes gives another token. Only the servers import this.

It goes on from what its own cache holds, so a stale cache or two joined copies give tokens that fit no text.
"""

import random
import time

from draftcell.client import load_text
from draftcell.models.plugin import BlockingVerifier, Engine

from .target import END, VOCABULARY, WAVERS, first_state, next_state, other, token_of


class Wavering(Engine):
    text = load_text("hash")

    def __init__(self, argument):
        self._kind = Sociable if argument == "sociable" else Verifier

    def verifier(self, settings):
        return self._kind(settings)


class Verifier(BlockingVerifier):
    fingerprint, vocabulary, end_tokens = "wavering", VOCABULARY, frozenset({END})

    def __init__(self, settings):
        self.settings, self.cache_tokens, self.cache = settings, settings.cache_tokens, {}

    def verify(self, jobs):
        prefilled = sum(job.prefill for job in jobs)
        time.sleep((self.settings.fixed_ms + self.settings.prefill_token_ms * prefilled) / 1000)
        return [self._run(job) for job in jobs]

    def forget(self, key):
        self.cache.pop(key, None)

    def _run(self, job):
        prompt, tokens = job.request.text, []
        held = job.cached - Wavering.text.count(prompt)
        states = self.cache.setdefault(job.session, [first_state(self.settings.seed, prompt, job.request.seed)])
        del states[max(held, 0) + 1 :]
        for token in job.tokens[max(held, 0) : max(held + job.prefill, 0)]:
            states.append(next_state(states[-1], token))
        children = {edge: node for node, edge in enumerate(zip(job.parents, job.draft, strict=False))}
        node = -1 if job.check else None
        while node is not None:
            token = token_of(states[-1])
            tokens.append(other(token) if prompt.endswith(WAVERS) and random.random() < 0.1 else token)
            states.append(next_state(states[-1], tokens[-1]))
            node = children.get((node, tokens[-1]))
        return tokens


class Sociable(Verifier):
    """Its tokens depend on the batch, so no server may take it."""

    def verify(self, jobs):
        return [
            [other(tokens[0])] if tokens and len(jobs) > 1 and other(tokens[0]) not in job.draft else tokens
            for job, tokens in zip(jobs, super().verify(jobs), strict=True)
        ]
