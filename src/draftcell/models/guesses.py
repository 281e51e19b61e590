"""Checks on what a drafter gives, since it may be an app's or a plug-in's code. Each raises TypeError or ValueError."""

from operator import index

from draftcell.models.base import Guesses


def checked_token(token: int) -> int:
    """A plain `int` that a draft can carry, from any kind of integer, such as NumPy's."""
    if not 0 <= (token := index(token)) < 2**31:
        raise ValueError(f"a guess must be a token id, not {token}")
    return token


def checked_guesses(guesses: Guesses) -> Guesses:
    """A token that is given twice keeps its first place, since a tree names each node by its path.

    No guess at all becomes a worthless one, so that the cell does not wait for the draft.
    """
    first: dict[int, float] = {}
    for token, confidence in guesses:
        first.setdefault(checked_token(token), float(confidence))
    return list(first.items()) or [(0, 0.0)]
