"""A request with a key is given the session that first had that key, though a notice has changed its text since."""

from simulated import Probe, running, target

from draftcell.protocol import phone as wire


def keyed(prompt, key=b"one"):
    return wire.Request(prompt, 1, 5, circle=wire.Circle(bytes(16), key=key))


def answer(sim, request, **who):
    session = (probe := Probe(sim, **who)).ask(request)
    probe.finish()
    return session, probe.tokens()


def test_only_the_same_phone_and_key_find_it_even_after_a_power_cut():
    sim = running(2)
    first = answer(sim, keyed("The lift is closed."))
    sim.faults.inject("power_cut")()
    sim.run_for(5)
    later = keyed("The lift is open.")
    assert answer(sim, later) == first
    assert (
        answer(sim, later, name="other")[1] == answer(sim, keyed(later.prompt, b"two"))[1] == target(later) != first[1]
    )


def test_two_texts_never_share_an_id():
    """Caches, merges and moves all take an id for its whole request."""
    sim = running(2, 2)
    here, there = answer(sim, keyed("At Harrow.")), answer(sim, keyed("At Watford."), cell=1)
    assert here[0] != there[0] and there[1] == target(keyed("At Watford."))


def test_a_long_conversation_of_keyed_requests_is_not_too_often():
    sim = running(2)
    for turn in range(40):
        answer(sim, keyed("And then?", bytes([turn])))
        sim.run_for(3)
