"""A lender that has seen more short replies than it keeps goes on lending."""

from draftcell.control.estimates.cost import VerifierCost
from draftcell.engine.lending.guests import MOST_TEXTS, GuestTexts
from draftcell.engine.prefill.state import Prefill
from draftcell.lab.sim.world import World
from draftcell.models.base import Verdict
from draftcell.models.standin.hashed import HashVerifier
from draftcell.protocol.lending import Excerpt, Rank
from draftcell.protocol.phone import Finish, Request
from draftcell.sessions.running_hash import hash_of
from draftcell.settings import ModelSettings


def test_the_oldest_lent_text_gives_way_and_warm_or_hosted_ones_stay():
    guests = GuestTexts(Prefill(HashVerifier(ModelSettings(), World(1)), VerifierCost(64)))

    def extend(number, request=None):
        return guests.extend(0, Excerpt(b"%d" % number, request, 0, b""), 10.0)

    request = Request("Next train?", 1, 10)
    extend(0, request).rank = Rank.NEEDED
    extend(1, request).live_until = 11.0
    assert all(extend(number, request) for number in range(2, MOST_TEXTS + 2))
    assert [number for number in range(MOST_TEXTS + 2) if extend(number) is None] == [2, 3]


def test_a_text_outlasts_its_last_verdict_for_long_enough_to_be_asked_again():
    guests = GuestTexts(Prefill(HashVerifier(ModelSettings(), World(1)), VerifierCost(64)))
    text = guests.extend(0, Excerpt(b"last", Request("Next train?", 1, 1), 0, b""), 10.0)
    text.live_until = 13.0
    guests.checked(0, text, 0, Verdict([7], Finish.LENGTH))
    kept = []
    for now in (10.0, 11.0, 12.0):
        guests.tick(now)
        kept.append(b"last" in guests.cells[0].texts)
    assert kept == [True, True, False] and not guests.live(10.0)


def test_a_second_verdict_drops_what_only_a_lost_one_had_added():
    guests = GuestTexts(Prefill(HashVerifier(ModelSettings(), World(1)), VerifierCost(64)))
    text = guests.extend(0, Excerpt(b"lost", Request("Next train?", 1, 50), 0, b""), 10.0)
    guests.checked(0, text, 0, Verdict([1, 2, 3, 4], Finish.NOT_YET))
    planned = text.tokens
    guests.extend(0, Excerpt(b"lost", None, 0, planned[:2].tobytes(), hash_of(planned[:2])), 10.0)
    guests.checked(0, text, 0, Verdict([1], Finish.NOT_YET))
    assert (list(text.tokens), list(planned)) == ([1, 2], [1, 2, 3, 4])
    guests.checked(0, text, 4, Verdict([5, 6, 7], Finish.NOT_YET))
    assert list(text.tokens) == [1, 2]
