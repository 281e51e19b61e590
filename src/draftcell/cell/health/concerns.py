"""Everything that is wrong on a server, or that would make the next failover fail, each with its cause."""

from collections import Counter
from collections.abc import Iterator

from draftcell.cell.cell import Cell
from draftcell.cell.handover.rule import STALLED_S
from draftcell.cell.health.probes import Probes
from draftcell.cell.peers import Peers
from draftcell.cell.service import Resources, Service
from draftcell.control.estimates.cost import LONGEST_WAIT_S
from draftcell.engine.seating.connections import MANY_DENIALS, Denials
from draftcell.ports import TOKEN_REFUSED
from draftcell.protocol.admin import Concern
from draftcell.protocol.engines import NOBODY
from draftcell.protocol.limits import ALIVE_EVERY_S, LONGEST_ROUND_TRIP_S, PROMISED_WAIT_S
from draftcell.replication.claims import lacking
from draftcell.replication.timing import ABSENT_S

LASTING_S = 3.0  # a failover or a restart is over sooner
RECENT_S = 10.0  # a failed call is forgotten after this, and a move that has waited longer is stuck
DENIALS_KEPT_S = 60.0
PHONES_KEPT_S = 300.0  # within which different phones' denials add up
UNHEARD_S = ALIVE_EVERY_S + ABSENT_S
LINKED_WITHIN_S = 30.0
MANY_PHONES = 10


def of_server(resources: Resources, probes: Probes, now: float) -> Iterator[Concern]:
    if resources.hung(now):
        yield Concern("verifier", "the verifier has hung")
    if resources.stalls.stalling:
        lost = min(resources.stalls.total_s / PROMISED_WAIT_S, 1)
        yield Concern("stalls", f"the process is not running for {lost:.0%} of the time")
    if resources.loop.runner.slow:
        yield Concern("stalls", "the verifier's last batches took over twice as long as usual")
    if (batch_s := resources.cost.predict(1, 0)) > LONGEST_WAIT_S:
        yield Concern("room", f"a batch takes {batch_s:.1f} s, so even a standby's fault would break the 2 s")
    if probes.records_failure:
        yield Concern("records", f"no failover is possible, as the record store fails: {probes.records_failure}")


def of_denials(denials: Denials, now: float) -> Iterator[Concern]:
    """A bad token is its phone's own matter, however often she tries it, and even if nobody else comes."""
    if denials.phones_since(now - PHONES_KEPT_S) >= MANY_DENIALS and now - denials.at < DENIALS_KEPT_S:
        yield Concern("denials", f"every phone is being denied ({denials.in_a_row} in a row): {denials.reason}")


def of_peers(peers: Peers, now: float) -> Iterator[Concern]:
    for name, failure in peers.failures.items():
        if now - failure.at < RECENT_S and failure.reason == TOKEN_REFUSED:
            yield Concern("secrets", f"{name} refuses this server's token, so their secrets differ", about=name)
        elif now - failure.at < RECENT_S and now - failure.since > LASTING_S:
            yield Concern("peer", f"{name} cannot be reached: {failure.reason}", about=name)
    own, others = peers.greeting.model, set(peers.fingerprints.values()) - {""}
    if own and others and own not in others:
        yield Concern("engine", f"no server that it knows has its engine, [{own}], so its replies cannot fail over")
    for name, link in peers.outbound.items():
        keys = [key for key, crc in peers.settings.items() if link.settings.get(key, crc) != crc]
        if keys and link.quiet_s < LASTING_S:  # an idle link brings no news of a reload
            yield Concern(
                "settings", f"the fleet file of {name} differs in {', '.join(keys)}; reload both", about=link.name
            )
    for name, seconds in peers.steady_trips_s().items():
        if seconds > LONGEST_ROUND_TRIP_S and name in peers.outbound:
            limit = f"a failover keeps its 5 s only up to {LONGEST_ROUND_TRIP_S * 1000:.0f} ms"
            yield Concern("round_trip", f"the round trip to {name} is {seconds * 1000:.0f} ms, and {limit}", about=name)


def of_cell(cell: Cell, probes: Probes, now: float, exact: bool) -> Iterator[Concern]:
    number, election = cell.settings.id, cell.replica.election
    if cell.context.copy.stalled_s(now) > STALLED_S:
        yield Concern("disk", "the disk has stalled")
    if exact and (count := cell.context.differences):  # with `exact = false`, a failover may well leave two
        found = f"copies of a reply in cell {number} have differed ({count} so far), so an engine is not deterministic"
        yield Concern("texts", found, number)
    if cell.service is not None and cell.service.primary.held_s(now) > PROMISED_WAIT_S:
        yield Concern("waiting", f"cell {number} is waiting for {cell.status().waiting_for}", number)
    if election is not None and election.explained and election.waiting_for and not cell.replica.spare:
        yield Concern("waiting", f"cell {number} has no primary: {election.waiting_for}", number)
    if cell.unreached:
        yield Concern("unreached", f"phones of cell {number} do not reach this server, so it handed over", number)
    if (probe := probes.shapers.get(number)) and probe.failure:
        yield Concern("shaper", f"the shaper of cell {number} cannot be reached: {probe.failure}", number)
    if cell.service is not None and cell.serving:
        yield from _of_primary(cell, cell.service, now)
        yield from _of_successors(cell, cell.service, now)


