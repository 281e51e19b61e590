"""One picture of a fleet, from what each of its servers says of itself."""

from collections import Counter
from collections.abc import Iterator, Mapping

from msgspec import Struct

from draftcell.admin.causes import BUSY, EXPOSED, LATE, NO_ANSWER, NOT_SERVED, ON, FleetFinding, in_lines, some
from draftcell.admin.client import AdminError, answering
from draftcell.admin.exposure import fatal_zones, zone_of_all
from draftcell.engine.lending.usable import usable_verifiers
from draftcell.models.names import is_exact
from draftcell.protocol.admin import CellStatus, Concern, Ridership, ServerStatus
from draftcell.replication.claims import lacking
from draftcell.settings import CellSettings, Fleet

MANY_LATE, LATE_PART = 5, 0.1  # fewer may only have weak signals. deploy/alerts.yml has the same two.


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
    fatal_zones: dict[str, str] = {}  # those whose loss would stop it, each with the reason
    ridership: Ridership | None = None
    late: bool = False  # so many of its riders are that an operator should know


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
    exact: bool = True  # false if its engine serves with `exact = false`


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
    if fleet.has_zones:
        _add_fatal_zones(fleet, cells, reports, answering(answers))
    newest = sorted((each for told in reports.values() for each in told.values()), key=lambda each: each.epoch)
    causes = in_lines(_findings(cells, servers, {each.cell: each.primary for each in newest if each.primary}))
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
    if ridership := lead.ridership:
        view.ridership, view.late = ridership, ridership.late_requests >= max(MANY_LATE, LATE_PART * ridership.requests)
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
    if cell.state == "serving":  # so it has lost nothing by a dead server, which all of that one's neighbours miss
        down = {server.name for server in servers if not server.up}
        found = [(concern, name) for concern, name in found if not _misses(concern, down)]
    if cell.serving and found:
        worst, name = min(found, key=lambda pair: (pair[1] != cell.primary or not pair[0].outage, pair[0].rank))
        if worst.outage and name == cell.primary:
            cell.serving, cell.state, cell.note = False, "not served", f"not served: {worst.text}"
        else:
            cell.note = f"{cell.note or 'serving'}, but on {name}: {worst.text}"


def _add_fatal_zones(
    fleet: Fleet, cells: list[CellView], reports: dict[int, dict[str, CellStatus]], up: Mapping[str, ServerStatus]
) -> None:
    usable = usable_verifiers(fleet)
    running = {name for name, status in up.items() if status.engine}
    for settings, cell in zip(fleet.cells, cells, strict=True):
        if cell.serving and cell.primary:
            if zone := zone_of_all(fleet, running.intersection([*usable[cell.cell], cell.primary, *cell.standbys])):
                which = "that is up" if zone_of_all(fleet, running) else "that it may use"
                cell.fatal_zones[zone] = f"every verifier {which} is in that zone"
            cell.fatal_zones.update(fatal_zones(fleet, settings, reports[cell.cell][cell.primary], up))


def _lateness(ridership: Ridership) -> str:
    counted = f"{ridership.late_requests} of {ridership.requests} requests in the last 30 s"
    if ridership.refusal:
        return f"{counted}, and the limit is {ridership.limit}"
    return f"{counted}, though nobody is being refused; the nearest limit is {ridership.limit}"


def _misses(concern: Concern, down: set[str]) -> bool:
    return concern.cause == "peer" and concern.about in down


def _findings(cells: list[CellView], servers: list[ServerView], primaries: dict[int, str]) -> Iterator[FleetFinding]:
    """The worst first. What repeats another is left out: a dead server's neighbours all say that they miss it."""
    down, served = {each.name for each in servers if not each.up}, {cell.cell for cell in cells if cell.serving}
    for server in (each for each in servers if not each.up):
        yield FleetFinding(NO_ANSWER, server.name, server.problem, server.name)
    told = sorted(((c, s.name) for s in servers for c in s.concerns), key=lambda pair: pair[0].rank)
    unsaid = {(concern.text, name) for concern, name in told}
    for cell in (cell for cell in cells if not cell.serving):
        why, name = cell.note.removeprefix("not served: ").removeprefix("waiting: "), primaries.get(cell.cell, "")
        where = f"on {name}, " if cell.note.startswith("not served: ") else ""
        unsaid.discard((why, name))
        yield FleetFinding(NOT_SERVED, str(cell.cell), where + why, name)
    late = [(cell, cell.ridership) for cell in cells if cell.late and cell.ridership]
    for cell, ridership in sorted(late, key=lambda pair: pair[1].late_requests, reverse=True):
        yield FleetFinding(LATE, str(cell.cell), _lateness(ridership), cell.primary or "")
    ends = Counter(end for concern, name in told if concern.about for end in (name, concern.about))
    for concern, name in told:
        counted = concern.cause == "standbys" or (concern.cause == "waiting" and concern.cell not in served)
        if (concern.text, name) in unsaid and not (counted or _misses(concern, down)):
            # Of two servers that are at odds, the one that is so with more others is taken for the cause.
            blamed = concern.about if concern.about in down or ends[concern.about] >= max(ends[name], 1) else name
            yield FleetFinding(ON, name, concern.text, blamed)
    for server in (each for each in servers if each.draining or (each.catching_up and len(served) == len(cells))):
        state = "drained" if server.drained else "draining" if server.draining else "catching up"
        yield FleetFinding(BUSY, server.name, state, server.name)
    for cell in cells:
        for zone, reason in cell.fatal_zones.items():
            yield FleetFinding(EXPOSED, str(cell.cell), f"if zone {zone} were lost, since {reason}", "")


def _server(name: str, answer: ServerStatus | AdminError) -> ServerView:
    if isinstance(answer, AdminError):
        return ServerView(name, up=False, problem=str(answer).removeprefix(f"{name}: "))
    leads = [cell.cell for cell in answer.cells if cell.role == "primary"]
    stands_by = [cell.cell for cell in answer.cells if cell.role == "standby"]
    behind = any(cell.role == "catching up" for cell in answer.cells)
    state = answer.problem, answer.draining, answer.drained, behind
    runs = answer.release, answer.edition, is_exact(answer.engine)
    return ServerView(name, True, *state, leads, stands_by, answer.concerns, *runs)
