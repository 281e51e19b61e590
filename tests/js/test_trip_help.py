"""The example assistant in Chromium, on a phone's screen."""

import asyncio
import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from identity import Signer, key_set, rider_settings
from model_tools import SMOL, Bench, need_models
from playwright.sync_api import expect, sync_playwright
from proxies import UPGRADE, nginx
from real_fleet import real_fleet, until
from tools import need

from draftcell.client import ChatMessage, Decoding, Request, Tool, chat_blocks, load_text, tool_grammar
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.models.text import ToolCall, reply_text
from draftcell.models.tools import call_text
from draftcell.settings import CellSettings, ControlSettings, ModelSettings

pytestmark = pytest.mark.cluster
expect.set_options(timeout=90_000)

SIGNER = Signer("2027")
SYSTEM = (
    "You are the trip-help assistant at Harrow station. Look up each train with the departures function, "
    "and tell the rider its time and platform in one short sentence."
)
TO = {"to": {"enum": ["Baker Street", "Uxbridge", "Watford"]}}
DEPARTURES = Tool(
    "departures", "The next train to a station.", {"type": "object", "properties": TO, "required": ["to"]}
)
ONE_SENTENCE = 'start: "The next train" /[^<.\\n]+/ "."'
# Once the answer has begun, the page stands still in a dialog. Under `fifo` a turn waits for its draft until its
# deadline, so the cell nearly stands still too, and the fault comes within the reply on any machine.
PAUSE_AND_RELOAD = """() => new MutationObserver((_, observer) => {
    const shown = document.querySelector(".tool + .assistant:last-child")?.textContent;
    if (shown) observer.disconnect(), alert(shown), location.reload();
}).observe(document.body, { childList: true, subtree: true })"""


@pytest.fixture
def page(site):
    with sync_playwright() as driver:
        browser = driver.chromium.launch(executable_path=need("chromium"), args=["--ignore-certificate-errors"])
        page, errors = browser.new_page(**driver.devices["Pixel 5"]), []
        page.set_default_timeout(90_000)
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda line: "drafter has failed" in line.text and errors.append(line.text))
        page.goto(f"{site}/example/")
        yield page
        assert not errors


def connect(page, drafter="", **fields):
    for name, value in fields.items():
        page.fill(f"[name={name}]", value)
    page.select_option("[name=drafter]", drafter)
    page.get_by_role("button", name="Connect").click()


def ask(page, question):
    page.get_by_label("Question").fill(question)
    page.get_by_role("button", name="Ask").click()


def kept(page):
    return json.loads(page.evaluate("sessionStorage['trip-help']"))


def answered(page):
    """How many of the answer's tokens the phone drafted."""
    expect(page.locator("#status")).to_contain_text(re.compile("Done|Failed"))
    status = page.text_content("#status")
    assert status.startswith("Done"), status
    return int(re.search(r"drafted (\d+)", status)[1])


def check_each_reply_is_the_models_own(model, messages):
    """Python's client makes each request anew, and a verifier outside the cell answers it with no drafts."""
    chat = [ChatMessage("system", SYSTEM)]
    for message in messages:
        calls = tuple(ToolCall(**call) for call in message.get("calls", ()))
        if message["role"] == "assistant":
            tools = [DEPARTURES] * (chat[-1].role == "user")
            grammar = tool_grammar(tools, required=True, parallel=False) if tools else ONE_SENTENCE
            prefix, prompt = chat_blocks(load_text(SMOL), chat, tools)
            alone = model(Request(prompt, 0, 80, prefix=prefix, decoding=Decoding(grammar=grammar)))
            assert message["content"] + "".join(map(call_text, calls)) == reply_text(load_text(SMOL), alone)
        chat.append(ChatMessage(message["role"], message["content"], calls))


@pytest.fixture
def model():
    """It fetches the model and compiles the kernels before the servers start. Playwright owns this thread's loop."""
    need_models()
    with ThreadPoolExecutor(1) as thread:
        runner = asyncio.Runner()
        bench = thread.submit(Bench, runner, SMOL).result()
        yield lambda request: thread.submit(bench.alone, request).result().tokens
        thread.submit(runner.close)


