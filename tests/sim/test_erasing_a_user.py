"""A gateway's request may name a user, whose erasure then takes its session too."""

import pytest
from msgspec.structs import replace
from simulated import Probe, fleet, running

from draftcell.protocol import phone as wire
from draftcell.protocol.peer import OPERATOR
from draftcell.server.purges import erasing
from draftcell.sessions.erasures import owner

ADA, BO = owner("ada"), owner("bo")


def asked_for(user, prompt, max_tokens=3, **circle):
    return wire.Request(prompt, 1, max_tokens, circle=wire.Circle(bytes(16), user=user, **circle))


class Gateway(Probe):
    def __init__(self, sim, cell=0):
        super().__init__(sim, name="gateway", cell=cell)

    def received(self, data):
        self.heard.append(wire.to_client.decode(data))

    def reply_to(self, request):
        session = self.ask(request)
        self.finish()
        return session

    def marks(self, *users):
        self.send(wire.Enquire(1, users))
        return self.wait_for(wire.Kept).marks


def erase(sim, name):
    sim.erasures.begin("gateway")  # the watch knows only phones
    done = erasing(sim.primary().node, owner(name) + bytes([1]) * 8)
    sim.run_for(1)
    assert done()


def holders(sim, text):
    return [name for name, machine in sim.machines.items() if text in machine.folder.dump()]


@pytest.mark.parametrize(("name", "bos_stays"), [("ada", True), ("gateway", False)])
def test_it_goes_from_every_disk_with_either_owner_even_one_that_was_away(name, bos_stays):
    sim = running(2, servers=4)
    archived = Gateway(sim).reply_to(asked_for(ADA, "Ada's first"))
    Gateway(sim).reply_to(asked_for(BO, "Bo's"))
    sim.run_until(lambda: archived in sim.primary().folder.contents[0].archived, 60, "a compaction", step_s=0.5)
    (reading := Gateway(sim)).ask(asked_for(ADA, "Ada's second", 3000))
    sim.run_for(1)
    away = next(machine for machine in sim.members() if machine is not sim.primary())
    start = sim.faults.kill(away)
    erase(sim, name)
    assert reading.wait_for(wire.Error).code == "unknown_session"
    assert holders(sim, b"Ada's") == [away.name]
    start()
    sim.run_for(3)
    assert (holders(sim, b"Ada's"), bool(holders(sim, b"Bo's"))) == ([], bos_stays)


def test_a_later_request_for_her_outlasts_a_power_cut_and_shows_the_phone_no_erasure():
    sim = running(2)
    before = Gateway(sim).marks(ADA, BO)
    erase(sim, "ada")
    (later := Gateway(sim)).reply_to(request := asked_for(ADA, "Ada's later"))
    admit, after = later.wait_for(wire.Admit), later.marks(ADA, BO)
    assert admit.erasures == () and admit.mark == after[ADA] != before[ADA] and after[BO] == before[BO]
    sim.faults.inject("power_cut")()
    sim.run_for(5)
    (again := Gateway(sim)).resume(request, 0)
    assert again.wait_for(wire.Ack).tokens == later.tokens()


def test_text_that_a_gateway_recalled_before_her_erasure_is_not_saved_after_it():
    sim = running(2)
    stale = Gateway(sim).marks(ADA)[ADA]
    erase(sim, "ada")
    for mark, kind in (stale, wire.Error), (Gateway(sim).marks(ADA)[ADA], wire.Admit):
        (link := Gateway(sim)).send(wire.Ask(1, asked_for(ADA, "Ada's recalled", erasures=(), mark=mark)))
        assert isinstance(link.wait_for(wire.Error | wire.Admit), kind)
        assert bool(holders(sim, b"Ada's")) == (kind is wire.Admit)


def test_the_same_question_is_one_session_for_each_user():
    request = asked_for(ADA, "Trains?")
    alike = [replace(request, circle=replace(request.circle, user=user)) for user in (ADA, BO, None)]
    assert len({wire.session_id("gateway", each) for each in alike}) == 3


def test_a_label_is_no_identity():
    sim = running(2)
    session = Gateway(sim).reply_to(asked_for(ADA, "Ada's"))
    (ada := Probe(sim, name="ada")).send(wire.Resume(1, session, 0))
    assert ada.wait_for(wire.Error).code == "unknown_session"
    Gateway(sim).reply_to(asked_for(owner(OPERATOR), "No trains"))
    assert sim.primary().node.copies[0].table.owned_by({ADA, owner(OPERATOR)}) == []


def test_her_text_leaves_the_cache():
    def cached():
        return sum(ADA in entry.senders for entry in sim.primary().node.resources.prefill.cache._entries.values())

    sim = fleet(
        {"max_batch": 8, "fixed_ms": 60, "prefill_token_ms": 0.1, "cache_tokens": 50_000}, {"count": 1, "join_s": 900}
    )
    sim.run_for(6)
    (link := Gateway(sim)).reply_to(replace(asked_for(ADA, "Lifts?"), prefix=("Ada's earlier turns. " * 40,)))
    link.send(wire.Leave())
    sim.run_for(1)
    assert cached()
    erase(sim, "ada")
    assert not cached()
