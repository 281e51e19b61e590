"""The limits on a request, as phones, the gateway and servers all check them."""

from collections.abc import Collection

from msgspec.structs import replace

from draftcell.protocol import limits
from draftcell.protocol.phone import Decoding, Request

TOO_LONG = "the prompt has"  # how a reason starts if a shorter prompt would be taken; any other starts with its field
OVER_CACHE = "the prompt and max_tokens together are more than this server's cache holds"
NO_VERIFIER = "this server has no verifier, and no other is in reach"  # a refusal's reason
ENGINE_FAILED = "the engine "  # or so, if the model gave no objection but failed; a later try may then be taken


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
    return "" if request.decoding is None else _decoding_objection(request, request.decoding)


def over_context(prompt_tokens: int, context_tokens: int) -> str:
    """Why a model with that context has no room for a reply; empty if it has room for one token."""
    if prompt_tokens < context_tokens:
        return ""
    return f"{TOO_LONG} {prompt_tokens} tokens, and prompt and reply must fit in {context_tokens}"


def choices_objection(request: Request, n: int) -> str:
    """Why the request cannot have that many replies; empty if it can."""
    if not 1 <= n <= limits.MAX_CHOICES:
        return f"n must be from 1 to {limits.MAX_CHOICES}"
    if n > 1 and not request.temperature:
        return "n must be 1 at a temperature of 0, where all replies would be alike"
    return ""


def choices_of(request: Request, n: int) -> list[Request]:
    """As in vLLM, each reply has the seed after the last one's."""
    return [replace(request, seed=(request.seed + number) % 2**64) for number in range(n)]


def unobeyed(request: Request, obeyed: Collection[str]) -> str:
    """Names a field of `request.decoding` that is in use and that a model does not obey; empty if there is none."""
    for name in () if request.decoding is None else Decoding.__struct_fields__:
        if name not in obeyed and getattr(request.decoding, name) != getattr(Decoding(), name):
            return f"{name} is not supported by this cell's model"
    return ""


def _decoding_objection(request: Request, decoding: Decoding) -> str:
    if not 0 < decoding.top_p <= 1:
        return "top_p must be above 0 and at most 1"
    if not 0 <= decoding.top_k < 2**31:
        return "top_k must be from 0 to 2^31 - 1"
    if not 0 <= decoding.min_tokens <= request.max_tokens:
        return "min_tokens must be from 0 to max_tokens"
    if decoding.min_tokens and (request.stop or decoding.grammar):
        return "min_tokens may not be combined with stop strings, tools or a grammar"
    if decoding.ignore_eos and decoding.grammar:
        return "ignore_eos may not be combined with tools or a grammar"
    if (size := len(decoding.grammar.encode())) > limits.MAX_GRAMMAR_BYTES:
        return f"grammar is too large: it has {size} bytes, and may have {limits.MAX_GRAMMAR_BYTES}"
    if reason := _sampling_objection(decoding):
        return reason
    size += len(request.text.encode()) + limits.BIAS_BYTES * len(decoding.logit_bias)
    if size > limits.MAX_PROMPT_BYTES:
        return f"{TOO_LONG} {size} bytes with its grammar and biases, and may have {limits.MAX_PROMPT_BYTES}"
    return ""


def _sampling_objection(decoding: Decoding) -> str:
    """Each test is written so that NaN fails it."""
    ranges = {
        "presence_penalty": (-limits.MAX_PENALTY, limits.MAX_PENALTY),
        "frequency_penalty": (-limits.MAX_PENALTY, limits.MAX_PENALTY),
        "repetition_penalty": (1 / limits.MAX_REPETITION_PENALTY, limits.MAX_REPETITION_PENALTY),
        "min_p": (0, 1),
    }
    for name, (least, most) in ranges.items():
        if not least <= getattr(decoding, name) <= most:
            return f"{name} must be from {least} to {most}"
    if len(decoding.logit_bias) > limits.MAX_BIASED_TOKENS:
        return f"logit_bias may have {limits.MAX_BIASED_TOKENS} tokens at most"
    if len({token for token, _ in decoding.logit_bias}) < len(decoding.logit_bias):
        return "logit_bias may name each token only once"
    if not all(0 <= token < 2**31 and abs(bias) <= limits.MAX_BIAS for token, bias in decoding.logit_bias):
        return f"logit_bias must give token ids biases from {-limits.MAX_BIAS} to {limits.MAX_BIAS}"
    return ""
