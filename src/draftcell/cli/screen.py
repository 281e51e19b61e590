"""A reply on the terminal: final text for good, and the draft dim behind it."""

import re
from typing import Self

from rich.console import Console
from rich.live import Live
from rich.text import Text

CONTROLS = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")


def printable(text: str) -> str:
    """A model's or a server's text must not be able to steer the terminal."""
    return CONTROLS.sub("", text)


class ReplyScreen:
    """Only the last line is redrawn, so a long reply costs no more than a short one and scrolls as usual."""

    def __init__(self, console: Console) -> None:
        self.shows_drafts = console.is_terminal and not console.is_dumb_terminal
        self._console = console
        self._live = Live(console=console, auto_refresh=False)
        self._line = ""

    def __enter__(self) -> Self:
        if self.shows_drafts:
            self._live.start()
        return self

    def __exit__(self, *exception: object) -> None:
        if self.shows_drafts:
            self.show("")
            self._live.stop()
        elif self._line:
            print(file=self._console.file, flush=True)

    def add(self, final: str) -> None:
        if not self.shows_drafts:
            self._line = final or self._line
            print(printable(final), end="", file=self._console.file, flush=True)
            return
        text = self._line + printable(final)
        *whole, last = Text(text).wrap(self._console, self._console.width)
        blanks = text[len(text.rstrip()) :].rpartition("\n")[2]  # which the wrap cuts off at the margin
        self._line = last.plain.rstrip() + blanks
        if whole:
            self._live.update(last)
            self._console.print(*whole, sep="\n")

    def show(self, draft: str) -> None:
        if self.shows_drafts:
            self._live.update(Text.assemble(self._line, (printable(draft), "dim")), refresh=True)
