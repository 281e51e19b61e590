"""What one phone can make a cell store."""

import pytest
from simulated import Probe, running, target
from warm import shared

from draftcell.protocol import phone as wire

STATED_BYTES_PER_S, BURST_S, FOR_S = 40_000, 6, 10
EMOJI_STOPS = tuple(chr(0x1F680 + n) * 64 for n in range(8))


@pytest.mark.parametrize(
    ("prompt", "stop", "max_tokens"),
    [("x" * 16_384, (), 1), ("🚆" * 4096, EMOJI_STOPS, 1), ("", EMOJI_STOPS, 1), ("x" * 16_384, (), 1200)],
    ids=["letters", "emoji", "stop strings", "long replies"],
)
def test_a_phone_stores_no_more_than_its_stated_bytes_a_second(prompt, stop, max_tokens):
    sim = shared(running, 1, fixed_ms=1, for_s=2)
    probe, stored_bytes, seed, ends_s = Probe(sim), 0, 0, sim.now_s + FOR_S
    while sim.now_s < ends_s:
        seed += 1
        probe.heard.clear()
        request = wire.Request(prompt, seed, max_tokens, stop=stop)
        reply = list(target(request))
        probe.send(wire.Ask(seed, request))
        while not probe.all(wire.Refuse) and len(probe.tokens()) < len(reply):
            if probe.all(wire.Ack):
                probe.draft(position := len(probe.tokens()), reply[position : position + 64])
            sim.run_for(0.005)
        if probe.all(wire.Admit):
            stored_bytes += len("".join((prompt, *stop)).encode()) + 4 * len(reply)
        else:
            sim.run_for(probe.all(wire.Refuse)[0].retry_ms / 1000)
    assert STATED_BYTES_PER_S * FOR_S / 2 < stored_bytes <= STATED_BYTES_PER_S * (FOR_S + BURST_S)
