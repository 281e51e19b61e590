"""A span counts as sent only if the collector has kept it, and one that it rejects holds back no other."""

import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceResponse
from opentelemetry.sdk.trace import TracerProvider
from ops.test_why import spans_in

from draftcell.cli.collector import Collector


@contextmanager
def collector(answer):
    """`answer` is given the names in a call, and returns a status and a body."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            names = [span.name for span in spans_in([self.rfile.read(int(self.headers["Content-Length"]))])]
            status, body = answer(names)
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Location", "/elsewhere")
            self.end_headers()
            self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield Collector(f"http://127.0.0.1:{server.server_port}/v1/traces")
        finally:
            server.shutdown()


@pytest.fixture
def spans(monkeypatch):
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    made = [TracerProvider().get_tracer("test").start_span(name) for name in "abcde"]
    for span in made:
        span.end()
    return made


def test_one_bad_span_costs_no_other(spans):
    def answer(names):
        if "b" in names:
            return 400, b""
        kept.extend(names)
        return 200, b""

    kept = []
    with collector(answer) as sender:
        assert sender.send(spans) == 1
    assert kept == list("acde")


def test_spans_that_a_success_rejects_are_counted(spans):
    partly = ExportTraceServiceResponse(partial_success={"rejected_spans": 2}).SerializeToString()
    with collector(lambda names: (200, partly)) as sender:
        assert sender.send(spans) == 2


@pytest.mark.parametrize("status", [302, 400, 401, 404])
def test_spans_are_kept_for_later_while_it_takes_nothing(spans, status):
    with collector(lambda names: (status, b"")) as sender, pytest.raises(ConnectionError, match=str(status)):
        sender.send(spans)
