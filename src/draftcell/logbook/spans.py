"""Records as OpenTelemetry spans, under the conventions for generative AI. No span names a rider."""

import hashlib

from opentelemetry.context import Context
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import ReadableSpan, TracerProvider
from opentelemetry.sdk.trace.id_generator import IdGenerator
from opentelemetry.sdk.trace.sampling import ALWAYS_ON
from opentelemetry.trace import SpanKind, StatusCode
from opentelemetry.util.types import AttributeValue

from draftcell import __version__
from draftcell.errors import UserError
from draftcell.logbook.record import RequestRecord

OPERATION = "text_completion"  # a cell is given a prompt, even if a gateway wrote it from a chat


def span_id(record: RequestRecord) -> int:
    """The same whenever the record is read, so that a span which is sent twice can be told."""
    key = repr((record.server, record.cell, record.at, record.id)).encode()
    return int.from_bytes(hashlib.sha256(key).digest()[:8])


class RecordIds(IdGenerator):
    """A request's id is that of its trace, so its parts on several servers are shown together."""

    record: RequestRecord

    def generate_span_id(self) -> int:
        return span_id(self.record)

    def generate_trace_id(self) -> int:
        return int(self.record.id or "0", 16) or span_id(self.record)


class SpanMaker:
    def __init__(self) -> None:
        self._ids = RecordIds()
        resource = Resource.create({"service.name": "draftcell", "service.version": __version__})
        self._tracer = TracerProvider(ALWAYS_ON, resource, id_generator=self._ids).get_tracer("draftcell", __version__)

    def span(self, record: RequestRecord, model: str) -> ReadableSpan:
        self._ids.record, start_ns = record, int(record.at * 1e9)
        attributes = _attributes(record, model)
        span = self._tracer.start_span(f"{OPERATION} {model}", Context(), SpanKind.SERVER, attributes, (), start_ns)
        if not isinstance(span, ReadableSpan):
            raise UserError("OTEL_SDK_DISABLED is set, so no span can be made")
        moments = {"seated": record.seat_ms, "admitted": record.admitted_ms, "first_token": record.first_token_ms}
        for name, after_ms in moments.items():
            if after_ms is not None:
                span.add_event(f"draftcell.{name}", timestamp=start_ns + after_ms * 10**6)
        if "error.type" in attributes:
            span.set_status(StatusCode.ERROR)
        span.end(start_ns + record.end_ms * 10**6)
        return span


def _attributes(record: RequestRecord, model: str) -> dict[str, AttributeValue]:
    """A reply that resumes has its prompt counted only in its first span, so that sums over spans are true."""
    begins = record.admitted_ms is not None and not record.resumed and not record.position
    first_s = None if record.first_token_ms is None else record.first_token_ms / 1000
    attributes: dict[str, AttributeValue | None] = {
        "gen_ai.operation.name": OPERATION,
        "gen_ai.provider.name": "draftcell",
        "gen_ai.request.model": model,
        "gen_ai.request.stream": True,
        "gen_ai.response.id": record.id or None,
        "gen_ai.response.finish_reasons": [record.finish] if record.finish else None,
        "gen_ai.response.time_to_first_chunk": first_s,
        "gen_ai.usage.output_tokens": record.tokens,
        "error.type": "refused" if record.outcome == "refused" else record.error or None,
        "draftcell.outcome": record.outcome,
        "draftcell.cell": record.cell,
        "draftcell.server": record.server,
        "draftcell.verifier": record.verifier or None,
        "draftcell.position": record.position,
        "draftcell.longest_wait_s": record.longest_wait_ms / 1000,
        "draftcell.waited_s": record.waited_ms / 1000 if record.resumed else None,
        "draftcell.failover": record.failover or None,
        "draftcell.refusals": sum(record.refusals.values()),
        "draftcell.causes": [*record.refusals, *record.holds] or None,
    }
    if begins and record.prompt_tokens:
        attributes["gen_ai.usage.input_tokens"] = record.prompt_tokens
        attributes["gen_ai.usage.cache_read.input_tokens"] = record.cached_tokens
    return {name: value for name, value in attributes.items() if value is not None}
