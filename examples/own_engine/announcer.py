"""An engine for draftcell in one file: a model of station announcements, whose tokens are bytes.

It knows which bytes followed each four in its training text, and a hash of the whole text so far picks among them.
So every token depends on all before it, and it has a cache as a transformer does: one state for each token.

    pip install ./examples/own_engine
    draftcell conform plugin:announcer
    draftcell up --model plugin:announcer        # or plugin:announcer:/path/to/training.txt
    draftcell chat --drafter plugin:announcer
"""

import time
from collections import Counter, defaultdict
from hashlib import blake2b
from pathlib import Path

from draftcell.models.plugin import BlockingDrafter, BlockingVerifier, Engine, EngineError, Part

ANNOUNCEMENTS = """\
The next train to Harrow leaves from platform two. The next train to the airport is delayed by ten minutes. \
The train at platform four calls at all stations to the coast. Passengers for the coast should change at Harrow. \
The lift to platform one is out of service. Passengers should keep their bags with them at all times. \
The last bus to the market leaves from stop three. The bus to the airport calls at the market and at Harrow.
"""
ORDER = 4
END = 256


def digest(*pieces):
    return blake2b(repr(pieces).encode(), digest_size=16).digest()


class Bytes:
    """The tokenizer and the chat template."""

    tokenizer = 256_001  # any number of your own, which phones and servers compare
    stop_strings = ()

    def __init__(self):
        self.controls = {}

    def chat_prompt(self, messages, tools=()):
        return "".join(f"{message.role}: {message.content}\n" for message in messages) + "assistant: "

    def count(self, prompt):
        return len(prompt.encode())

    def piece(self, token):
        return bytes([token]) if token < END else b""


class Announcer(Engine):
    """The entry point. `argument` is what follows the second colon of the model's name."""

    text = Bytes()

    def __init__(self, argument):
        self.training = Path(argument).read_bytes() if argument else ANNOUNCEMENTS.encode()
        if not self.training:
            raise EngineError(f"{argument} is empty")

    def learn(self):
        tokens, followers = [*self.training.strip(), END, *self.training[:ORDER]], defaultdict(list)
        for at, token in enumerate(tokens):
            followers[tuple(tokens[max(at - ORDER, 0) : at])].append(token)
        return dict(followers)

    def verifier(self, settings):
        return Verifier(self, settings)

    def drafter(self, threads):
        return Drafter(self.learn())

    def parts(self, session, request):
        """Optional. With this, each block of a prefix is cached once for all who may share it."""
        parts, key = [], b""
        for number, block in enumerate(request.prefix):
            key = digest(key, request.salt(number), block)
            parts.append(Part(key, self.text.count(block)))
        return (*parts, Part(session, self.text.count(request.prompt)))


class Verifier(BlockingVerifier):
    vocabulary = END + 1
    end_tokens = frozenset({END})
    max_batch_tokens = 4096

    def __init__(self, engine, settings):
        self.fingerprint = f"announcer {digest(engine.training).hex()[:12]}"
        self.cache_tokens = settings.cache_tokens or 2_000_000
        self.engine, self.followers = engine, engine.learn()
        self.pass_s = settings.fixed_ms / 1000
        self.cache = {}  # for each key, the state before its text and after each of its tokens

    def verify(self, jobs):
        time.sleep(self.pass_s)  # as long as a real model's pass might take
        answers = []
        for job in jobs:
            states = self.prefill(job)
            answers.append(self.check(job, states) if job.check else [])
        return answers

    def forget(self, key):
        self.cache.pop(key, None)

    def prefill(self, job):
        states = self.cache.get(job.session, [])
        del states[job.cached + 1 :]
        if job.prefill or not states:
            keys = [part.key for part in self.engine.parts(job.session, job.request)]
            own = keys.index(job.session)
            if not states:
                states = self.cache[job.session] = [self.cache[keys[own - 1]][-1] if own else 0]
            text = [*job.request.blocks[own].encode(), *job.tokens[: job.position]]
            for token in text[job.cached : job.cached + job.prefill]:
                states.append(self.advance(states[-1], token))
        return states

    def check(self, job, states):
        children = {edge: node for node, edge in enumerate(zip(job.parents, job.draft, strict=True))}
        recent, tokens, node = list(job.tokens[max(job.position - ORDER, 0) : job.position]), [], -1
        while node is not None:
            token = self.choose(job.request, (recent + tokens)[-ORDER:], states[-1])
            tokens.append(token)
            states.append(self.advance(states[-1], token))
            node = children.get((node, token))
        return tokens

    def advance(self, state, token):
        return (state * 257 + token + 1) % (2**61 - 1)

    def choose(self, request, recent, state):
        """Whatever is random must follow from the request and the text, so that any server makes the same choice."""
        followers = self.followers.get(tuple(recent)) or self.followers[()]
        return followers[int.from_bytes(digest(request.seed, state)) % len(followers)]


class Drafter(BlockingDrafter):
    """It knows the same counts, and nothing of the hash."""

    def __init__(self, followers):
        self.followers = followers

    def guess(self, request, tokens):
        followers = self.followers.get(tuple(tokens[-ORDER:])) or self.followers[()]
        return [(token, count / len(followers)) for token, count in Counter(followers).most_common(4)]
