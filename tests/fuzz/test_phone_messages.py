"""Whatever a phone sends, the real core raises nothing, and the other phones keep every promise and their pace."""

import random
from collections import Counter
from functools import cache
from math import inf

import pytest
from fuzz.rogues import EFFORT, NUMBERS, TEXTS, Rogue, Wire, crowded_cell, twisted

from draftcell.control.policies import POLICIES
from draftcell.models.standin.hashed import advance, first_state, next_token
from draftcell.protocol import limits
from draftcell.protocol.packed import pack
from draftcell.protocol.phone import Ack, Alive, Ask, Draft, Error, Hello, Leave, Request, Resume, encode

# A value that turns into NaN or overflows in the controller spoils everyone's plan, though NumPy only warns.
pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")
STEP_S = 0.01


def sessions_of(trial, cell):
    return {s.id: s for s in trial.primary(cell).node.cells[cell].context.copy.table.touched_since(0)}


def true_tokens(rogue, length):
    """What the target will say next. A phone can know, since the stand-in is public."""
    session, tokens = sessions_of(rogue.trial, rogue.cell).get(rogue.session), []
    if session is not None:
        state = advance(first_state(rogue.trial.scenario.seed, session.head.request), session.tokens[: rogue.position])
        while len(tokens) < length:
            tokens.append(next_token(state))
            state = advance(state, tokens[-1:])
    return tokens


def any_message(rng, rogue):
    def number(usual):
        return rng.choice([usual, usual, max(0, usual + rng.randint(-3, 3)), rng.choice(NUMBERS)])

    kind = rng.choices([Ask, Resume, Draft, Alive, Leave, Hello], [2, 2, 14, 1, 0.5, 0.5])[0]
    if kind is Ask:
        prompt = rng.choice(TEXTS) if rng.random() < 0.95 else rng.choice("pé") * limits.MAX_PROMPT_BYTES
        seed, stop = rng.choice([0, 1, 2**64 - 1, rng.getrandbits(64)]), rng.sample(TEXTS[1:], rng.choice([0, 0, 8]))
        return Ask(number(1), Request(prompt, seed, number(30), rng.choice([0.0, -0.0, 5e-324, 10.0]), tuple(stop)))
    if kind is Resume:
        stored = [*sessions_of(rogue.trial, rng.randrange(2))][-40:]
        session = rng.choice([rogue.session, rogue.session, rng.choice(stored or [bytes(12)])])
        return Resume(number(1), session, number(rogue.position), number(0), rng.choice([None, 0, 1, number(2)]))
    if kind is Draft:
        length = rng.choice([0, 1, 3, 64])
        tokens = true_tokens(rogue, length) if rng.random() < 0.5 else rng.choices(NUMBERS, k=length)
        timing = number(rogue.stamp), number(0), number(20_000)
        backs = rng.choice([[], [], [1], [1, 2, 3], [1, 2, 64, 255]])
        shape = [byte for _ in tokens * bool(backs) for byte in (rng.choice(backs), rng.choice([0, 9, 255]))]
        padding = bytes(rng.choice([0, 0, 19_000]))
        return Draft(number(rogue.position), tokens, rng.random() < 0.3, *timing, padding, bytes(shape))
    return Hello(number(1), number(0), rng.choice(TEXTS), number(0)) if kind is Hello else kind()


@pytest.mark.parametrize("seed", range(EFFORT))
@pytest.mark.parametrize("policy", POLICIES)
def test_no_message_stops_a_server_or_breaks_a_promise(policy, seed):
    rng = random.Random(f"{policy} {seed}")
    trial = crowded_cell(policy, 12, seed + 1, max_batch=8, cells=2, servers=3, lend=seed % 2 == 0)
    rogues = [Rogue(trial, rng.choice(["rogue", *TEXTS[1:]]), number % 2) for number in range(10)]
    for step in range(800):
        trial.run_for(STEP_S)
        if step == 300:
            repair = trial.faults.inject("kill", trial.primary(0))
        elif step == 400:
            repair()
        for rogue in rng.sample(rogues, 4):
            rogue.listen()
            data, luck = encode(any_message(rng, rogue)), rng.random()
            machine = rng.choice([*trial.machines.values(), trial.primary(rogue.cell)])
            if luck < 0.02:
                rogue.cell = rng.randrange(2)
                rogue.dial(rng.choice([machine, None]))  # and the old link stays open
            elif luck < 0.04 and rogue.wire:
                rogue.wire.hang_up()
            elif luck < 0.10 and machine.process.alive:
                Wire(machine, machine.node.accept_phone).tell(twisted(rng, encode(Hello(1, 0, "stranger"))))
            else:
                rogue.say(twisted(rng, data) if luck < 0.2 else data)
    trial.conclude(waits_from_s=inf if policy == "naive" else -inf)  # that baseline waits for everyone, rogues too

    heard = Counter(type(message) for rogue in rogues for message in rogue.heard)
    assert heard[Ack] > 50 and heard[Error] > 20, "the messages did not get far enough to test anything"
    owners = {key: session.head.phone for cell in (0, 1) for key, session in sessions_of(trial, cell).items()}
    for rogue in rogues:
        assert {owners[message.session] for message in rogue.heard if hasattr(message, "session")} <= {rogue.name}


