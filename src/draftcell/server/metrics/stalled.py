"""When a cell was last served and whose replies stopped then, as any server with a copy of it can tell.

While a cell has no primary nobody times its riders' waits, and a page that is opened meanwhile has seen nothing itself.
But a standby knows when the writes stopped, and its copy shows which replies were under way. See journal/fleet-page.md.
"""

from math import inf

from draftcell.cell.cell import Cell
from draftcell.protocol.limits import PROMISED_WAIT_S
from draftcell.protocol.peer import OPERATOR
from draftcell.replication.primary import Primary

CLOCK_STEP_S = 1.0  # a cell's clock counts whole seconds of service


class LastService:
    """Owns what one server knows of the last time at which one cell was served."""

    def __init__(self) -> None:
        self.at: float | None = None  # None until it has seen the cell served
        self._sampled_at = -inf
        self._clock: int | None = None  # the cell's clock at the last sample, if this copy was in step then
        self._believed_until = -inf

    def sample(self, cell: Cell, now: float) -> None:
        role, clock = cell.replica.role, cell.context.copy.table.clock
        if isinstance(role, Primary):
            confirmed_at = now - (cell.context.clock.time() - role.fresh_at)
            heard_at, in_step = min(confirmed_at, now), True
        elif role.silence.seconds < inf:
            heard_at, in_step = now - role.silence.seconds, role.in_step and not role.lost
        else:  # the link has closed, at some time since the last sample
            heard_at, in_step = (self._sampled_at + now) / 2, False
        # A primary that cannot serve may go on writing to its standbys, but its cell's clock then stands still.
        if in_step and self._clock not in (None, clock):
            self._believed_until = now + CLOCK_STEP_S
        if self._clock is not None:
            self._note(min(heard_at, self._believed_until))
        self._sampled_at, self._clock = now, clock if in_step else None

    def _note(self, served_at: float) -> None:
        if served_at > -inf and (self.at is None or served_at > self.at):
            self.at = served_at


def under_way(cell: Cell) -> list[str]:
    """The phones whose replies had begun, and not ended, in the last seconds of service that this copy has."""
    table = cell.context.copy.table
    unfinished = (session for session in table.sessions.values() if session.tokens and not session.finish)
    phones = {session.head.phone for session in unfinished if table.age_s(session.touched) <= PROMISED_WAIT_S}
    return sorted(phones - {OPERATOR})
