"""/metrics. Where vLLM has the same measure, the name is vLLM's under our prefix. No label names a phone."""

from collections.abc import Iterator
from itertools import accumulate
from typing import get_args

from prometheus_client import Metric
from prometheus_client.registry import Collector

from draftcell.cell.cell import Cell
from draftcell.cell.node import Node
from draftcell.engine.limits import Limit
from draftcell.engine.meter import Histogram
from draftcell.protocol.admin import CAUSES, Role
from draftcell.protocol.limits import WHOLE_UPLINK
from draftcell.server.metrics.live import Live

# Those that end in _total are counters.
HELP = {
    "healthy": "1 unless this server knows why phones are not being served.",
    "concern": "1 while something is wrong, or would make the next failover fail. /status gives the details.",
    "denials_total": "Phones denied for their token, tokenizer or version.",
    "peer_round_trip_seconds": "To each server that this one talks to.",
    "draining": "1 while the server is moving its work away, or has done so.",
    "batch_slots": "The most sequences in a batch.",
    "batch_sequences_total": "Sequences verified.",
    "lent_sequences_total": "Sequences verified for other servers.",
    "batch_seconds": "The verifier's time for a batch.",
    "iteration_tokens": "Positions checked or prefilled in a batch.",
    "prefilled_tokens_total": "Tokens prefilled, for any cell.",
    "kv_cache_tokens": "Tokens in the verifier's cache.",
    "kv_cache_usage_perc": "The part of the verifier's cache that is in use, from 0 to 1.",
    "prompt_tokens_total": "Tokens in the prompts of new sessions, if the verifier has a cache.",
    "prefix_cache_hits_total": "Those of them that were cached already.",
    "recovery_prefill_seconds": "How long other verifiers would prefill if this primary were lost now.",
    "sessions_on_helpers": "Sessions that another server's verifier is checking, since only it has their text.",
    "role": "1 for this server's role in the cell.",
    "epoch": "The newest epoch that this server has seen.",
    "serving": "1 if this server is the primary, and its standbys are confirming it.",
    "standbys": "Standbys in step with this primary.",
    "standbys_wanted": "Standbys that the cell should have.",
    "sessions": "Sessions stored, finished or not.",
    "site_disk_in_step": "The cell's site disk has every write, so the cell would ride out a cut of its backhaul.",
    "site_alone": "Only the site disk is in step, as when the backhaul is cut.",
    "missing_server": "The cell went on without this server, and is in doubt until it returns or is given up.",
    "sessions_in_doubt": "Sessions whose phones are being told to wait for the missing server.",
    "doubt_left_seconds": "Of service, until a cell in doubt serves phones that cannot vouch.",
    "differing_copies_total": "Times that this primary found two texts for one reply. Any shows a faulty engine.",
    "connected_phones": "Phones with a link to this server.",
    "floor_tokens_per_second": "The rate floor that is in force.",
    "median_tokens_per_second": "The median rate of the replies under way.",
    "slowest_tokens_per_second": "The rate that the slowest 5% of the replies under way do not exceed.",
    "guessed_tokens_per_turn": "Tokens that the server's own guesses would add to a turn. 0 while they do not pay.",
    "seats": "Phones that hold a seat.",
    "seats_left": "Newcomers that the cell would still seat. 0 while it is refusing them.",
    "limit": "1 for the test of admission that is refusing newcomers, or else the one that sets the seats left.",
    "recent_requests": "Requests that are under way, or ended in the last 30 s. Refused ones count.",
    "late_requests": "Those of them that kept a reader waiting. Token n is due 2 + n / 5 s after the first ask.",
    "num_requests_running": "Sessions that are being given turns.",
    "num_requests_waiting": "Sessions that have a seat, and wait for a share or for their prompt's prefill.",
    "generation_tokens_total": "Tokens acknowledged. Its rate is goodput.",
    "request_success_total": "Replies finished.",
    "refusals_total": "Requests told to try again.",
    "refusals_by_limit_total": "Of those, the ones for a full cell, by the test of admission that refused them.",
    "spec_decode_num_drafts_total": "Drafts checked.",
    "spec_decode_num_draft_tokens_total": "Drafted tokens checked.",
    "spec_decode_num_accepted_tokens_total": "Drafted tokens kept.",
    "time_to_first_token_seconds": "From the ask to the first token, with any refusals and prefill between.",
    "unanswered_requests": "Riders who wait for a first token, with a seat or refused.",
    "longest_unanswered_seconds": "The longest that one of them has waited since it asked.",
    "inter_token_latency_seconds": "From one of a session's acks, or its admission, to the next.",
    "e2e_request_latency_seconds": "From admission to the last token, for replies that were not resumed.",
    "request_generation_tokens": "The length of finished replies.",
    "save_seconds": "From a batch's commit until every copy has synced it.",
    "longest_wait_seconds": "The longest that a session has waited for an ack in the last minute.",
    "outage_seconds": "How long, at least, the cell was not served before this server took it in the last minute.",
    "uplink_allotted_ratio": "The sum of the shares.",
    "uplink_smallest_share_ratio": "The smallest share of a seated phone.",
    "uplink_largest_share_ratio": "The largest share of a seated phone.",
    "shaper_silence_seconds": "Since the shaper last answered this primary.",
}

