"""The limits on a request, as phones, the gateway and servers all check them."""

from draftcell.protocol import limits
from draftcell.protocol.phone import Request

TOO_LONG = "the prompt has"  # how a reason starts if a shorter prompt would be taken; any other starts with its field


def objection(request: Request) -> str:
    """Why no server would take this request; empty if it is within the limits."""
    if (size := len(request.text.encode())) > limits.MAX_PROMPT_BYTES:
        return f"{TOO_LONG} {size} bytes, and may have {limits.MAX_PROMPT_BYTES}"
    if len(request.prefix) > limits.MAX_BLOCKS or not all(request.prefix):
        return f"prefix may have {limits.MAX_BLOCKS} blocks at most, and none may be empty"
    if not 1 <= request.max_tokens <= limits.MAX_REPLY_TOKENS:
        return f"max_tokens must be from 1 to {limits.MAX_REPLY_TOKENS}"
    if not 0 <= request.seed < 2**64:
        return "seed must be from 0 to 2^64 - 1"
    if not 0 <= request.temperature <= limits.MAX_TEMPERATURE:
        return f"temperature must be within its limits, 0 to {limits.MAX_TEMPERATURE}"
    if len(request.stop) > limits.MAX_STOPS or not all(0 < len(s) <= limits.MAX_STOP_CHARS for s in request.stop):
        return f"stop may have {limits.MAX_STOPS} strings at most, each of 1 to {limits.MAX_STOP_CHARS} characters"
    return ""
