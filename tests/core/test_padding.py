"""The size of an ack says nothing of what it holds."""

import pytest
from simulated import Probe, running, target

from draftcell.protocol import phone as wire


class Onlooker(Probe):
    def __init__(self, sim):
        self.sizes = set()
        super().__init__(sim)

    def received(self, data):
        super().received(data)
        if isinstance(self.heard[-1], wire.Ack):
            self.sizes.add(len(data))


def test_a_cells_acks_have_one_size_however_many_tokens_a_turn_gives():
    sim, request = running(1), wire.Request("Next train?", 2, 60)
    probe, reply = Onlooker(sim), target(request)
    probe.ask(request)
    for length in range(8):
        probe.draft(position := len(probe.tokens()), reply[position : position + 2 * length])
        sim.run_for(0.2)
    probe.finish()
    assert probe.tokens() == reply and len({len(ack.tokens) for ack in probe.all(wire.Ack)}) > 2
    assert probe.sizes == {256}


@pytest.mark.parametrize(("tokens", "size"), [(0, 256), (15, 256), (16, 256), (36, 256), (64, 512), (8192, 41_216)])
def test_the_largest_numbers_fit_and_a_longer_ack_takes_a_multiple(tokens, size):
    from draftcell.protocol.padding import encode_ack

    ack = wire.TreeAck(2**31 - 1, 8191, [200_000] * tokens, wire.Finish.LENGTH, 65_535, wire.TreeOrder(64, 64, 64, 128))
    assert len(data := encode_ack(ack)) == size
    assert wire.to_client.decode(data) == ack
