"""Phones that are busy uploading requests are silent, but they have not been cut off."""

import pytest
from msgspec.structs import replace
from simulated import Probe, epochs, events, running, without_relays

from draftcell.protocol import phone as wire


def uploading(phones, channel=(0.2, 0.6)):
    riders = {"count": phones, "prompt_bytes": 16384, "reply_tokens": [30, 60], "think_s": 0, "channel": channel}
    return running(riders, max_batch=64, for_s=60, uplink={"capacity_mbit_s": 1.6})


@pytest.mark.parametrize("relays", [True, False])
@pytest.mark.parametrize("phones", [1, 5, 40])
def test_long_uploads_start_no_handover(phones, relays, monkeypatch):
    if not relays:
        without_relays(monkeypatch)
    sim = uploading(phones)
    assert len(events(sim, "admit")) > phones
    assert epochs(sim) == 1
    sim.conclude()


@pytest.mark.parametrize("phones", [1, 12])
def test_nor_do_prompts_far_longer_than_the_recent_ones(phones):
    sim = running({"count": phones, "reply_tokens": 150, "think_s": 0, "channel": 0.3}, uplink={"capacity_mbit_s": 1})
    for rider in sim.riders.values():
        ask = rider.phone.ask
        rider.phone.ask = lambda request, to, new, ask=ask: ask(replace(request, prompt="x" * 100_000), to, new=new)
    sim.run_for(60)
    assert epochs(sim) == 1


def test_a_phone_abandons_a_long_upload_to_a_server_that_has_handed_over():
    """Or its resume would queue behind that upload, should the cell come back."""
    sim = uploading(40)
    old = sim.primary()
    old.node.drain()
    sim.run_until(lambda: sim.primary() is not old, 20, "a handover", step_s=0.005)
    phones = [rider.phone for rider in sim.riders.values()]
    unanswered = [phone for phone in phones if phone.session and not (phone.session.id or phone.session._retry)]
    asking = {phone: phone.session for phone in unanswered}
    sim.run_for(1)
    waiting = [phone for phone, session in asking.items() if session.id is None]
    switched = [phone for phone in waiting if phone.links.epoch > 1]
    assert len(switched) > 10
    assert not any(sim.fleet.phone_url(sim.fleet.server(old.name)) in phone.links._lines for phone in switched)


@pytest.mark.parametrize(("capacity_mbit_s", "within_s"), [(0.04, 45), (0.1, 15), (0.2, 8)])
@pytest.mark.parametrize("phones", [1, 5])
def test_a_long_request_gets_a_share_of_a_thin_uplink(phones, capacity_mbit_s, within_s):
    riders = {"count": phones, "prompt_bytes": 16384, "reply_tokens": [30, 60], "channel": [0.5, 1]}
    sim = running(riders, for_s=0, uplink={"capacity_mbit_s": capacity_mbit_s})
    sim.run_until(lambda: events(sim, "admit"), within_s, "the first phone to be admitted")
    sim.run_for(3 * within_s)
    assert len({row["phone"] for row in events(sim, "admit")}) == phones
    sim.conclude()


def test_a_seat_is_held_for_two_minutes_at_most_for_a_request_that_never_comes():
    sim = running(1, uplink={"capacity_mbit_s": 1})
    probe, shares = Probe(sim), sim.stations[0].table
    probe.send(wire.Alive())
    for held in (True, True, False):
        sim.run_for(45)
        probe.send(wire.Alive())
        sim.run_for(0)
        assert ("probe" in shares.shares) == held
