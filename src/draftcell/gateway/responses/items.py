"""The items of a conversation, and the chat messages that they stand for."""

from typing import Any, Literal

from msgspec import field

from draftcell.gateway.errors import bad_field
from draftcell.gateway.messages import CalledFunction, ChatToolCall, MessageBody, Name, Strict, is_json, without_blanks


class ItemPart(Strict):
    type: Literal["input_text", "output_text", "reasoning_text", "summary_text"]
    text: str
    annotations: Any = None  # the model is shown none of these
    logprobs: Any = None
    parsed: Any = None
    prompt_cache_breakpoint: Any = None


class Item(Strict, kw_only=True, tag_field="type"):
    id: str = ""
    status: str = ""


class MessageItem(Item, tag="message"):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[ItemPart]
    phase: str = ""


class Called(Item, tag="function_call"):
    call_id: str
    name: Name
    arguments: str
    parsed_arguments: Any = None

    @property
    def cut(self) -> bool:
        return self.status == "incomplete" or not is_json(self.arguments)


class Thought(Item, tag="reasoning"):
    content: str | list[ItemPart] = ""
    summary: list[ItemPart] = field(default_factory=list)  # the model is shown neither of these
    encrypted_content: str = ""


class Returned(Item, tag="function_call_output"):
    call_id: str
    output: str | list[ItemPart] = ""
    name: str = ""


class Reference(Item, tag="item_reference"):
    pass


Turn = MessageItem | Called | Returned | Thought


def tidied(item: object) -> object:
    """The type of a message or a reference may be left out."""
    if isinstance(item := without_blanks(item), dict):
        return {"type": "item_reference" if item.keys() == {"id"} else "message"} | item
    return item


def messages_of(turns: list[Turn]) -> list[MessageBody]:
    """An assistant's thinking, its text and its calls are items of their own, and make one message.

    A call that was cut short cannot be made, so it needs no output. It is left out if it has none.
    """
    messages: list[MessageBody] = []
    unanswered: set[str] = set()
    returned = {turn.call_id for turn in turns if isinstance(turn, Returned)}
    for turn in turns:
        if isinstance(turn, Returned):
            if turn.call_id not in unanswered:
                raise bad_field("input", f"input has an output for {turn.call_id}, but no function_call awaits it")
            unanswered.remove(turn.call_id)
            messages.append(MessageBody("tool", _text(turn.output), tool_call_id=turn.call_id))
            continue
        by_the_model = not isinstance(turn, MessageItem) or turn.role == "assistant"
        if unanswered and not (by_the_model and messages[-1].role == "assistant"):
            break
        if not (by_the_model and messages and _goes_on(messages[-1], turn)):
            messages.append(MessageBody(turn.role if isinstance(turn, MessageItem) else "assistant", ""))
        message = messages[-1]
        if isinstance(turn, Thought):
            message.reasoning += _text(turn.content)
        elif isinstance(turn, MessageItem):
            message.content = f"{message.content}{_text(turn.content)}"
        elif turn.call_id in returned or not turn.cut:
            message.tool_calls.append(ChatToolCall(turn.call_id, CalledFunction(turn.name, turn.arguments)))
            unanswered.add(turn.call_id)
    if unanswered:
        raise bad_field("input", f"input needs a function_call_output after the call {min(unanswered)}")
    return messages


def _goes_on(message: MessageBody, turn: MessageItem | Called | Thought) -> bool:
    """Whether an item of the model's belongs to that message, and does not begin the next."""
    if message.role != "assistant":
        return False
    return isinstance(turn, Called) or bool(message.tool_calls) or not message.content


def _text(content: str | list[ItemPart]) -> str:
    return content if isinstance(content, str) else "\n".join(part.text for part in content)
