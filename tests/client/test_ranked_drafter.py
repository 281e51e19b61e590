import numpy as np
import pytest
from client.scripted import Clock
from scipy import stats

from draftcell.lab.check.target import target_reply
from draftcell.lab.phones.ranked_drafter import RankedHashDrafter
from draftcell.protocol.phone import Request

REQUEST = Request("Next train to Harrow?", 2, 8000)
TARGET = target_reply(1, REQUEST, past_the_end=True)


def along_the_target(agreement, bias=1.0, guesses=4, steps=8000):
    """Whether each guess was right, and its confidence."""
    clock, answers, tokens = Clock(), [], []
    drafter = RankedHashDrafter(clock, 1, 5, 50, agreement, guesses, bias)
    for token in TARGET[:steps]:
        drafter.guess(REQUEST, tokens, (), answers.append)
        clock.run(0.021)
        tokens.append(token)
    ids, confidence = np.array(answers).transpose(2, 0, 1)
    right = ids == np.array(TARGET[:steps])[:, None]
    assert all(len(set(row)) == guesses for row in ids)
    assert (ids[~right] > 0).all()
    return right, confidence


@pytest.mark.parametrize(("agreement", "found"), [(0.68, [0.68, 0.83, 0.88, 0.91]), (0.73, [0.73, 0.86, 0.91, 0.93])])
def test_the_target_is_among_the_guesses_as_often_as_the_fit_says(agreement, found):
    assert along_the_target(agreement)[0].mean(0).cumsum() == pytest.approx(found, abs=0.015)


@pytest.mark.parametrize(("agreement", "kept"), [(0, 0.01), (0.4, 0.4), (1, 0.99)])
def test_the_first_guess_agrees_at_the_phones_rate(agreement, kept):
    assert along_the_target(agreement, guesses=1)[0].mean() == pytest.approx(kept, abs=0.012)


def test_confidence_is_the_chance_to_the_power_of_the_bias_with_some_noise():
    right, honest = along_the_target(0.5)
    for low in (0.0, 0.2, 0.4, 0.6):
        band = (low <= honest) & (honest < low + 0.2)
        assert right[band].mean() == pytest.approx(honest[band].mean(), abs=0.03)
    noise = along_the_target(0.5, bias=0)[1]
    assert (noise.min(), noise.max()) == pytest.approx((0.9, 1), abs=1e-3)
    whole = (noise < 1).all(1)
    chance = honest[whole] / noise[whole]
    assert along_the_target(0.5, bias=2)[1][whole] == pytest.approx(chance**2 * noise[whole])
    assert stats.kstest(chance[:, 0], stats.beta(1.125, 1.125).cdf).pvalue > 0.01
    assert chance[:, 2] == pytest.approx(np.minimum(chance[:, 1], 0.38 * (1 - chance[:, :2].sum(1))))


def test_the_same_text_gives_the_same_guesses_however_it_was_reached():
    clock, answers = Clock(), []
    drafter = RankedHashDrafter(clock, 1, 5, 50, 0.7, 4, 1)
    for final in (0, 2, 3, 1):
        drafter.guess(REQUEST, TARGET[:final], TARGET[final:3], answers.append)
        clock.run(1)
    assert answers == answers[:1] * 4


def test_a_step_takes_its_time_and_neither_idle_nor_abandoned_time_is_saved_up():
    clock, times = Clock(), []
    drafter = RankedHashDrafter(clock, 1, 5, 50, 0.7, 4, 1)

    def done(guesses):
        times.append(clock.time() - start)
        if len(times) < 3:
            drafter.guess(REQUEST, [], [guesses[0][0]], done)

    clock.run(10)
    start = clock.time()
    drafter.guess(REQUEST, [], [], done)
    clock.run(0.015)
    drafter.guess(REQUEST, [], [], done)
    clock.run(5)
    drafter.guess(REQUEST, [], [], done)
    clock.run(5)
    assert times == pytest.approx([0.035, 0.055, 0.075, 5.035])
