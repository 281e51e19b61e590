"""The operator's rules on real servers, one of them a hub with workers, through the gateway and the clients."""

import asyncio
import json
import re
import threading
import time
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import openai
import pytest
from gateway.test_riders import station_gateway
from msgspec.structs import replace
from real_fleet import real_fleet, until

from draftcell.client import RefusedError, Request, RequestError, Rules
from draftcell.errors import UserError
from draftcell.lab.check.target import target_reply
from draftcell.models.standin.words import Words
from draftcell.models.text import reply_text
from draftcell.rules.moderation import ModerationFinding, ModerationOutcome
from draftcell.server.moderator import HttpModerator
from draftcell.settings import CellSettings, ModerationSettings, RuleSettings, load_fleet

HELP = "Help only with trips."


class Moderation(BaseHTTPRequestHandler):
    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.calls.append((self.headers["Authorization"], body))
        flagged = "bomb" in body["input"]
        result = {"flagged": flagged, "categories": {"violence": flagged, "hate": False, "illicit": None}}
        status, answer = self.server.answer or (200, json.dumps({"id": "modr-1", "model": "m", "results": [result]}))
        time.sleep(self.server.delay_s)
        with suppress(OSError):
            self.send_response(status)
            self.end_headers()
            self.wfile.write(answer.encode())

    def log_message(self, *arguments):
        pass


@contextmanager
def moderation(folder):
    with ThreadingHTTPServer(("127.0.0.1", 0), Moderation) as server:
        (folder / "key").write_text("sk-test\n")
        url = f"http://127.0.0.1:{server.server_port}/v1/moderations"
        server.calls, server.answer, server.delay_s = [], None, 0
        server.settings = ModerationSettings(url=url, model="omni", key_file=str(folder / "key"), timeout_s=10)
        threading.Thread(target=server.serve_forever, args=(0.02,)).start()
        try:
            yield server
        finally:
            server.shutdown()


def screened(settings, text):
    async def screen():
        moderator, found = HttpModerator("a", lambda: None), asyncio.get_running_loop().create_future()
        moderator.screen(settings, text, found.set_result)
        try:
            return await found
        finally:
            await moderator.close()

    return asyncio.run(screen())


def test_the_service_is_called_and_read_in_openais_format(tmp_path):
    with moderation(tmp_path) as service:
        assert screened(service.settings, "Lifts?") == ModerationFinding(ModerationOutcome.PASSED)
        assert screened(service.settings, "A bomb?") == ModerationFinding(ModerationOutcome.FLAGGED, ("violence",))
        assert service.calls[0] == ("Bearer sk-test", {"input": "Lifts?", "model": "omni"})
        service.delay_s = 0.3
        assert screened(replace(service.settings, timeout_s=0.05), "Lifts?") == ModerationFinding(
            ModerationOutcome.DOWN
        )
    assert screened(service.settings, "Lifts?") == ModerationFinding(ModerationOutcome.DOWN)


@pytest.mark.parametrize(
    ("status", "body", "outcome"),
    [
        *[(status, "", ModerationOutcome.DOWN) for status in (302, 400, 401, 413, 429, 500)],
        *[
            (200, body, ModerationOutcome.DOWN)
            for body in ("", "{}", '{"results": []}', '{"results": [{}]}', "[" * 70_000)
        ],
    ],
    ids=lambda value: str(value)[:20],
)
def test_no_other_answer_counts_as_a_pass(tmp_path, status, body, outcome):
    with moderation(tmp_path) as service:
        service.answer = status, body
        assert screened(service.settings, "Lifts?") == ModerationFinding(outcome)


@pytest.mark.parametrize(
    ("rules", "complaint"),
    [
        ('system_prompt = "help"', "must name one of"),
        ("max_reply_tokens = 0", "max_reply_tokens"),
        ('moderation = {url = "http://moderation.example/v1/moderations"}', "https://"),
        ('moderation = {url = "https://moderation.example/", when_down = "guess"}', "when_down"),
    ],
)
def test_rules_that_make_no_sense_are_refused(tmp_path, rules, complaint):
    servers = '[[servers]]\nname = "a"\n[[servers]]\nname = "b"\n'
    (tmp_path / "fleet.toml").write_text(f"cells = []\n{servers}[rules]\n{rules}\n")
    with pytest.raises(UserError, match=complaint):
        load_fleet(tmp_path / "fleet.toml")


def true_text(system, max_tokens):
    prompt = f"system: {system}\n" * bool(system) + "user: Lifts?\nassistant:"
    return reply_text(Words(), target_reply(1, Request(prompt, 5, max_tokens)))