Labels = dict[str, str]
Reading = tuple[str, Labels, float | Histogram]


class Exporter(Collector):
    def __init__(self, node: Node, live: Live) -> None:
        self._node = node
        self._live = live

    def collect(self) -> list[Metric]:
        families: dict[str, Metric] = {}
        for name, labels, value in self._readings():
            full = f"draftcell_{name}"
            if name not in families:
                kind = "histogram" if isinstance(value, Histogram) else "counter" if "_total" in name else "gauge"
                families[name] = Metric(full.removesuffix("_total"), HELP[name], kind)
            add = families[name].add_sample
            if isinstance(value, Histogram):
                for bound, count in zip([*map(float, value.bounds), "+Inf"], accumulate(value.counts), strict=True):
                    add(f"{full}_bucket", labels | {"le": str(bound)}, count)
                add(f"{full}_count", labels, value.count)
                add(f"{full}_sum", labels, value.sum)
            else:
                add(full, labels, value)
        return list(families.values())

    def _readings(self) -> Iterator[Reading]:
        node, resources = self._node, self._node.resources
        concerns = node.concerns()
        yield "healthy", {}, not any(concern.outage for concern in concerns)
        for cause in CAUSES:
            yield "concern", {"cause": cause}, any(concern.cause == cause for concern in concerns)
        yield "denials_total", {}, node.resources.listener.denials.total
        for name, seconds in node.round_trips_s().items():
            yield "peer_round_trip_seconds", {"peer": name}, seconds
        yield "draining", {}, resources.draining
        yield "batch_slots", {}, resources.verifier.max_batch
        yield "batch_sequences_total", {}, resources.loop.runner.meter.sequences
        yield "lent_sequences_total", {}, node.lender.sequences
        yield "batch_seconds", {}, resources.loop.runner.meter.seconds
        yield "iteration_tokens", {}, resources.loop.runner.meter.tokens
        if resources.prefill.needed:
            cache = resources.prefill.cache
            yield "prefilled_tokens_total", {}, resources.loop.runner.meter.prefilled
            yield "kv_cache_tokens", {}, cache.held
            yield "kv_cache_usage_perc", {}, cache.held / cache.limit
        for cell in node.cells.values():
            labels = {"cell": str(cell.settings.id)}
            yield from _standing(cell, labels)
            # A standby's zeroes let Prometheus see the first rise after a takeover. A spare's would be only bulk.
            if cell.meter.tokens or not cell.replica.spare:
                yield from _work(cell, labels)
                yield "longest_wait_seconds", labels, self._live.longest_wait_s(cell)
                yield "outage_seconds", labels, self._live.outages.longest_s(cell.settings.id)
            yield from _leading(cell, labels)


