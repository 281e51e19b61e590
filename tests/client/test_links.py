from itertools import pairwise

import pytest
from client.scripted import SERVERS, World

from draftcell.client import RequestError
from draftcell.protocol import limits

A, B, C = SERVERS
REQUEST = {"prompt": "Next train?", "seed": 1, "max_tokens": 100}


def status(world, url, epoch=1, serving=False, servers=SERVERS):
    world.receive(url, {"type": "Status", "epoch": epoch, "serving": serving, "servers": servers, "padding": 0})


def ack(world, tokens, finish=0, url=A):
    message = {"type": "Ack", "ticket": 1, "position": len(world.session.tokens), "stamp": 0, "order": {}}
    world.receive(url, message | {"tokens": tokens, "finish": finish})


def admitted(servers=SERVERS):
    world = World()
    world.ask(REQUEST)
    world.check_dials(A, 0)
    status(world, A, serving=True, servers=servers)
    world.receive(A, {"type": "Admit", "ticket": 1, "session": "00" * 12})
    world.check_sent([{"type": "Ask"}])
    return world


def test_spares_wait_for_the_first_token_and_open_one_at_a_time():
    world = admitted()
    world.check_no_dial(2000)
    ack(world, [5])
    world.check_dials(B, 1000)
    world.check_no_dial(2000)
    status(world, B)
    world.check_dials(C, 2000)


def test_a_phone_with_no_session_neither_dials_nor_speaks():
    world = admitted()
    ack(world, [0], finish=1)
    world.wait(300)
    world.check_sent([{"type": "Leave"}])
    world.sent.clear()
    world.wait(8000)
    world.close(A, "")
    world.check_no_dial(8000)
    assert world.sent == []


def test_a_phone_that_asks_again_at_once_keeps_its_seat():
    world = admitted()
    ack(world, [0], finish=1)
    world.wait(100)
    world.ask(REQUEST | {"seed": 2})
    world.wait(1000)
    world.check_sent([{"type": "Ask", "ticket": 2}])


def test_a_quiet_session_says_that_it_is_alive():
    world = admitted([A])
    world.wait(20_000)
    times = [0.0, *(message["at"] for message in world.sent if message["type"] == "Alive"), 20.0]
    assert max(later - earlier for earlier, later in pairwise(times)) <= limits.ALIVE_EVERY_S
    assert len(times) < 12


def test_a_stall_of_its_own_does_not_cost_the_phone_its_link():
    world = admitted([A])
    world.mute(A)
    world.clock.now += 4
    world.wait(1000)
    assert world.phone.links.primary
    world.wait(2500)
    assert not world.phone.links.primary
    silent = world.links[A]
    world.wait(12_500)
    assert not silent.open


def test_a_phone_that_slept_past_its_seat_resumes():
    world = admitted([A])
    world.clock.now += 30
    world.wait(600)
    world.check_sent([{"type": "Resume"}])


def test_an_unanswered_ask_is_repeated():
    world = World()
    world.ask(REQUEST)
    status(world, A, serving=True)
    world.wait(4000)
    world.check_sent([{"type": "Ask"}, {"type": "Ask"}])


def test_a_cell_that_starts_again_from_epoch_one_is_followed():
    world = admitted([A])
    status(world, A, epoch=9, serving=True, servers=[A])
    world.close(A, "")
    world.check_dials(B, 0)
    status(world, B, epoch=1, serving=True)
    assert world.phone.links.primary.url == B


def test_while_every_server_is_down_the_likeliest_is_tried_most():
    world = World()
    world.ask(REQUEST)
    dials = dict.fromkeys(SERVERS, 0)
    for _ in range(1000):
        while world.dialled:
            url = world.dialled.pop()
            dials[url] += 1
            world.close(url, "connection refused")
        world.wait(10)
    assert 20 <= dials[A] <= 35
    assert 5 <= dials[B] <= 12
    assert 5 <= dials[C] <= 12