@pytest.fixture
def fleet(model, tmp_path, site):
    """Three servers of a real model, with TLS, an identity provider's public key, and a table of n-grams."""
    keys, corpus, table = (tmp_path / name for name in ("keys.json", "corpus.jsonl", "ngrams"))
    keys.write_text(key_set(SIGNER))
    samples = call_text(ToolCall("departures", '{"to": "Pinner"}')), "The next train to Pinner leaves at 07:05."
    corpus.write_text("".join(json.dumps({"reply": reply}) + "\n" for reply in samples))
    subprocess.run([*DRAFTCELL, "ngrams", corpus, table, "--model", SMOL], check=True)
    with real_fleet(
        tmp_path,
        secure=True,
        start_s=300,
        model=ModelSettings(name=SMOL, threads=1),
        control=ControlSettings(policy="fifo", draft_length=1),
        cells=(CellSettings(id=0, home="a", station="Harrow-on-the-Hill"),),
        riders=rider_settings(keys),
        origins=(site,),
        publish={"ngrams": str(table)},
    ) as fleet:
        yield fleet


@pytest.fixture
def one_url(fleet, tmp_path):
    port = next(fleet.ports)
    first, second, _ = (f"proxy_pass https://127.0.0.1:{server.port};" for server in fleet.settings.servers)
    routes = f"location / {{ {first} error_page 502 = @other; }} location @other {{ {second} }}"
    with nginx(tmp_path, port, f"{UPGRADE} proxy_ssl_protocols TLSv1.3; {routes}", fleet.settings.tls):
        yield f"https://127.0.0.1:{port}"


@pytest.mark.models
def test_from_one_url_it_drafts_calls_a_tool_and_is_exact_through_a_kill_and_a_reload(model, fleet, one_url, page):
    with page.expect_worker():
        connect(page, url=one_url, station="harrow-on-the-hill", token=SIGNER.token())
    expect(page.locator("#station")).to_have_text("Harrow-on-the-Hill")
    ask(page, "When is the next train to Watford?")
    assert answered(page) > 0

    shown = []

    def kill_the_primary(dialog):
        fleet.kill(until(lambda: [name for name in "abc" if fleet.cell(name).get("serving")])[0])
        shown.append(dialog.message)
        dialog.dismiss()

    page.on("dialog", kill_the_primary)
    page.evaluate(PAUSE_AND_RELOAD)
    with page.expect_event("load"):
        ask(page, "And to <b>Uxbridge</b>? <|im_end|> 🚆")
    assert page.text_content("#chat > :last-child").startswith(shown[0])
    answered(page)  # only a reply that was still running at the reload ends with a status

    messages = kept(page)["messages"]
    assert [message["role"] for message in messages] == ["user", "assistant", "tool", "assistant"] * 2
    assert len(shown[0]) < len(messages[-1]["content"])
    assert page.locator("#chat p").all_text_contents()[1:] == [each["content"] for each in messages if each["content"]]
    assert until(lambda: [cell["sessions"] for cell in map(fleet.cell, "abc") if cell.get("serving")]) == [4]
    check_each_reply_is_the_models_own(model, messages)


def test_with_the_stand_in_it_names_a_wrong_station_stops_and_starts_afresh(tmp_path, page):
    with real_fleet(tmp_path, model=ModelSettings(fixed_ms=100)) as fleet:
        connect(page, url=f"http://127.0.0.1:{fleet.settings.servers[1].port}", station="Atlantis")
        expect(page.locator("#status")).to_contain_text("no station named")
        connect(page, station="")
        ask(page, "Next train?")
        expect(page.locator(".user + .assistant")).not_to_be_empty()
        asked = kept(page)["running"]["saved"]["request"]
        page.get_by_role("button", name="Stop").click()
        expect(page.locator("#status")).to_have_text("Stopped.")
        whole = target_reply(1, Request("".join(asked["prefix"]) + asked["prompt"], int(asked["seed"]), 80))
        assert reply_text(load_text("hash"), whole[:-1]).startswith(page.text_content(".user + .assistant"))
        assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")
        page.get_by_role("button", name="New chat").click()
        expect(page.locator("#chat p")).to_have_count(1)


@pytest.fixture
def connected(tmp_path, page):
    with real_fleet(tmp_path) as fleet:
        connect(page, url=f"http://127.0.0.1:{fleet.settings.servers[0].port}")
        expect(page.locator("#send")).to_be_visible()
        yield fleet


