"""No notice or request stops a server, when it is saved or when a later primary reads it."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from sim.test_notices import CLOSED, OPEN, App, chat, current, publish, quiet
from simulated import target

from draftcell.errors import UserError
from draftcell.models import notices
from draftcell.protocol.nesting import MAX_DEPTH, too_deep

KEYWORDS = "type", "properties", "required", "items", "enum", "const", "default", "$ref", "pattern", "format", "allOf"
NUMBERS = "minimum", "exclusiveMaximum", "multipleOf", "minProperties", "patternProperties"
words = st.lists(st.sampled_from(['"', "\\", "[", "}", "\n", "\0", "🚆", "\ufdd0", "\ufdd2", "⚓⚓", "a"])).map("".join)
keys = st.sampled_from(KEYWORDS + NUMBERS) | words
plain = st.none() | st.booleans() | st.integers() | st.just(10**400) | st.floats(allow_nan=False) | words
values = st.recursive(plain, lambda inner: st.lists(inner) | st.dictionaries(keys, inner), max_leaves=8)
schemas = st.dictionaries(keys, values, max_size=4)
tools = st.lists(st.fixed_dictionaries({"name": st.just("f"), "description": words, "parameters": schemas}), max_size=1)


def nested(depth):
    """As it is saved. The notice, its tools, a tool and its schema are four of the levels."""
    default = "[" * (depth - 4) + "]" * (depth - 4)
    return '{"text":"Delays.","tools":[{"name":"f","parameters":{"default":' + default + "}}]}"


def serves_through_faults(saved, question="Lifts?"):
    sim = quiet()
    sim.run_until(sim.serving, 10, "a primary")
    sim.call(sim.primary(), lambda: sim.primary().node.board(0)._save(saved, lambda objection: None, "", 0))
    sim.run_for(4)
    app, notice = App(sim), current(sim)
    for fault in "kill", "power_cut":
        app.ask(app.notice(), question)
        sim.run_until(lambda: app.session.tokens, 10, "a token")
        sim.faults.inject(fault)()
        assert app.reply() == target(chat(notice, question))
        sim.run_for(3)
        assert current(sim) == notice
    return notice


@given(words, tools)
def test_an_odd_notice_is_refused_with_a_reason_or_reads_back_whole(text, tools):
    try:
        notice = notices.read(notices.checked(json.dumps({"text": text, "tools": tools}).encode()))
    except UserError as error:
        assert str(error)
    else:
        assert notice.text == text.strip()
        assert [tool.parameters for tool in notice.tools] == [tool["parameters"] for tool in tools]


@settings(max_examples=20)
@given(words, tools.filter(lambda tools: "Infinity" not in json.dumps(tools)), words)
def test_odd_notices_and_requests_are_served_through_a_failover_and_a_restart(text, tools, question):
    saved = notices.checked(json.dumps({"text": f"Delays {text}", "tools": tools}).encode())
    assert serves_through_faults(saved, question) == notices.read(saved)


def test_the_deepest_notice_is_served_and_a_deeper_one_is_refused():
    assert serves_through_faults(notices.checked(nested(MAX_DEPTH).encode())).tools
    with pytest.raises(UserError, match=f"nested {MAX_DEPTH} deep at most"):
        notices.checked(nested(MAX_DEPTH + 1).encode())


@pytest.mark.parametrize("depth", [MAX_DEPTH + 1, 980, 5000])
def test_a_cell_that_has_saved_a_deeper_notice_serves_its_text(depth):
    notice = serves_through_faults(nested(depth))
    assert (notice.text, notice.tools) == ("Delays.", ())


@given(words, st.integers(MAX_DEPTH - 2, MAX_DEPTH + 2))
def test_brackets_in_strings_are_not_counted(word, depth):
    text = json.dumps(word)
    assert too_deep((f"[{text}," * depth + text + "]" * depth).encode()) == (depth > MAX_DEPTH)


def test_a_notice_that_no_request_could_use_is_refused():
    many = [{"name": f"f{number}"} for number in range(250)]
    for posting, reason in ({"tools": many}, "grammar"), ({"text": "\ufdd2" + "a" * 24}, "mark"):
        with pytest.raises(UserError, match=reason):
            notices.checked(json.dumps(posting).encode())


def test_a_merge_does_not_show_a_notice_before_it_is_saved():
    sim = quiet()
    first, board = publish(sim, CLOSED), sim.primary().node.board(0)
    saved = notices.checked(json.dumps({"text": OPEN}).encode())

    def publish_and_merge():
        board.publish(saved, lambda objection: None)
        board.adopted([sim.primary().node.copies[0].table.get(bytes.fromhex(first.version)).piece(0)])
        board.tick(sim.world.time())

    sim.call(sim.primary(), publish_and_merge)
    assert board.current == first
    sim.run_for(4)
    assert board.current == notices.read(saved)