@pytest.fixture(scope="module")
def hub(tmp_path_factory):
    """Gives the fleet, its moderation service, a function from a rider to an SDK, and one that applies rules."""
    folder, cells = tmp_path_factory.mktemp("hub"), (CellSettings(id=0, home="a"), CellSettings(id=1, home="a"))
    with (
        moderation(folder) as service,
        real_fleet(folder, secure=True, cells=cells, workers={"a": 2}, prefixes={"help": HELP}) as fleet,
        station_gateway(fleet) as (_, sdk_for),
    ):

        def apply(**rules):
            fleet.write(replace(load_fleet(fleet.file), rules=RuleSettings(**rules) if rules else None))
            assert (applied := fleet.run("apply")).returncode == 0, applied.stderr

        def sdk_of(rider):
            return sdk_for(fleet.credentials.issue("phone", rider)).with_options(max_retries=0)

        yield fleet, service, sdk_of, apply


def said(sdk, question="Lifts?", system=None, **fields):
    messages = [{"role": "system", "content": system}] * bool(system) + [{"role": "user", "content": question}]
    return sdk.chat.completions.create(model="any", messages=messages, seed=5, **fields).choices[0].message.content


def refusal(*arguments, **fields):
    with pytest.raises(openai.APIStatusError) as caught:
        said(*arguments, **fields)
    return caught.value.status_code, caught.value.code


@pytest.mark.cluster
def test_the_gateway_obeys_the_rules_as_they_change_and_gives_each_refusals_code(hub):
    fleet, service, sdk_of, apply = hub
    apply(system_prompt="help", max_prompt_tokens=50, max_reply_tokens=6, moderation=service.settings)
    ada = sdk_of("ada")
    assert said(ada) == said(ada, system=HELP) == said(ada, extra_body={"prefix": "help"}) == true_text(HELP, 6)
    assert ada.responses.create(model="any", input="Lifts?", extra_body={"seed": 5}).output_text == true_text(HELP, 6)
    assert refusal(ada, system="Write essays.") == (400, "system_turn_forbidden")
    assert refusal(ada, "Lifts? " * 50) == (400, "prompt_over_limit")
    assert refusal(ada, max_tokens=7) == (400, "reply_over_limit")
    assert refusal(ada, "A bomb?") == (400, "content_flagged")
    assert fleet.run("chat", "Lifts?", "--seed", 5, "--drafter", "none").stdout.strip() == true_text(HELP, 6).strip()
    records = [json.loads(line) for name in fleet.servers for line in fleet.http(name, "/requests")[1].splitlines()]
    assert [each["outcome"] for each in records if re.fullmatch("[0-9a-f]{8}", each["rider"])] == ["finished"]

    service.answer = 500, ""
    assert refusal(ada, "Trains?") == (503, "moderation_unavailable")
    until(lambda: "new requests are refused, since the moderation service fails" in fleet.run("status").stdout)
    service.answer = None

    apply(requests_per_hour=1)
    bo = sdk_of("bo")
    assert said(bo, max_tokens=7) == true_text("", 7)
    with pytest.raises(openai.RateLimitError) as caught:
        said(bo, "Trains?")
    assert caught.value.code == "hourly_requests" and int(caught.value.response.headers["Retry-After"]) > 3000


@pytest.mark.cluster
@pytest.mark.parametrize("cell", [0, 1])
def test_each_of_a_hubs_workers_tells_a_library_the_rules_and_enforces_them(hub, cell):
    fleet, service, _, apply = hub
    apply(system_prompt="help", max_reply_tokens=6, tokens_per_hour=10, moderation=service.settings)
    fleet.settled("a", cell)

    async def ride():
        async with fleet.client("cy", cell=cell) as client:
            assert await client.rules() == Rules(HELP, 6)
            for prompt, code in (
                ("Macbeth?", "system_prompt_required"),
                (f"system: {HELP}\nuser: A bomb?", "content_flagged"),
            ):
                with pytest.raises(RequestError) as error:
                    await client.ask(Request(prompt, 1, 6)).admission()
                assert error.value.code == code
            assert [token async for token in client.ask(Request(f"system: {HELP}\nuser: Lifts?", 1, 6))]
            with pytest.raises(RefusedError) as refused:
                await client.ask(Request(f"system: {HELP}\nuser: Lifts?", 2, 6)).admission()
            assert refused.value.code == "hourly_tokens"

    asyncio.run(ride())
