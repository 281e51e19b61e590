"""A drafter rests while its drafts do not pay."""

import pytest
from client.scripted import SERVERS, World
from client.test_patience import ADMIT, SERVING, ack

RIGHT, OTHER = 11, 10
ORDER = {"order": {"send_at": 1, "send_max": 1, "draft_max": 1}}


class Rider(World):
    def __init__(self, ranked):
        super().__init__()
        self.ranked = ranked
        if ranked:
            self.rank()
        self.ask({"prompt": "Hi", "seed": 1, "max_tokens": 8000})
        for message in (SERVING, ADMIT, ack(0, []) | ORDER):
            self.receive(SERVERS[0], message)

    def drafts(self):
        if self.ranked and self.drafter.step:
            self.guess(self.session.tokens, [(RIGHT, 0.9)])
        elif not self.ranked and self.drafter.position < self.drafter.limit:
            self.draft([RIGHT])
        else:
            return False
        return True

    def working_turns(self, turns, turn_ms, wins_every=None):
        worked = 0
        for turn in range(turns):
            worked += (drafted := self.drafts())
            self.wait(turn_ms)
            tokens = [RIGHT, OTHER] if drafted and wins_every and not turn % wins_every else [OTHER]
            self.receive(SERVERS[0], ack(len(self.session.tokens), tokens) | ORDER)
        return worked


@pytest.fixture(params=[False, True], ids=["chain", "tree"])
def rider(request):
    return Rider(request.param)


@pytest.mark.parametrize(("wins_every", "least", "most"), [(None, 40, 100), (20, 40, 200), (8, 2000, 2000)])
def test_it_works_only_as_long_as_it_wins_tokens_and_is_tried_again(rider, wins_every, least, most):
    assert least <= rider.working_turns(2000, 20, wins_every) <= most


def test_it_wakes_when_the_turns_slow_down(rider):
    rider.working_turns(50, 20)
    assert rider.working_turns(10, 20) == 0
    assert rider.working_turns(10, 300, wins_every=1) == 9


def test_a_new_reply_gets_no_head_start_during_a_rest(rider):
    rider.working_turns(50, 20)
    rider.cancel()
    rider.ask({"prompt": "Hi", "seed": 2, "max_tokens": 100})
    assert not rider.drafts()


@pytest.mark.parametrize("ordered", [False, True])
def test_a_head_start_is_only_for_a_cell_that_has_been_ordering_drafts(rider, ordered):
    for ticket in (2, 3):
        rider.cancel()
        rider.ask({"prompt": "Hi", "seed": ticket, "max_tokens": 100})
        head_start = rider.drafts()
        for message in (ADMIT, ack(0, []) | (ORDER if ordered else {})):
            rider.receive(SERVERS[0], message | {"ticket": ticket})
    assert head_start == ordered


def test_a_tree_does_not_run_ahead_on_long_shots():
    rider, steps = Rider(ranked=True), 0
    rider.receive(SERVERS[0], ack(0, []) | {"order": {"send_at": 1, "step": 1, "send_max": 1, "draft_max": 25}})
    while rider.drafter.step:
        rider.guess([RIGHT] * steps, [(RIGHT, 0.5)])
        steps += 1
    assert steps == 6
