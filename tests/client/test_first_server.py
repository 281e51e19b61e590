"""Which server a new phone dials first, and what it makes of a primary that will not have it."""

import pytest
from client.scripted import SERVERS, World
from client.test_links import REQUEST, A, B, C, ack, admitted, status

from draftcell.client.credential import check_credential
from draftcell.client.phone import NoDrafter, Phone
from draftcell.protocol.phone import BY_PRIMARY

EXPIRED = "denied: the token has expired"


class Tokens:
    """Stands in for `Renewable`. It gives each token once, and the last for ever."""

    jitter_seed = "ada"

    def __init__(self, tokens):
        self.tokens = list(tokens)

    def fetch(self, done, failed):
        token = self.tokens.pop(0) if len(self.tokens) > 1 else self.tokens[0]
        self.clock.call_at(self.clock.now, lambda: done(token))


def asking(credential):
    source = credential if isinstance(credential, str) else Tokens(credential)
    world = World(name=source)
    if source is not credential:
        source.clock = world.clock
    world.ask(REQUEST)
    world.wait(1)
    return world


@pytest.mark.parametrize("credential", ["old", ["old"]])
def test_the_primarys_denial_is_final_and_no_other_server_is_dialled(credential):
    world = asking(credential)
    world.close(A, EXPIRED + BY_PRIMARY)
    world.wait(1)
    world.check_outcome("denied")
    world.wait(3000)
    assert (world.dialled, world.phone.denial) == ([A], "the token has expired")


@pytest.mark.parametrize("taken", [True, False])
def test_a_function_has_one_chance_to_give_another_token(taken):
    world = asking(["old", "new", "newer", "newest"])
    world.close(A, EXPIRED + BY_PRIMARY)
    world.wait(500)
    assert world.dialled == [A, A]
    status(world, A, serving=True) if taken else world.close(A, EXPIRED + BY_PRIMARY)
    world.check_outcome("running" if taken else "denied")


def test_a_reply_that_has_begun_outwaits_a_primary_with_a_wrong_date():
    world = admitted([A])
    ack(world, [5])
    world.move([B, C], 1)
    world.close(B, EXPIRED + BY_PRIMARY)
    world.wait(3000)
    world.check_outcome("running")


def test_a_credential_that_no_message_could_carry_is_refused_at_once():
    with pytest.raises(ValueError, match="valid Unicode"):
        check_credential(b"\xff".decode(errors="surrogateescape"))


def test_a_phone_lists_its_servers_from_the_last_known_primary():
    world = admitted([C, "ws://other", A])
    world.phone.close()
    assert world.phone.links.likeliest_first == [C, A, B]


def test_a_wired_phone_does_not_wait_out_hung_servers():
    world = World()
    world.phone = Phone(world.clock, world, NoDrafter(), SERVERS, 0, "ada", wired=True)
    world.ask(REQUEST)
    world.wait(2100)
    assert world.dialled == [A, B, C]


def test_a_resume_begins_at_the_primary_that_it_was_saved_from_and_does_not_wait_it_out():
    world = World()
    world.ask(REQUEST)
    world.close(A, "refused")
    status(world, B, serving=True, servers=[B, A, C])
    world.receive(B, {"type": "Admit", "ticket": 1, "session": "00" * 12})
    later = World()
    later.phone.resume(world.session.saved, later)
    later.wait(1100)
    assert later.dialled == [B, A]
