"""What an app keeps of a reply, so that any later run can read it again without its request."""

from typing import NamedTuple


class Saved(NamedTuple):
    """Its fields are plain values, and the first two are enough to find the reply."""

    session: bytes
    cell: int  # that admitted it
    stop: tuple[str, ...] = ()  # the request's stop strings, which are no part of the text
    length: int = 0  # of the tokens that the app had
    text_hash: int = 0  # of those
    wording: tuple[int, ...] = ()  # of the model that the prompt was written for, if that is known
    key: str = ""  # of its request's place
    primary: str = ""  # that was serving it
    guess_s: float = 0.0  # see `Links`; 0 if it is not known
    model_stop: tuple[str, ...] | None = None  # the stop strings of its model, if a cell has named them
