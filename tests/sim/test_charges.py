"""A phone pays for what it makes a server store, whichever way it asks, and for its grammars."""

import pytest
from sim import test_prefill as cached
from simulated import Probe, running

from draftcell.engine.seating.account import STORED_BYTE_S, Account, Accounts
from draftcell.engine.seating.composer import Composer
from draftcell.engine.seating.prefixes import NamedPrefixes
from draftcell.lab.sim.verifier import Accelerator
from draftcell.models.load import load_text
from draftcell.protocol import phone as wire
from draftcell.protocol.limits import TOO_OFTEN
from draftcell.protocol.peer import Head
from draftcell.sessions.table import Table

LONG = "p" * 30_000
STORING_S = len(LONG) * STORED_BYTE_S
SOURCE = bytes(12)
QUOTE = wire.Blocks(SOURCE, 0, 1)
AS_BLOCK, AS_PROMPT = wire.Request("?", 0, 1, prefix=(LONG,)), wire.Request(LONG, 0, 1)


@pytest.mark.parametrize(
    ("source", "passages", "later_s", "stored_again"),
    [
        (AS_BLOCK, [QUOTE, None], 0, False),  # a conversation's next turn
        (AS_BLOCK, [QUOTE, None], 60, True),  # in another file
        (AS_BLOCK, [QUOTE], 0, True),  # a request with no prefix holds its own prompt
        (AS_PROMPT, [QUOTE], 0, True),
        (AS_PROMPT, [QUOTE, None], 0, True),
        (AS_PROMPT, [wire.Named("rules"), None], 60, False),
        (AS_PROMPT, [wire.Named("rules")], 0, True),
    ],
    ids=range(7),
)
def test_quoted_text_is_free_to_store_only_if_the_disk_will_not_take_it_again(source, passages, later_s, stored_again):
    table, text, charges = Table(), load_text("hash"), []
    named = NamedPrefixes({"rules": LONG.upper()}, text)
    table.open(SOURCE, Head("ada", source))
    table.clock += later_s
    ask = wire.Compose(1, wire.Request("", 1, 1), named.version, passages)
    Composer(table, text, lambda: named, 0).compose("ada", ask, charges.append)
    assert (sum(charges) > STORING_S * 0.9) == stored_again


@pytest.mark.parametrize(
    ("request_", "stored_again"),
    [
        (AS_PROMPT, True),
        (AS_BLOCK, True),
        (wire.Request("?", 0, 1, decoding=wire.Decoding(grammar=LONG)), True),
        (wire.Request("?", 0, 1, prefix=(LONG,), public=1), False),
    ],
    ids=["prompt", "block", "grammar", "a block that all riders share"],
)
def test_a_resume_pays_for_writing_its_request_again(request_, stored_again):
    stores, same = Account(), Account()
    stores.stores(Table().open(SOURCE, Head("ada", request_)), now=0)
    same.charge(STORING_S, now=0)
    assert (stores.paid_at >= same.paid_at) == stored_again


def test_a_phone_that_quotes_a_long_prompt_again_and_again_is_refused():
    probe = Probe(sim := running(2))
    first = probe.ask(AS_PROMPT)
    for ticket in range(2, 14):
        probe.send(wire.Compose(ticket, wire.Request("", ticket, 1), 0, [wire.Blocks(first, 0, 1)]))
        sim.run_for(0.2)
    assert {refusal.reason for refusal in probe.all(wire.Refuse)} == {TOO_OFTEN}


@pytest.fixture
def dear(monkeypatch):
    """Each check of a request whose prompt is "dear" bills half a second."""
    check = Accelerator._check

    def billed(verifier, job):
        verdict = check(verifier, job)
        verdict.spent_s = 0.5 * (job.request.prompt == "dear")
        return verdict

    monkeypatch.setattr(Accelerator, "_check", billed)


def test_a_dear_grammar_holds_back_the_next_session_and_not_the_one_in_the_seat(dear):
    sim, request = cached.running(2), wire.Request("dear", 2**40, 3000)
    first = Probe(sim)
    first.ask(request)
    sim.run_for(0.5)
    first.link.close()
    sim.run_for(0.5)
    second = Probe(sim)
    second.resume(request, len(first.tokens()))
    second.wait_for(wire.Admit)
    second.send(wire.Ask(2, wire.Request("cheap", 1, 1)))
    refusal = second.wait_for(wire.Refuse)
    assert (refusal.ticket, refusal.reason) == (2, TOO_OFTEN)
    Probe(sim, name="other").ask(wire.Request("cheap", 1, 1))


def test_a_dear_grammar_does_not_hold_back_a_resume_that_needs_a_new_seat(dear):
    probe, request = Probe(sim := cached.running(2)), wire.Request("dear", 2**40, 3000)
    probe.ask(request)
    sim.run_for(0.5)
    probe.send(wire.Leave())
    sim.run_for(1)
    again = Probe(sim)
    again.resume(request, len(probe.tokens()))
    again.wait_for(wire.Admit)
    assert not again.all(wire.Refuse | wire.Wait)


def test_a_request_that_was_dear_to_vet_does_not_hold_back_its_own_resume(monkeypatch):
    monkeypatch.setattr(Accelerator, "vet", lambda verifier, request, done, _: done("", request.prompt == "dear"))
    probe, request = Probe(sim := running(2)), wire.Request("dear", 2**40, 3000)
    probe.ask(request)
    probe.link.close()
    again = Probe(sim)
    again.resume(request, len(probe.tokens()))
    again.wait_for(wire.Admit)
    assert not again.all(wire.Refuse | wire.Wait)
    again.send(wire.Ask(2, wire.Request("cheap", 1, 1)))
    assert again.wait_for(wire.Refuse).reason == TOO_OFTEN


def test_hanging_up_before_the_verdict_does_not_escape_the_charge():
    accounts = Accounts()
    accounts.followed("ada", 1.0, now=100)
    accounts.tick(now=101)
    assert accounts.link("ada").quote(1e-6, 0, resumed=False, now=101) == pytest.approx(14)


def test_a_grammar_that_a_helper_follows_is_charged_by_the_primary(monkeypatch):
    sim = running(60, lend=True)
    home, check = sim.primary(), Accelerator._check

    def billed(verifier, job):
        verdict = check(verifier, job)
        verdict.spent_s = 0.01 * (verifier is not home.verifier)
        return verdict

    monkeypatch.setattr(Accelerator, "_check", billed)
    sim.run_for(2)
    assert any(link.account.grammar_paid_at for link in home.node.cells[0].links())
