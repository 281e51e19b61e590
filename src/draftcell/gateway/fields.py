"""The fields that the gateway does not act on. Each passes only with a value that asks for nothing."""

from collections.abc import Collection
from typing import Any

from draftcell.gateway.errors import bad_field

# These are the caller's own notes, or say how to cache.
LABELS = {"metadata", "request_id", "prompt_cache_key", "prompt_cache_retention"}

# As `model`, these ask for whichever model the cell has. The manual's examples say "hash".
ANY_MODEL = {"", "any", "default", "draftcell", "hash"}

# The defaults of OpenAI's and vLLM's other fields, which some libraries always send.
DEFAULTS: dict[str, tuple[object, ...]] = {
    "n": (1,),
    "verbosity": ("medium",),
    "include": ([], ["reasoning.encrypted_content"]),  # thinking is given in plain text
    "truncation": ("disabled",),
    "background": (False,),
    "best_of": (1,),
    "echo": (False,),
    "suffix": ("",),
    "store": (False,),
    "modalities": (["text"],),
    "logprobs": (False,),
    "top_logprobs": (0,),
    "length_penalty": (1,),
    "use_beam_search": (False,),
    "stop_token_ids": ([],),
    "bad_words": ([],),
    "include_stop_str_in_output": (False,),
    "skip_special_tokens": (True,),
    "add_generation_prompt": (True,),
    "continue_final_message": (False,),
    "priority": (0,),
    "tools": ([],),
    "functions": ([],),
    "function_call": ("none", "auto"),
}


def acted_on(fields: dict[str, Any], obeyed: Collection[str]) -> dict[str, Any]:
    """The obeyed fields. Any other that might ask for another reply, as an unknown one might, is refused by name."""
    for name, value in fields.items():
        if value is None or name in obeyed or name in LABELS:
            continue
        # To Python 0 is False, but `logprobs=0` asks for the chosen tokens' probabilities.
        if not any(value == usual and (value is False) == (usual is False) for usual in DEFAULTS.get(name, ())):
            raise bad_field(name, f"{name} is not supported; leave it out")
    return {name: value for name, value in fields.items() if name in obeyed and value is not None}
