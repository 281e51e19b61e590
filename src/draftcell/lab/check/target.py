"""The stand-in's whole reply to a request, to hold answers against."""

from draftcell.models.standin.hashed import END_TOKEN, advance, first_state, next_token
from draftcell.protocol.phone import Request


def target_reply(model_seed: int, request: Request, past_the_end: bool = False) -> list[int]:
    """Stop strings are not applied. `past_the_end` goes on after an end token, as a drafter may."""
    state = first_state(model_seed, request)
    tokens: list[int] = []
    while len(tokens) < request.max_tokens and (past_the_end or tokens[-1:] != [END_TOKEN]):
        tokens.append(next_token(state))
        state = advance(state, tokens[-1:])
    return tokens