@pytest.mark.parametrize("dark_ms", range(1000, 5000, 130))
def test_the_likeliest_is_dialled_first_whenever_the_radio_comes_back(dark_ms):
    world = World()
    world.ask(REQUEST)
    for _ in range(dark_ms // 10):
        world.wait(10)
        while world.dialled:
            world.close(world.dialled.pop(), "no signal")
    world.check_dials(A, 600)


def test_a_spare_outlasts_a_short_unlisting_of_its_server():
    world = admitted()
    ack(world, [5])
    world.check_dials(B, 2000)
    status(world, B)
    status(world, A, serving=True, servers=[A])
    world.wait(20_000)
    assert world.links[B].open
    world.wait(15_000)
    assert not world.links[B].open


def test_with_tls_a_crowd_dials_a_newly_listed_standby_over_seconds():
    primary, standby, delays = "wss://a", "wss://b", []
    for name in range(100):
        world = World([primary], str(name))
        world.ask(REQUEST)
        status(world, primary, serving=True, servers=[primary])
        world.receive(primary, {"type": "Admit", "ticket": 1, "session": "00" * 12})
        ack(world, [5], url=primary)
        world.wait(10_000)
        world.dialled.clear()
        status(world, primary, serving=True, servers=[primary, standby])
        world.check_dials(standby, 3100)
        delays.append(world.clock.now - 10)
    assert max(sum(start <= delay < start + 0.5 for delay in delays) for start in delays) < 33


def test_a_denied_spare_does_not_end_the_reply_or_waste_the_uplink():
    world = admitted([A, B])
    ack(world, [5])
    world.check_dials(B, 2000)
    world.close(B, "denied: the token has expired")
    world.check_no_dial(6000)
    world.check_outcome("running")


def test_a_server_that_fell_silent_is_dialled_at_once_when_it_wins_an_epoch():
    world = admitted([A, B])
    world.mute(A)
    world.check_dials(B, 1300)
    world.wait(1800)
    assert not world.phone.links.primary
    world.check_dials(C, 0)
    status(world, B, epoch=2, servers=[A, B])
    world.check_dials(A, 0)


def test_a_dial_that_a_power_cut_left_hanging_is_repeated_once_its_server_leads():
    world = World()
    world.ask(REQUEST)
    world.check_dials(A, 0)
    world.check_dials(B, 3000)
    status(world, B, epoch=2, servers=[A, B])
    world.check_dials(A, 2000)


def test_a_hanging_dial_is_repeated_too_if_its_server_leads_an_epoch_that_was_used_before():
    """As after the record and the disks were put back."""
    world = admitted()
    status(world, A, epoch=2)
    world.close(A, "")
    world.check_dials(B, 0)
    world.close(B, "")
    world.check_dials(C, 0)
    world.close(C, "")
    world.check_dials(A, 1000)
    world.check_dials(B, 3000)
    status(world, B, epoch=2)
    world.check_dials(A, 2000)


def test_garbage_from_a_server_costs_only_that_link():
    world = admitted()
    world.links[A].receiver.received(b"\xc1")
    assert not world.links[A].open
    world.check_dials(B, 0)
    world.check_outcome("running")


def test_a_vanished_phone_sends_and_closes_nothing():
    world = admitted()
    ack(world, [5])
    world.sent.clear()
    world.phone.vanish()
    ack(world, [6])
    world.check_no_dial(20_000)
    assert (world.sent, world.links[A].open, world.session.tokens) == ([], True, [5])


@pytest.mark.parametrize(
    "change",
    [
        {"prompt": "é" * limits.MAX_PROMPT_BYTES},
        {"prompt": "\ud800"},
        {"seed": -1},
        {"seed": 2**64},
        {"max_tokens": 0},
        {"temperature": float("nan")},
        {"stop": ("",)},
    ],
)
def test_a_request_beyond_the_limits_fails_before_it_is_sent(change):
    world = World()
    with pytest.raises(RequestError):
        world.ask(REQUEST | change)
    assert not world.dialled


@pytest.mark.parametrize(("padding", "kept"), [(0, True), (4000, False)])
def test_the_link_to_a_deposed_primary_is_dropped_if_it_may_be_clogged(padding, kept):
    world = admitted()
    world.receive(A, {"type": "Status", "epoch": 1, "serving": True, "servers": SERVERS, "padding": padding})
    ack(world, [5])
    world.check_dials(B, 2000)
    status(world, B, epoch=2, serving=True)
    assert world.links[A].open == kept
    world.check_sent([{"url": B, "type": "Resume"}])


@pytest.mark.parametrize(("padding", "kept"), [(0, True), (4000, False)])
def test_so_is_the_link_to_one_that_stops_serving_before_any_successor_speaks(padding, kept):
    world = admitted()
    for serving in (True, False):
        world.receive(A, {"type": "Status", "epoch": 1, "serving": serving, "servers": SERVERS, "padding": padding})
    assert world.links[A].open
    world.wait(300)
    assert world.links[A].open == kept


def test_a_machine_that_does_not_accept_is_passed_over_and_given_longer_next_time():
    world, dialled_at = World([A]), []
    dial = world.dial

    def dial_in_vain(url, receiver):
        dialled_at.append(world.clock.now)
        link = dial(url, receiver)
        link.reached, link.close = False, lambda: given_s.append(world.clock.now - dialled_at[-1])
        return link

    world.dial, given_s = dial_in_vain, []
    world.ask(REQUEST)
    world.clock.run(30)
    assert given_s[:3] == pytest.approx([0.5, 1, 2])
    assert given_s[3] >= 12


def test_a_server_that_has_just_won_an_epoch_is_given_longer_to_accept():
    world = admitted()
    status(world, A, epoch=2, servers=[B, A, C])
    world.check_dials(B, 0)
    link = world.links[B]
    link.reached = False
    world.wait(1400)
    assert link.open
    world.wait(200)
    assert not link.open


@pytest.mark.parametrize("name", ["ada", "bo", "cy"])
def test_a_rider_who_moves_in_opens_its_spares_without_the_spread_of_a_crowd(name):
    first, *spares = servers = ["wss://a", "wss://b", "wss://c"]
    world = World(["wss://old"], name)
    world.ask(REQUEST)
    world.check_dials("wss://old", 0)
    world.phone.move(servers, 1)
    world.check_dials(first, 0)
    status(world, first, serving=True, servers=servers)
    world.receive(first, {"type": "Admit", "ticket": 1, "session": "00" * 12})
    ack(world, [5], url=first)
    for spare in spares:
        world.check_dials(spare, 1400)
        status(world, spare, servers=servers)
