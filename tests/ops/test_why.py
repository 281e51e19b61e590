"""`why`, `usage` and `spans`, on real servers."""

import asyncio
import itertools
import json
import re
import signal
import threading
import time
from contextlib import AsyncExitStack, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest
from real_fleet import real_fleet, until

from draftcell.client import Client, DeniedError, RefusedError, Request
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.net.credentials import Credentials
from draftcell.settings import CellSettings, ModelSettings

pytestmark = pytest.mark.cluster
PROMPT = "A private question"
TWO_CELLS = CellSettings(id=0, home="a"), CellSettings(id=1, home="a")


def why(fleet, name):
    done = fleet.run("why", name)
    assert done.returncode == (0 if done.stdout else 1), done.stderr
    return done.stdout


def usage(fleet, by):
    rows = map(json.loads, fleet.run("usage", "--by", by, "--json").stdout.splitlines())
    return {row[by]: row for row in rows}


async def answered(fleet, rider, tokens, cell=0):
    async with fleet.client(rider, cell=cell) as client:
        reply = client.ask(Request(PROMPT, time.time_ns(), tokens))
        assert len([token async for token in reply]) == tokens
        return reply.id


async def denied(fleet, token):
    urls = [fleet.settings.phone_url(server) for server in fleet.settings.servers]
    async with Client(urls, token, tls=fleet.tls) as client:
        with pytest.raises(DeniedError):
            await client.ask(Request(PROMPT, 1, 5)).admission()


def test_a_refused_rider_is_found_by_her_name_or_her_id_until_she_is_erased(tmp_path):
    async def refusal(fleet):
        async with AsyncExitStack() as clients:
            for number in range(50):
                client = await clients.enter_async_context(fleet.client(f"rider-{number}"))
                try:
                    await client.ask(Request(PROMPT, 1, 3000), seat_within_s=0).admission()
                except RefusedError as error:
                    return f"rider-{number}", error
        raise AssertionError("the cell never filled")

    with real_fleet(tmp_path, model=ModelSettings(max_batch=1, fixed_ms=400)) as fleet:
        rider, error = asyncio.run(refusal(fleet))
        told = why(fleet, rider)
        assert f"refused it once: {str(error).partition('; try again')[0]}." in told
        assert told == why(fleet, error.id) and error.id in told
        assert usage(fleet, "rider")[rider]["refused"] == 1
        assert fleet.run("erase", rider).returncode == 0
        assert why(fleet, rider) == why(fleet, error.id) == ""
        assert rider not in usage(fleet, "rider")


def test_an_expired_token_and_a_failover_are_explained_to_an_admin_alone_until_the_erasure(tmp_path):
    async def through_a_crash(fleet):
        async with fleet.client("rider-ada") as client:
            reply, times = client.ask(Request(PROMPT, 1, 150)), []
            async for _ in reply:
                times.append(time.monotonic())
                if len(times) == 10:
                    fleet.kill("a")
            return reply.id, max(later - earlier for earlier, later in itertools.pairwise(times))

    with real_fleet(tmp_path, "abcd", secure=True) as fleet:
        asyncio.run(denied(fleet, fleet.credentials.issue("phone", "rider-ada", valid_s=-3600)))
        asyncio.run(denied(fleet, fleet.credentials.issue("phone", "rider-bo", valid_s=-5)))  # within the leeway
        (other_secret := tmp_path / "other").write_text("x" * 40)
        asyncio.run(denied(fleet, Credentials(other_secret).issue("phone", "rider-cy", valid_s=-3600)))
        for rider in "rider-ada", "rider-bo":
            assert re.search(r"Denied .*: the token has expired\.", why(fleet, rider))
        assert why(fleet, "rider-cy") == "" and usage(fleet, "rider")[None]["denials"]

        request, gap_s = asyncio.run(through_a_crash(fleet))
        told = why(fleet, request)
        assert re.search(r"waited through a change of primary\. \w took the cell over: a is lost", told)
        assert 0 < float(re.search(r"The next token came after ([\d.]+) s", told)[1]) < gap_s + 1
        assert told in why(fleet, "rider-ada")

        assert fleet.http("b", "/requests", audience="metrics")[0] == 401
        assert fleet.http("b", "/requests?within_s=soon")[0] == 400
        assert PROMPT not in "".join(fleet.http(name, "/requests")[1] for name in "bcd")
        for rider in "rider-ada", "rider-bo":  # only the primary was dialled before, and its records died with it
            asyncio.run(denied(fleet, fleet.credentials.issue("phone", rider, valid_s=-3600)))
        assert fleet.run("erase", "rider-ada", "--timeout-s", 1).returncode == 3
        fleet.start("a")
        fleet.opened()
        assert why(fleet, "rider-ada") == why(fleet, request) == "" != why(fleet, "rider-bo")
        assert not any("rider-" in fleet.log(name) for name in "abcd")


@contextmanager
def collector():
    """Yields its URL, the bodies that it has taken, and an event that makes it refuse them."""
    bodies, refusing = [], threading.Event()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if not (refused := refusing.is_set()):
                bodies.append(body)
            self.send_response(400 if refused else 200)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}/v1/traces", bodies, refusing
        finally:
            server.shutdown()


def spans_in(bodies):
    calls = map(ExportTraceServiceRequest.FromString, list(bodies))
    return [
        span for call in calls for each in call.resource_spans for scope in each.scope_spans for span in scope.spans
    ]


def test_a_hubs_workers_give_their_records_for_totals_and_spans(tmp_path, monkeypatch):
    monkeypatch.setenv("NO_PROXY", "127.0.0.1")
    with real_fleet(tmp_path, secure=True, workers={"a": 2}, cells=TWO_CELLS) as fleet, collector() as collected:
        url, bodies, refusing = collected
        fleet.settled("a", 1)
        asked = [("rider-ada", 5, 0), ("rider-ada", 7, 1), ("rider-bo", 3, 1)]
        tokens = {asyncio.run(answered(fleet, *each)): each[1] for each in asked}
        assert {cell: row["reply_tokens"] for cell, row in usage(fleet, "cell").items()} == {0: 5, 1: 10}
        assert re.search(r"^rider-ada +2 +2 .* 12 ", fleet.run("usage", "--by", "rider").stdout, re.MULTILINE)
        assert fleet.http("a", "/requests", audience="metrics")[0] == 401

        refusing.set()
        assert fleet.run("spans", url, "--once").returncode == 1
        inherited = signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job would ignore Ctrl-C
        sender = fleet.children.start("spans", *DRAFTCELL, "spans", url, "--every-s", 0.1, "--fleet", fleet.file)
        signal.signal(signal.SIGINT, inherited)
        until(lambda: "has not taken" in fleet.log("spans"))
        refusing.clear()
        until(lambda: len(spans_in(bodies)) >= 3)
        tokens[asyncio.run(answered(fleet, "rider-bo", 4))] = 4
        until(lambda: len(spans_in(bodies)) >= 4)

        assert fleet.run("erase", "rider-ada").returncode == 0
        assert list(usage(fleet, "rider")) == ["rider-bo"]
        sender.process.send_signal(signal.SIGINT)
        sender.process.wait()
    assert sorted(span.trace_id[4:].hex() for span in spans_in(bodies)) == sorted(tokens)
    for span in spans_in(bodies):
        values = {each.key: each.value for each in span.attributes}
        assert span.name == "text_completion hash"
        assert values["gen_ai.usage.output_tokens"].int_value == tokens[values["gen_ai.response.id"].string_value]
    assert b"rider-" not in b"".join(bodies)
