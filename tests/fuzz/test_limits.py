"""Each stated limit, on real sockets, while an honest phone rides along and every server must stay up."""

import resource
import ssl
import time
from contextlib import ExitStack

import psutil
import pytest
from fuzz.sockets import CONTINUATION, PING, TEXT, UPGRADE, RawLink, connect, frame, hung_up, phone_link, stranger
from real_fleet import front_of, real_fleet, riders, until

from draftcell.net.process import prepare
from draftcell.protocol import limits
from draftcell.protocol.phone import Ack, Admit, Alive, Ask, Draft, Error, Refuse, Request, Resume, encode
from draftcell.settings import ModelSettings

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def cell(tmp_path_factory):
    folder, quick = tmp_path_factory.mktemp("cell"), ModelSettings(fixed_ms=5)
    with real_fleet(folder, secure=True, model=quick) as fleet, riders(fleet, ["honest"]) as times:
        fleet.token_times = times
        yield fleet


@pytest.fixture
def fleet(cell):
    cell.settled("a")
    yield cell
    shown = len(cell.token_times)
    until(lambda: len(cell.token_times) > shown)
    assert all(server.running for server in cell.servers.values())


def draft(tokens=0, padding=0):
    return encode(Draft(0, [1] * tokens, False, 0, 0, 0, bytes(padding)))


LARGEST = draft(padding=limits.MAX_MESSAGE_BYTES - len(draft(padding=100_000)) + 100_000)
CLOSED_FOR = {
    "size": (frame(LARGEST + b"\0"), "139264"),
    "size in fragments": (frame(LARGEST, final=False) + frame(b"\0", CONTINUATION), "139264 bytes at most"),
    "draft length": (frame(draft(limits.MAX_DRAFT_TOKENS + 1)), "length <= 64"),
    "rate": (frame(encode(Alive())) * 2 * limits.MESSAGE_BURST, "250 messages a second"),
    "rate of pings": (frame(b"", PING) * 3 * limits.MESSAGE_BURST, " a second"),
    "rate of fragments": (frame(b"", final=False) + frame(b"", CONTINUATION, final=False) * 1500, " a second"),
    "text": (frame(b"hello", TEXT), "must be binary"),
    "garbage": (frame(b"\xc1"), "malformed message"),
}


@pytest.mark.parametrize("breach", CLOSED_FOR)
def test_a_breach_closes_the_link_with_its_reason(fleet, breach):
    data, reason = CLOSED_FOR[breach]
    with phone_link(fleet, breach) as link:
        link.write(data)
        assert reason in link.answer()


def test_what_is_just_within_the_limits_is_taken(fleet):
    with phone_link(fleet, "careful") as link:
        link.write(frame(LARGEST) + frame(draft(limits.MAX_DRAFT_TOKENS)))
        link.write(frame(encode(Alive())) * (limits.MESSAGE_BURST - 4))
        link.say(Ask(1, Request("é" * (limits.MAX_PROMPT_BYTES // 2), 1, limits.MAX_REPLY_TOKENS)))
        assert isinstance(link.answer(), Admit)


def test_a_request_beyond_a_limit_gets_an_error_and_keeps_its_link(fleet):
    with phone_link(fleet, "wordy") as link:
        link.say(Ask(1, Request("é" * (limits.MAX_PROMPT_BYTES // 2) + "!", 1, 5)))
        assert link.answer() == Error(1, "bad_request", "the prompt has 131073 bytes, and may have 131072")
        link.say(Ask(2, Request("", 1, limits.MAX_REPLY_TOKENS + 1)))
        assert link.answer() == Error(2, "bad_request", "max_tokens must be from 1 to 8192")
        for ticket in range(20):
            link.say(Ask(ticket, Request("p" * limits.MAX_PROMPT_BYTES, 1, 0)))
        refusal = until(lambda: isinstance(answer := link.answer(), Refuse) and answer)
        assert (refusal.reason, refusal.retry_ms > 0) == ("this phone is asking too often", True)


def test_a_phone_that_stops_reading_is_dropped_and_can_resume(fleet):
    with phone_link(fleet, "deaf", cramped=True) as link:
        link.say(Ask(1, Request("Next train?", 1, limits.MAX_REPLY_TOKENS)))
        session, shown = link.answer().session, []
        while len(shown) < 400:
            shown += link.answer().tokens
        with pytest.raises((ConnectionError, ssl.SSLError)):
            for _ in range(600):
                # Both within their limits, so that nothing but the unread answers can close the link.
                link.socket.sendall(frame(encode(Resume(1, session, 0))) + frame(bytes(125), PING) * 20)
                time.sleep(0.05)
    with phone_link(fleet, "deaf") as link:
        link.say(Resume(2, session, 0))
        assert until(lambda: isinstance(ack := link.answer(), Ack) and ack).tokens[: len(shown)] == shown


def test_connections_that_never_say_who_they_are_are_closed(fleet):
    server = fleet.settings.servers[0]
    with ExitStack() as stack:
        links = {}
        for port in ("port", "peer_port", "admin_port"):
            number = getattr(server, port)
            links[port, "silent"] = stack.enter_context(connect(number))
            links[port, "half a request"] = stack.enter_context(connect(number, fleet.tls))
            links[port, "half a request"].sendall(UPGRADE.encode())
        mute = stack.enter_context(RawLink(server.port, fleet.tls))
        deadline = time.monotonic() + 2 * limits.HELLO_WITHIN_S  # the kernel holds a silent one back for a while
        mute.socket.settimeout(1.5 * limits.HELLO_WITHIN_S)
        assert mute.read() == "no hello within 10 s"
        assert [name for name, link in links.items() if not hung_up(link, deadline - time.monotonic())] == []


def test_a_crowd_of_strangers_makes_way_for_a_phone(tmp_path):
    prepare()  # for enough sockets in this process
    with real_fleet(tmp_path, "ab") as fleet:  # without TLS, whose handshakes would outlast the first strangers
        server, extra = fleet.settings.servers[0], 20
        for dial in (lambda: stranger(server.port, None), lambda: RawLink(server.port).socket):
            with ExitStack() as stack:
                crowd = [stack.enter_context(dial()) for _ in range(limits.MAX_STRANGERS + extra)]
                with phone_link(fleet, "latecomer"):
                    assert all(hung_up(link, 1) for link in crowd[:extra])


@pytest.mark.parametrize("port", ["port", "admin_port"])
def test_running_out_of_files_harms_no_seated_phone_and_passes(fleet, port):
    server = front_of(fleet, "a") if port == "port" else psutil.Process(fleet.servers["a"].process.pid)
    until(lambda: server.num_fds() < 100)
    number = getattr(fleet.settings.servers[0], port)
    before, epoch = server.rlimit(resource.RLIMIT_NOFILE), fleet.cell("a")["epoch"]
    server.rlimit(resource.RLIMIT_NOFILE, (128, before[1]))
    try:
        with ExitStack() as stack:
            crowd = [stack.enter_context(stranger(number, fleet.tls)) for _ in range(200)]
            assert hung_up(crowd[0], 2)
            shown = len(fleet.token_times)
            until(lambda: len(fleet.token_times) > shown + 30)
        until(lambda: server.num_fds() < 100)
        with phone_link(fleet, "latecomer"):
            assert fleet.cell("a")["epoch"] == epoch
    finally:
        server.rlimit(resource.RLIMIT_NOFILE, before)
