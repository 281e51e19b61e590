"""One picture of a fleet, from what each of its servers says of itself."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence

from msgspec import Struct

from draftcell.admin.client import AdminError
from draftcell.protocol.admin import CellStatus, Concern, ServerStatus
from draftcell.replication.claims import lacking
from draftcell.settings import CellSettings, Fleet

MOST_NAMED = 12


class CellView(Struct):
    cell: int
    home: str
    serving: bool = False
    epoch: int = 0
    primary: str | None = None
    standbys: list[str] = []
    phones: int = 0
    sessions: int = 0
    goodput_tokens_s: float = 0.0
    floor_tokens_s: float | None = None
    median_tokens_s: float | None = None
    slowest_5_percent_tokens_s: float | None = None
    state: str = "not served"  # with no cause
    note: str = ""  # empty when all is as the fleet file says
    missing: list[str] = []  # while it is in doubt
    waiting_sessions: int = 0  # because of that
    station: str = ""
    site_disk: str = ""


class ServerView(Struct):
    name: str
    up: bool
    problem: str
    draining: bool = False
    drained: bool = False
    catching_up: bool = False
    leads: list[int] = []
    stands_by: list[int] = []
    concerns: list[Concern] = []  # worst first
    release: str = ""
    edition: str = ""


class Overview(Struct):
    causes: list[str]  # all that is wrong, each once, and the worst first
    phones: int
    goodput_tokens_s: float
    cells: list[CellView]
    servers: list[ServerView]


def overview(fleet: Fleet, answers: Mapping[str, ServerStatus | AdminError]) -> Overview:
    reports: dict[int, dict[str, CellStatus]] = {cell.id: {} for cell in fleet.cells}
    for name, answer in answers.items():
        for report in answer.cells if isinstance(answer, ServerStatus) else []:
            reports.get(report.cell, {})[name] = report
    up = {name for name, answer in answers.items() if isinstance(answer, ServerStatus)}
    down = {cell.id: [name for name in fleet.candidates(cell) if name not in up] for cell in fleet.cells}
    cells = [_cell(cell, reports[cell.id], fleet.standbys_of(cell), down[cell.id]) for cell in fleet.cells]
    servers = [_server(name, answer) for name, answer in answers.items()]
    for cell in cells:
        _add_worst_concern(cell, servers)
    causes = list(_causes(cells, servers))
    return Overview(causes, sum(c.phones for c in cells), sum(c.goodput_tokens_s for c in cells), cells, servers)


def _cell(settings: CellSettings, reports: dict[str, CellStatus], wanted_standbys: int, down: list[str]) -> CellView:
    # A deposed primary may not know it yet, so only the highest epoch is believed.
    epoch = max((report.epoch for report in reports.values()), default=0)
    current = {name: report for name, report in reports.items() if report.epoch == epoch}
    view = CellView(settings.id, settings.home, epoch=epoch, station=settings.station_name)
    view.site_disk = settings.site_disk or ""
    view.primary = next((name for name, report in current.items() if report.role == "primary"), None)
    if view.primary is None:
        named = next((report.primary for report in current.values() if report.primary), None)
        silent = f"its primary, {named}, does not answer" if named else "none of its servers answers"
        # Only the primary and the standbys run an election, so with all of them lost no server says what is needed.
        if named in down and all(report.role != "standby" for report in reports.values()):
            silent += f", nor does any standby, so recovery needs {lacking(down)}"
        view.note = next((f"waiting: {r.waiting_for}" for r in current.values() if r.waiting_for), silent)
        return view
    lead = current[view.primary]
    view.serving, view.standbys, view.phones, view.sessions = lead.serving, lead.standbys, lead.phones, lead.sessions
    view.goodput_tokens_s, view.floor_tokens_s = round(lead.goodput_tokens_s, 1), lead.floor_tokens_s
    view.median_tokens_s, view.slowest_5_percent_tokens_s = lead.median_tokens_s, lead.slowest_5_percent_tokens_s
    if not lead.serving:
        view.note = f"waiting for {lead.waiting_for}"
    elif lead.missing:
        view.missing, view.waiting_sessions = lead.missing, lead.waiting_sessions
        view.state = view.note = f"serving in doubt without {some(lead.missing)}, {lead.waiting_sessions:,} waiting"
    elif lead.site_alone:
        view.state = view.note = "serving on site alone"
    elif len(lead.standbys) < wanted_standbys:
        view.state = view.note = f"serving with {len(lead.standbys)} of {wanted_standbys} standbys"
    elif view.primary != settings.home:
        view.state, view.note = "serving away from its home", f"serving away from its home, {settings.home}"
    else:
        view.state = "serving"
    return view


def _add_worst_concern(cell: CellView, servers: list[ServerView]) -> None:
    """A cell that is served says what else is true of its members. Its note already counts its standbys."""
    members = [server for server in servers if server.name == cell.primary or cell.cell in server.stands_by]
    found = [(c, server.name) for server in members for c in server.concerns if c.cell in (None, cell.cell)]
    found = [(concern, name) for concern, name in found if concern.cause != "standbys"]
    if cell.serving and found:
        worst, name = min(found, key=lambda pair: (pair[1] != cell.primary or not pair[0].outage, pair[0].rank))
        if worst.outage and name == cell.primary:
            cell.serving, cell.state, cell.note = False, "not served", f"not served: {worst.text}"
        else:
            cell.note = f"{cell.note or 'serving'}, but on {name}: {worst.text}"


def _causes(cells: list[CellView], servers: list[ServerView]) -> Iterator[str]:
    """What merely follows from another line is left out: a dead server's neighbours all say that they miss it."""
    down, dark, told, busy = (defaultdict[str, list[str]](list) for _ in range(4))
    for cell in (cell for cell in cells if not cell.serving):
        dark[cell.note.removeprefix("not served: ").removeprefix("waiting: ")].append(str(cell.cell))
    for server in (server for server in servers if not server.up):
        down[server.problem].append(server.name)
    echoes = tuple(f"{server.name} cannot be reached" for server in servers if not server.up)
    served = {cell.cell for cell in cells if cell.serving}
    for concern, name in sorted(((c, s.name) for s in servers for c in s.concerns), key=lambda pair: pair[0].rank):
        counted = concern.cause == "standbys" or (concern.cause == "waiting" and concern.cell not in served)
        if not (counted or concern.text.startswith(echoes)):
            told[concern.text].append(name)
    yield from (f"no answer from {some(names)}: {why}" for why, names in down.items())
    for why, ids in dark.items():
        where = f"on {some(told.pop(why))}, " if why in told else ""
        subject = f"cells {some(ids)} are" if ids[1:] else f"cell {ids[0]} is"
        yield f"{subject} not served: {where}{why}"
    yield from (f"on {some(names)}: {text}" for text, names in told.items())
    for server in (server for server in servers if server.draining or (server.catching_up and not dark)):
        busy["drained" if server.drained else "draining" if server.draining else "catching up"].append(server.name)
    yield from (f"{some(names)}: {state}" for state, names in busy.items())


def some(names: Sequence[str]) -> str:
    return ", ".join(names[:MOST_NAMED]) + (f" and {len(names) - MOST_NAMED} more" if names[MOST_NAMED:] else "")


def _server(name: str, answer: ServerStatus | AdminError) -> ServerView:
    if isinstance(answer, AdminError):
        return ServerView(name, up=False, problem=str(answer).removeprefix(f"{name}: "))
    leads = [cell.cell for cell in answer.cells if cell.role == "primary"]
    stands_by = [cell.cell for cell in answer.cells if cell.role == "standby"]
    behind = any(cell.role == "catching up" for cell in answer.cells)
    state = answer.problem, answer.draining, answer.drained, behind
    return ServerView(name, True, *state, leads, stands_by, answer.concerns, answer.release, answer.edition)
