"""Sending spans to an OpenTelemetry collector, and knowing which of them it has kept."""

from collections.abc import Sequence
from contextlib import suppress
from http import HTTPStatus

import requests
from google.protobuf.message import DecodeError
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceResponse
from opentelemetry.sdk.trace import ReadableSpan

REJECTIONS = HTTPStatus.BAD_REQUEST, HTTPStatus.REQUEST_ENTITY_TOO_LARGE, HTTPStatus.UNPROCESSABLE_ENTITY


class Collector:
    """Owns the connection. The exporter takes a redirect for a success, and hides the status, so this reads that."""

    def __init__(self, endpoint: str) -> None:
        self._answers: list[requests.Response] = []
        session = requests.Session()
        session.hooks["response"].append(lambda answer, **_: self._answers.append(answer))
        self._exporter = OTLPSpanExporter(endpoint, session=session)

    def send(self, spans: Sequence[ReadableSpan]) -> int:
        """Returns how many it has rejected for good. Raises `ConnectionError` if they should be sent again later.

        A rejection is about the spans only if the collector takes an empty batch. Halves are then tried, so that a bad
        span costs no other.
        """
        answer = self._post(spans)
        if answer.status_code not in REJECTIONS:
            return _rejected_in_part(answer)
        if self._post([]).status_code in REJECTIONS:
            raise ConnectionError(f"the collector has not taken the spans: it answers {answer.status_code} to any call")
        if (half := len(spans) // 2) == 0:
            return len(spans)
        return self.send(spans[:half]) + self.send(spans[half:])

    def _post(self, spans: Sequence[ReadableSpan]) -> requests.Response:
        self._answers.clear()
        self._exporter.export(spans)
        if not self._answers:
            raise ConnectionError("the collector has not taken the spans: it does not answer")
        answer = self._answers[-1]
        if answer.status_code >= HTTPStatus.MULTIPLE_CHOICES and answer.status_code not in REJECTIONS:
            raise ConnectionError(f"the collector has not taken the spans: it answers {answer.status_code}")
        return answer


def _rejected_in_part(answer: requests.Response) -> int:
    with suppress(DecodeError):  # some collectors answer in JSON, or with nothing
        return int(ExportTraceServiceResponse.FromString(answer.content).partial_success.rejected_spans)
    return 0
