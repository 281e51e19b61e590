"""A link's request has one status, and a newer request or an answer ends it."""

import pytest

from draftcell.engine.seating.pending import HELD_S, Requests
from draftcell.errors import BrokenPromiseError
from draftcell.protocol.phone import Ask, Request, Resume

ASK, RESUME = Ask(1, Request("Next train?", 1, 5)), Resume(1, b"session", 3, 500)


class Link:
    phone, heard_at = "ada", 0.0

    def ping(self):
        pass


def test_a_deferred_request_starts_again_once_and_a_withdrawn_one_never():
    requests, kept, gone = Requests(), Link(), Link()
    for link in kept, gone:
        requests.defer(link, ASK)
    requests.withdraw(gone)
    assert list(requests.due(1)) == [(kept, ASK)]
    assert not list(requests.due(2))


def test_only_an_owed_request_is_held_and_it_is_tried_again_only_after_a_sign_of_life():
    requests, link = Requests(), Link()
    assert not requests.hold(link, 1, 0)
    requests.owe(link, RESUME, 0)
    assert requests.hold(link, 1, 0) and not list(requests.due(2))
    link.heard_at = 0.5
    assert not list(requests.due(0.9))
    ((_, again),) = requests.due(2)
    assert again.waited_ms == 2500
    assert requests.hold(link, HELD_S + 1, 0) and not list(requests.due(HELD_S + 2))


def test_the_verifiers_word_counts_only_for_the_ask_that_still_waits_for_it():
    requests, link, later = Requests(), Link(), Ask(2, ASK.request)
    requests.vet(link, ASK)
    requests.withdraw(link)
    requests.vet(link, later)
    assert not requests.vetted(link, ASK)
    requests.vet_again()
    assert not requests.vetted(link, later) and list(requests.due(0)) == [(link, later)]


def test_a_request_cannot_wait_for_two_things():
    requests, link = Requests(), Link()
    requests.fetch(link, 7)
    with pytest.raises(BrokenPromiseError, match="from FETCHING to DEFERRED"):
        requests.defer(link, ASK)
    assert (requests.end_fetch(link), requests.end_fetch(link)) == (7, None)
