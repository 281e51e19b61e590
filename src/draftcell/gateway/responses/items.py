"""The items of a conversation, and the chat messages that they stand for."""

from typing import Any, Literal

from draftcell.gateway.errors import bad_field
from draftcell.gateway.messages import Call, CalledFunction, Message, Name, Strict, without_blanks


class Part(Strict):
    type: Literal["input_text", "output_text"]
    text: str
    annotations: Any = None  # the model is shown none of these
    logprobs: Any = None
    parsed: Any = None
    prompt_cache_breakpoint: Any = None


class Item(Strict, kw_only=True, tag_field="type"):
    id: str = ""
    status: str = ""


class Said(Item, tag="message"):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[Part]
    phase: str = ""


class Called(Item, tag="function_call"):
    call_id: str
    name: Name
    arguments: str
    parsed_arguments: Any = None


class Returned(Item, tag="function_call_output"):
    call_id: str
    output: str | list[Part] = ""
    name: str = ""


class Reference(Item, tag="item_reference"):
    pass


Turn = Said | Called | Returned


def tidied(item: object) -> object:
    """The type of a message or a reference may be left out."""
    if isinstance(item := without_blanks(item), dict):
        return {"type": "item_reference" if item.keys() == {"id"} else "message"} | item
    return item


def messages_of(turns: list[Turn]) -> list[Message]:
    """An assistant's text and its calls are items of their own, and make one message."""
    messages: list[Message] = []
    unanswered: set[str] = set()
    for turn in turns:
        speaking = bool(messages) and messages[-1].role == "assistant"
        if isinstance(turn, Returned):
            if turn.call_id not in unanswered:
                raise bad_field("input", f"input has an output for {turn.call_id}, but no function_call awaits it")
            unanswered.remove(turn.call_id)
            messages.append(Message("tool", _text(turn.output), tool_call_id=turn.call_id))
        elif unanswered and not (speaking and (isinstance(turn, Called) or turn.role == "assistant")):
            break
        elif isinstance(turn, Called):
            if not speaking:
                messages.append(Message("assistant"))
            messages[-1].tool_calls.append(Call(turn.call_id, CalledFunction(turn.name, turn.arguments)))
            unanswered.add(turn.call_id)
        elif unanswered:
            messages[-1].content = f"{messages[-1].content or ''}{_text(turn.content)}"
        else:
            messages.append(Message(turn.role, _text(turn.content)))
    if unanswered:
        raise bad_field("input", f"input needs a function_call_output after the call {min(unanswered)}")
    return messages


def _text(content: str | list[Part]) -> str:
    return content if isinstance(content, str) else "\n".join(part.text for part in content)