def asking(rogue, tokens=8192, prompt="p"):
    return Ask(1, Request(prompt, next(rogue.seeds), tokens))


def drafting(make):
    def habit(rogue):
        if rogue.finished:
            rogue.finished = False
            return [asking(rogue)]
        return make(rogue)

    return habit


def redialling(rogue):
    if rogue.wire:
        rogue.wire.hang_up()
    return [Resume(1, rogue.session, 0, 2**31 - 1)]


HABITS = {
    "floods": drafting(lambda rogue: [Alive()] * 20),
    "sends garbage": drafting(lambda rogue: [b"\xc1"]),
    "asks without end": lambda rogue: [asking(rogue, prompt="p" * limits.MAX_PROMPT_BYTES)],
    "asks and leaves": lambda rogue: [asking(rogue), Leave()],
    "claims a long wait": drafting(lambda rogue: [Resume(1, rogue.session, rogue.position, 2**31 - 1)]),
    "redials": drafting(redialling),
    "claims to be fast": drafting(lambda rogue: [Draft(rogue.position, [7] * 64, False, rogue.stamp, 0, 0)]),
    "claims to be slow": drafting(lambda rogue: [Draft(rogue.position, [], False, rogue.stamp + 9, 0, 2**31 - 1)]),
    "claims certainty": drafting(
        lambda rogue: [Draft(rogue.position, [7] * 64, False, rogue.stamp, 0, 0, b"", bytes([1, 0] * 64))]
    ),
    "never drafts": drafting(lambda rogue: [Alive()]),
    "drafts perfectly": drafting(
        lambda rogue: [Draft(rogue.position, true_tokens(rogue, 64), False, rogue.stamp, 0, 0)]
    ),
}


@cache
def honest_goodput(policy, habit, phones=100, rogues=2):
    trial = crowded_cell(policy, phones)
    bad = [Rogue(trial, f"rogue {number}") for number in range(rogues if habit else 0)]
    while trial.now_s < 8:
        trial.run_for(STEP_S)
        for rogue in bad:
            rogue.listen()
            for message in habit(rogue):
                rogue.say(message)
    tokens = sum(len(row["tokens"]) for row in trial.rows if row["event"] == "ack" and row["t"] > trial.start_s + 2)
    trial.conclude()
    return tokens


@pytest.mark.parametrize("habit", HABITS)
def test_a_rogue_costs_the_others_little_more_than_its_seat(habit):
    assert honest_goodput("flow", HABITS[habit]) > 0.93 * honest_goodput("flow", None)


def test_any_packed_drafts_stop_no_server_and_break_no_promise():
    rng, trial = random.Random(5), crowded_cell("flow", 12)
    rogues = [Rogue(trial, f"rogue {number}") for number in range(4)]

    def any_packed(rogue):
        tokens = true_tokens(rogue, rng.choice([1, 3, 64])) or [7]
        shape = bytes(rng.choice([1, 1, 2, 255]) for _ in tokens * rng.choice([0, 2]))
        data = pack(max(rogue.position + rng.choice([0, 0, -1, 2]), 0) % 8192, tokens, rng.random() < 0.3, shape)
        return [data[: rng.choice([4, *[None] * 20])]]

    for _ in range(400):
        trial.run_for(STEP_S)
        for rogue in rogues:
            rogue.listen()
            for message in drafting(any_packed)(rogue):
                rogue.say(message)
    trial.conclude()
    assert any(isinstance(heard, Ack) and len(heard.tokens) > 1 for rogue in rogues for heard in rogue.heard)
