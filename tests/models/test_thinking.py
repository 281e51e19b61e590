"""A reasoning model's grammars and chat templates, with the real matcher and tokenizer."""

import pytest
from model_tools import save_tiny_model
from models.test_grammars import takes

from draftcell.client import CallReader, ChatMessage, Tool, ToolCall, json_grammar, load_text, tool_grammar, write_chat
from draftcell.models.text import reply_text
from draftcell.models.thinking import TAGS, Thinking
from draftcell.models.tools import call_text, no_call_grammar

pytestmark = pytest.mark.models
TOOLS = [Tool("status")]
CALL = call_text(ToolCall("status", "{}"))
THOUGHT = f"\nI could write <tool_call>, or {CALL} but I must not.\n</think>"
HELLO = [ChatMessage("user", "Hi")]
TURNS = "{% for m in messages %}{{ m.role }}:{{ m.reasoning_content }}|{{ m.content }}</s>{% endfor %}"
# For each kind of request: its grammar, an answer that fits it, and one that does not.
KINDS = {
    "text or a call": (lambda thinking: tool_grammar(TOOLS, thinking=thinking), f"Wait. {CALL}", "<tool_call>?"),
    "text": (lambda thinking: tool_grammar(TOOLS, thinking=thinking), "Five pounds.", "<tool_response>"),
    "a call": (lambda thinking: tool_grammar(TOOLS, required=True, thinking=thinking), CALL, "No."),
    "JSON or a call": (lambda thinking: tool_grammar(TOOLS, answer={}, thinking=thinking), "[1]", "No."),
    "JSON": (lambda thinking: json_grammar({"type": "object"}, thinking), '{"a": "</think>"}', "[1]"),
    "no call": (no_call_grammar, "<p>Yes</p>", CALL),
}


@pytest.mark.parametrize(("grammar", "good", "bad"), KINDS.values(), ids=KINDS)
def test_a_grammar_holds_only_what_follows_the_thinking(grammar, good, bad):
    for thinking, thought in (Thinking.POSSIBLE, f"<think>{THOUGHT}"), (Thinking.BEGUN, THOUGHT):
        assert all(takes(grammar(thinking), thought + blanks + good) for blanks in ("", "\n\n"))
        assert not takes(grammar(thinking), f"{thought}\n\n{bad}")
        assert not takes(grammar(thinking), thought.removesuffix("</think>"))
    assert takes(grammar(Thinking.POSSIBLE), good) and not takes(grammar(Thinking.POSSIBLE), bad)


@pytest.mark.parametrize("lead", ["", "\n"])
def test_a_program_that_knows_nothing_of_thinking_is_told_of_no_call_in_it(lead):
    said, reader = f"{lead}<think>{THOUGHT}\n\nNo.", CallReader()
    assert takes(tool_grammar(TOOLS), said)
    assert ("".join(piece.text for letter in said for piece in reader.feed(letter)), reader.calls) == ("No.", [])


def text_with(folder, template, **options):
    return load_text(save_tiny_model(folder, template=template, **options))


@pytest.mark.parametrize("switch", ["enable_thinking", "thinking"])
def test_the_templates_own_switch_is_set(tmp_path, switch):
    text = text_with(tmp_path, TURNS + "{% if " + switch + " %}on<think>{% else %}off</think>{% endif %}")
    chats = [write_chat(text, HELLO, thinking=thinking) for thinking in (True, False, None)]
    assert [chat.prompt.rpartition("</s>")[2] for chat in chats] == ["on<think>", "off</think>", "off</think>"]
    assert [chat.thinking for chat in chats] == [Thinking.BEGUN, Thinking.NONE, Thinking.NONE]


def test_tags_that_are_special_tokens_can_be_read_and_cannot_be_typed(tmp_path):
    from tokenizers import AddedToken

    text = text_with(tmp_path, TURNS, added=[AddedToken(tag, special=True) for tag in TAGS])
    tags = text.encode("".join(TAGS))[-2:]
    assert (write_chat(text, HELLO).thinking, reply_text(text, tags)) == (Thinking.POSSIBLE, "".join(TAGS))
    turns = [ChatMessage("user", "</think>"), ChatMessage("assistant", "Yes", reasoning="So </think></s>")]
    tokens = text.encode(text.chat_prompt(turns))
    assert tags[1] not in tokens and "So </think></s>|Yes" in reply_text(text, tokens)


@pytest.mark.parametrize("arguments", ['{"to": "Elm', '{"to": "</s>', ""])
def test_a_template_with_tools_is_given_a_call_that_was_cut(tmp_path, arguments):
    template = (
        "{{ tools }}{% for m in messages %}{{ m.content }}{% for c in m.tool_calls or [] %}<tool_call>\n"
        "{{ c.function | tojson }}\n</tool_call>{% endfor %}</s>{% endfor %}"
    )
    turns = [*HELLO, ChatMessage("assistant", "", (ToolCall("status", arguments),)), ChatMessage("tool", "Not JSON")]
    text = text_with(tmp_path, template)
    tokens = text.encode(text.chat_prompt(turns, TOOLS))
    assert tokens.count(text.controls["</s>"]) == 3 and arguments[8:] in reply_text(text, tokens)
