"""A file of phone tokens, which the operator may replace while a command runs."""

import contextlib
from pathlib import Path

from draftcell.client.credential import check_credential, claims_of, rider_of
from draftcell.errors import UserError
from draftcell.textfile import read_text


class TokenFile:
    """Holds the newest token for each name that the file had at the start. Sessions belong to names, not to lines."""

    def __init__(self, path: Path, staff: bool = False) -> None:
        self._staff = staff
        self._path = path
        self._text = ""
        self._tokens: dict[str, str] = {}
        self._read()
        self._names = list(self._tokens)
        if not self._names:
            raise UserError(f"{path}: there is no token in it")

    def __len__(self) -> int:
        return len(self._names)

    def current(self, number: int) -> str:
        with contextlib.suppress(UserError):  # it is being replaced, and the token in hand may still be good
            self._read()
        return self._tokens[self._names[number]]

    def _read(self) -> None:
        text = read_text(self._path)
        try:
            if text != self._text:
                if self._staff and not all(map(is_staff, text.split())):
                    raise ValueError("one is not for staff; `draftcell token staff` makes those")
                self._tokens |= {rider_of(token): check_credential(token) for token in text.split()}
                self._text = text
        except ValueError as error:
            raise UserError(f"{self._path}: cannot read the tokens: {error}") from error


def is_staff(token: str) -> bool:
    return claims_of(token).get("staff") is True
