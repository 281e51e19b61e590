"""A session lasts the retention from when it was last served, by the clock of the primaries that served it."""

from simulated import Probe, running

from draftcell.protocol import phone as wire

SHORT = wire.Request("Which platform?", seed=5, max_tokens=8)


def ask_and_leave(sim, request=SHORT, name="probe", machine=None):
    probe = Probe(sim, machine, name)
    probe.ask(request)
    probe.finish()
    probe.send(wire.Leave())
    sim.run_for(0.1)
    probe.link.close()


def resumable(sim, request=SHORT, name="probe"):
    probe = Probe(sim, name=name)
    probe.resume(request, request.max_tokens)
    sim.run_until(lambda: probe.all(wire.Admit | wire.Error), 5, "an answer to the resume")
    probe.link.close()
    return bool(probe.all(wire.Admit))


def test_a_resume_that_an_ask_follows_at_once_renews_an_archived_session():
    sim = running(3, retention_s=60)
    ask_and_leave(sim)
    sim.run_for(50)
    session = wire.session_id("probe", SHORT)
    assert session in sim.primary().folder.contents[0].archived
    again = Probe(sim)
    again.ask(wire.Request("And the time?", seed=6, max_tokens=2))
    again.finish()
    again.send(wire.Resume(2, session, 0))
    again.send(wire.Ask(3, wire.Request("And the fare?", seed=7, max_tokens=2)))
    sim.run_for(30)
    assert [ack for ack in again.all(wire.Ack) if ack.ticket == 2 and len(ack.tokens) == 8]
    assert resumable(sim)
