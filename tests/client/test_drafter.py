import pytest
from client.scripted import Clock

from draftcell.models.standin.drafter import HashDrafter
from draftcell.models.standin.hashed import advance, first_state, next_token
from draftcell.protocol.phone import Request

REQUEST = Request("Next train to Harrow?", 2, 8192)


def drafting(clock, agreement=0.7, after=(), phone_seed=5):
    drafter, tokens = HashDrafter(clock, 1, phone_seed, 50, agreement), []
    drafter.begin(REQUEST, after, tokens.append)
    return drafter, tokens


def chain(length, **options):
    clock = Clock()
    drafter, tokens = drafting(clock, **options)
    drafter.run_to(length)
    clock.run(1000)
    return tokens


@pytest.mark.parametrize("agreement", [0, 0.4, 0.9, 1])
def test_it_agrees_as_often_as_it_is_told_to(agreement):
    state, matches = first_state(1, REQUEST), 0
    for token in chain(4000, agreement=agreement):
        matches += token == next_token(state)
        state = advance(state, [token])
    assert matches / 4000 == pytest.approx(agreement, abs=0.025 if 0 < agreement < 1 else 0)


def test_a_token_depends_only_on_the_phone_and_the_text():
    whole = chain(40)
    assert chain(40, after=whole[:15]) == whole[15:]
    assert chain(40, phone_seed=6) != whole


def test_late_timers_do_not_slow_it():
    clock = Clock(late_s=0.015)
    drafter, tokens = drafting(clock)
    drafter.run_to(1000)
    clock.run(2.016)
    assert len(tokens) == 100


def test_idle_time_is_not_saved_up():
    clock = Clock()
    drafter, tokens = drafting(clock)
    drafter.run_to(1)
    clock.run(10)
    drafter.run_to(100)
    clock.run(0.05)
    assert len(tokens) == 3


def test_a_restart_loses_the_token_in_progress():
    clock = Clock()
    drafter, tokens = drafting(clock)
    drafter.run_to(9)
    clock.run(0.019)
    drafter.begin(REQUEST, [1102], tokens.append)
    drafter.run_to(9)
    clock.run(0.019)
    assert tokens == []