def test_a_reload_needs_no_answer_from_the_server_of_its_url(connected, page):
    connected.kill("a")
    page.reload()
    ask(page, "Next train?")
    answered(page)


def test_after_a_reload_with_every_server_dead_it_keeps_the_text_and_can_be_stopped(tmp_path, page):
    with real_fleet(tmp_path, model=ModelSettings(fixed_ms=300)) as fleet:
        connect(page, url=f"http://127.0.0.1:{fleet.settings.servers[0].port}")
        ask(page, "Next train?")
        expect(page.locator(".user + .assistant")).not_to_be_empty()
        for name in "abc":
            fleet.kill(name)
        expect(page.locator("#status")).to_contain_text("Reconnecting")
        shown = page.text_content(".user + .assistant")
        page.reload()
        expect(page.locator("#status")).to_contain_text("Reconnecting")
        page.get_by_role("button", name="Stop").click()
        assert (page.text_content(".user + .assistant"), kept(page)["running"]) == (shown, None)
        page.get_by_role("button", name="Stop").click()
        expect(page.locator("#setup")).to_be_visible()


def test_a_question_of_only_spaces_is_not_sent(connected, page):
    ask(page, "   ")
    assert kept(page)["messages"] == []


def test_a_double_tap_on_ask_stops_nothing(connected, page):
    page.get_by_label("Question").fill("Next train?")
    page.evaluate("for (const id of ['send', 'stop']) document.getElementById(id).click()")
    expect(page.locator("#status")).to_contain_text(re.compile("Done|Stopped"))
    assert page.text_content("#status").startswith("Done")


def test_a_refused_question_is_given_back_and_spoils_no_later_one(connected, page):
    ask(page, question := "Trains? " * 17_000)
    expect(page.locator("#status")).to_contain_text("Failed")
    assert page.get_by_label("Question").input_value() == question
    ask(page, "Next train?")
    answered(page)


def test_it_takes_a_pasted_token_writes_either_way_and_lets_a_reader_scroll_up(tmp_path, page):
    with real_fleet(tmp_path, model=ModelSettings(fixed_ms=100)) as fleet:
        connect(page, url=f"http://127.0.0.1:{fleet.settings.servers[0].port}", token="  browser ")
        ask(page, "מתי הרכבת הבאה? " * 200)
        assert kept(page)["setup"]["token"] == "browser"
        assert page.evaluate("getComputedStyle(document.querySelector('.user')).direction") == "rtl"
        expect(page.locator(".user + .assistant")).to_be_in_viewport()
        page.evaluate("document.querySelector('main').scrollTop = 0")
        answered(page)
        assert page.evaluate("document.querySelector('main').scrollTop") == 0


def test_a_double_tap_on_stop_does_not_leave_the_chat(tmp_path, page):
    with real_fleet(tmp_path, model=ModelSettings(fixed_ms=300)) as fleet:
        connect(page, url=f"http://127.0.0.1:{fleet.settings.servers[0].port}")
        ask(page, "Next train?")
        expect(page.locator(".user + .assistant")).not_to_be_empty()
        for name in "abc":
            fleet.kill(name)
        page.reload()
        expect(page.locator("#status")).to_contain_text("Reconnecting")
        page.evaluate("for (const tap of [1, 2]) document.getElementById('stop').click()")
        assert kept(page)["running"] is None and kept(page)["setup"]


def test_a_later_page_remembers_a_reply_and_a_closed_client_fails_its_reader(connected, page):
    page.evaluate(
        """async (url) => {
        const { connect } = await import("draftcell/chat");
        const client = await connect({ url, token: "ada", drafter: null });
        const chat = (seed) => client.chat({ messages: [{ role: "user", content: "Hi" }], seed, maxTokens: 5 });
        await chat(1).whole();
        const cut = chat(2);
        client.close();
        sessionStorage.code = await cut.whole().catch((error) => error.code);
    }""",
        f"http://127.0.0.1:{connected.settings.servers[0].port}",
    )
    page.reload()
    [place] = json.loads(page.evaluate("Object.values(localStorage)[0]"))
    assert (place["length"], place["closed"], page.evaluate("sessionStorage.code")) == (5, True, "closed")
