"""The shapes of a completion's answer, whole or in chunks."""

import secrets
import time

from draftcell.protocol.phone import Finish

Json = dict[str, object]


class Answer:
    def __init__(self, model: str, *, chat: bool) -> None:
        self._chat = chat
        self._head: Json = {
            "id": f"{'chatcmpl' if chat else 'cmpl'}-{secrets.token_hex(12)}",
            "object": "chat.completion.chunk" if chat else "text_completion",
            "created": int(time.time()),
            "model": model,
        }
        self._role = {"role": "assistant"}

    def chunk(self, text: str, finish: Finish = Finish.NOT_YET) -> Json:
        role, self._role = self._role, {}
        content: Json = {"delta": {**role, "content": text}} if self._chat else {"text": text}
        return {**self._head, "choices": [_choice(content, finish)]}

    def usage_chunk(self, usage: Json) -> Json:
        return {**self._head, "choices": [], "usage": usage}

    def whole(self, text: str, finish: Finish, usage: Json) -> Json:
        content: Json = {"message": {"role": "assistant", "content": text}} if self._chat else {"text": text}
        kind = "chat.completion" if self._chat else "text_completion"
        return {**self._head, "object": kind, "choices": [_choice(content, finish)], "usage": usage}


def count_usage(prompt: int, completion: int) -> Json:
    return {"prompt_tokens": prompt, "completion_tokens": completion, "total_tokens": prompt + completion}


def _choice(content: Json, finish: Finish) -> Json:
    reason = None if finish == Finish.NOT_YET else "length" if finish == Finish.LENGTH else "stop"
    return {"index": 0, **content, "logprobs": None, "finish_reason": reason}