def _standing(cell: Cell, labels: Labels) -> Iterator[Reading]:
    status = cell.status()
    for role in get_args(Role):
        yield "role", labels | {"role": role}, role == status.role
    yield "epoch", labels, status.epoch
    yield "serving", labels, status.serving
    yield "sessions", labels, status.sessions
    yield "differing_copies_total", labels, cell.context.differences
    yield "connected_phones", labels, len(cell.connections)
    if status.role == "primary":
        yield "standbys", labels, len(status.standbys)
        yield "standbys_wanted", labels, cell.standbys_wanted
        yield "sessions_in_doubt", labels, status.waiting_sessions
    if status.role == "primary" and cell.settings.site_disk:
        yield "site_disk_in_step", labels, status.site_disk in status.standbys
        yield "site_alone", labels, status.site_alone
    if ridership := status.ridership:
        yield "recent_requests", labels, ridership.requests
        yield "late_requests", labels, ridership.late_requests
        yield "seats_left", labels, ridership.seats_left
        yield "limit", labels | {"limit": ridership.limit}, 1
    for name in status.missing:
        yield "missing_server", labels | {"missing": name}, 1


def _work(cell: Cell, labels: Labels) -> Iterator[Reading]:
    meter = cell.meter
    yield "generation_tokens_total", labels, meter.tokens
    yield "prompt_tokens_total", labels, meter.prompt_tokens
    yield "prefix_cache_hits_total", labels, meter.cached_prompt_tokens
    for reason, count in meter.finishes.items():
        yield "request_success_total", labels | {"finished_reason": reason}, count
    for limit in Limit:
        yield "refusals_by_limit_total", labels | {"limit": limit.name.lower()}, meter.limits[limit]
    for reason, count in meter.refusals.items():
        yield "refusals_total", labels | {"reason": reason}, count
    yield "spec_decode_num_drafts_total", labels, meter.drafts
    yield "spec_decode_num_draft_tokens_total", labels, meter.drafted
    yield "spec_decode_num_accepted_tokens_total", labels, meter.accepted
    yield "time_to_first_token_seconds", labels, meter.first_tokens
    yield "inter_token_latency_seconds", labels, meter.waits
    yield "e2e_request_latency_seconds", labels, meter.replies
    yield "request_generation_tokens", labels, meter.reply_tokens
    yield "save_seconds", labels, meter.saves


def _leading(cell: Cell, labels: Labels) -> Iterator[Reading]:
    if (service := cell.service) is None:
        return
    seats, shares = service.scheduler.seats.by_number.values(), service.shares.shares.values()
    unstarted = [s for s in seats if not s.running and s.connection and s.session and not s.session.finish]
    unanswered_s = cell.meter.asks.waits_s(cell.context.clock.time()).values()
    yield "unanswered_requests", labels, len(unanswered_s)
    yield "longest_unanswered_seconds", labels, max(unanswered_s, default=0.0)
    yield "seats", labels, len(seats)
    yield "doubt_left_seconds", labels, service.primary.doubt.left_s
    yield "floor_tokens_per_second", labels, service.scheduler.controller.floor.tokens_s
    for name, rate in zip(("median", "slowest"), service.riders_tokens_s(), strict=True):
        yield f"{name}_tokens_per_second", labels, float("nan") if rate is None else rate
    yield "guessed_tokens_per_turn", labels, service.scheduler.controller.guesses.tokens
    yield "num_requests_running", labels, service.scheduler.running
    yield "num_requests_waiting", labels, len(unstarted)
    yield "recovery_prefill_seconds", labels, service.guard.recovery_s
    yield "sessions_on_helpers", labels, service.scheduler.placement.away
    yield "uplink_allotted_ratio", labels, sum(shares) / WHOLE_UPLINK
    if shares:
        yield "uplink_smallest_share_ratio", labels, min(shares) / WHOLE_UPLINK
        yield "uplink_largest_share_ratio", labels, max(shares) / WHOLE_UPLINK
    if service.shares.url and cell.serving:
        yield "shaper_silence_seconds", labels, cell.context.clock.time() - service.shares.heard_at