def _of_primary(cell: Cell, service: Service, now: float) -> Iterator[Concern]:
    number, shares, handover = cell.settings.id, service.shares, service.handover
    if awaited := service.primary.blocked_by(now - LASTING_S):
        text = f"cell {number} cannot change its standbys or fail over until it has {lacking(awaited)}"
        yield Concern("records", text, number, _only(awaited))
    if (doubt := service.primary.doubt).missing:
        who = "requests that no phone vouches for" if doubt.left_s else "replies that it lacks"
        awaited = cell.replica.awaited
        yield Concern("doubt", f"a cell is in doubt, so {who} wait for {lacking(awaited)}", number, _only(awaited))
    elif awaited := service.primary.outsiders.awaited:
        text = f"resumes of text that cell {number} lacks wait for {lacking(awaited)}"
        yield Concern("doubt", text, number, _only(awaited))
    if cell.serving and service.session_manager.board.doubted:
        text = "its notice may have been replaced, so riders wait for it; publish it again with `draftcell notice`"
        yield Concern("doubt", text, number, _only(cell.replica.awaited))
    if shares.url and now - shares.heard_at > LASTING_S:
        silent = f"the shaper of cell {number} has not answered for {now - shares.heard_at:.0f} s"
        silent += f" ({shares.trouble})" if shares.trouble else ""
        if now - service.reach.heard_at > UNHEARD_S:
            yield Concern("cut_off", f"{silent}, and no phone gets through", number)
        else:
            yield Concern("shaper", silent, number)
    if phones := len(service.relayed()):
        yield Concern("unreached", f"{phones} phones of cell {number} reach this server only through a standby", number)
    if service.engines.known and not service.engines.given:
        yield Concern("waiting", f"cell {number} has no verifier in reach", number)
    for name in _lone_helpers(service):
        text = f"no other verifier in reach has the engine of {name}, so its replies cannot fail over"
        yield Concern("engine", text, number, name)
    if now - service.engines.lost_at < LASTING_S:
        yield Concern("engine", f"replies in cell {number} wait, as no verifier in reach has their engine", number)
    if now - cell.meter.full_at < LASTING_S:
        why = cell.meter.limit.partition("; ")[2]
        yield Concern("full", f"cell {number} is full, and is turning phones away: {why}", number)
    if handover.held and now - handover.held_since > RECENT_S:
        yield Concern("handover", f"cell {number} cannot move yet: {handover.held}", number)


def _lone_helpers(service: Service) -> list[str]:
    """Those whose engine no other has. Servers that only verify may never speak, so their cells must compare them."""
    if service.helpers.own_engine != NOBODY:
        return []  # they compare their engines with this server's, in `of_peers`
    helpers = [helper for helper in service.helpers.up() if not helper.stock.engine.pilot]
    counts = Counter(helper.engine for helper in helpers)
    if len(counts) < 2:
        return []
    return [helper.name for helper in helpers if counts[helper.engine] == 1]


def _of_successors(cell: Cell, service: Service, now: float) -> Iterator[Concern]:
    number, sessions, successors = cell.settings.id, service.scheduler.running, service.handover.successors.listed
    in_step, wanted = len(cell.status().standbys), cell.standbys_wanted
    if (status := cell.status()).site_alone:
        yield Concern(
            "site", f"cell {number} is served by its site alone, so no other server could take it over", number
        )
    for name in (name for name in cell.settings.site if name not in (status.primary, *status.standbys)):
        text = f"{name} is not in step, so cell {number} would stop if its backhaul were cut"
        yield Concern("site", text, number, name)
    if in_step < wanted:
        yield Concern("standbys", f"cell {number} has {in_step} of {wanted} standbys", number)
    rooms = [successor.condition.room for successor in successors]
    if rooms and max(rooms) < sessions and not service.pooled:
        yield Concern(
            "room", f"cell {number} has {sessions} sessions, and no standby has room for over {max(rooms)}", number
        )
    if (recovery_s := service.guard.recovery_s) > service.guard.most_s:
        needed = f"{recovery_s:.1f} s of prefill, and the 5 s allow for {service.guard.most_s:.1f} s"
        yield Concern("room", f"after a failover, cell {number} would need {needed}", number)
    if sessions and now - service.guard.inheritable_at > LASTING_S:
        yield Concern("room", f"no other verifier is working and has room for the text of cell {number}", number)
    for successor in successors:
        if sessions >= MANY_PHONES and now - successor.linked_at > LINKED_WITHIN_S:
            text = f"no phone of cell {number} has a spare link to {successor.name}"
            yield Concern("spare_links", text, number, successor.name)


def _only(names: list[str]) -> str:
    return names[0] if len(names) == 1 else ""
