"""What a run shows while it lasts: a live bar on a terminal, and a line now and then anywhere else."""

from typing import Self

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn
from rich.text import Text

from draftcell.lab.cluster.leads import CellLeader

LINES_A_RUN = 10


class Display:
    def __init__(self, duration_s: float) -> None:
        self._duration_s = duration_s
        self._console = Console(stderr=True, highlight=False)
        self._bar = Progress(
            BarColumn(20),
            TextColumn("{task.completed:.0f}/{task.total:.0f} s"),
            TextColumn("{task.description}", markup=False),
            console=self._console,
            transient=True,
            auto_refresh=False,
            disable=not self._console.is_interactive,
        )
        self._task = self._bar.add_task("", total=duration_s)
        self._lines = 0

    def __enter__(self) -> Self:
        self._bar.start()
        return self

    def __exit__(self, *error: object) -> None:
        if not self._bar.disable:
            self._bar.stop()

    def stage(self, text: str) -> None:
        self._bar.update(self._task, description=text, refresh=True)
        if self._bar.disable:
            self._console.print(text, markup=False, soft_wrap=True)

    def say(self, t: float, text: str) -> None:
        self._console.print(Text.assemble((f"{t:6.1f} s  ", "dim"), text), soft_wrap=True)

    def due(self, t: float) -> bool:
        """Whether there is anything to show at that time. Finding out what costs every server a status."""
        return not self._bar.disable or t >= (self._lines + 1) * self._duration_s / LINES_A_RUN

    def show(self, t: float, leads: dict[int, CellLeader], cells: int) -> None:
        text = describe(leads, cells)
        self._bar.update(self._task, completed=min(t, self._duration_s), description=text, refresh=True)
        if self._bar.disable:
            self._lines += 1
            self.say(t, text)


def describe(leads: dict[int, CellLeader], cells: int) -> str:
    if not leads:
        return "no primary is serving"
    goodput = sum(lead.status.goodput_tokens_s for lead in leads.values())
    phones = sum(lead.status.phones for lead in leads.values())
    server, status = next(iter(leads.values()))
    who = f"{server} leads epoch {status.epoch}" if cells == 1 else f"{len(leads)} of {cells} cells served"
    return f"{goodput:,.0f} tokens/s, {phones:,} phones, {who}"
