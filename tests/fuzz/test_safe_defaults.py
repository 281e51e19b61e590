"""Who can reach what, on real servers."""

import random
import ssl
import time

import jwt
import psutil
import pytest
from fuzz.sockets import RawLink, connect, hung_up, phone_link
from msgspec.structs import replace
from real_fleet import front_of, real_fleet, until

from draftcell.net.credentials import Credentials
from draftcell.protocol.phone import DENIED, Admit, Ask, Error, Request, Resume

pytestmark = pytest.mark.cluster
PROMPT = "Meet me at the marmalade kiosk"
CALLS = {
    "GET /status": {"metrics", "admin"},
    "GET /metrics": {"metrics", "admin"},
    "GET /live": {"metrics", "admin"},
    "GET /cells/0/sessions": {"admin"},
    "POST /cells/0/recover": {"admin"},
    "POST /reload": {"admin"},
    "DELETE /drain": {"admin"},
}


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with real_fleet(tmp_path_factory.mktemp("cell"), secure=True) as fleet:
        yield fleet
        assert all(server.running for server in fleet.servers.values())


def bad_tokens(fleet, audience):
    (fleet.folder / "other").write_text("another operator's secret, just as long")
    good = fleet.credentials.issue(audience, "x")
    return [
        "x",
        good[:-2],
        fleet.credentials.issue(audience, "x", -5),
        fleet.credentials.issue("metrics", "x"),
        fleet.credentials.issue("phone" if audience != "phone" else "admin", "x"),
        Credentials(str(fleet.folder / "other")).issue(audience, "x"),
        jwt.encode({"aud": audience, "sub": "x"}, None, "none"),
        "é.é.é",
    ]


def test_without_a_secret_a_server_stays_on_loopback_and_no_web_page_can_command_it(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet:
        links = (
            psutil.Process(fleet.servers["a"].process.pid).net_connections() + front_of(fleet, "a").net_connections()
        )
        assert [link.laddr.ip for link in links if link.status == "LISTEN"] == ["127.0.0.1"] * 3
        refused = fleet.run("serve", "--name", "a", "--data", tmp_path / "second", "--listen", "0.0.0.0")
        assert refused.returncode == 2
        assert refused.stderr.startswith("draftcell: listening on 0.0.0.0 needs credentials: set secret_file")

        assert fleet.http("a", "/status", audience=None)[0] == 200
        assert fleet.http("a", "/drain", "POST", audience=None)[0] == 401
        assert fleet.http("a", "/cells/0/sessions", headers={"Host": "pages.example"})[0] == 401
        assert '"draining":false' in fleet.http("a", "/status")[1]


def test_phones_peers_and_admin_calls_each_need_their_own_token(fleet):
    server = fleet.settings.servers[0]
    for token in bad_tokens(fleet, "phone"):
        with RawLink(server.port, fleet.tls) as link:
            assert link.hello(token).startswith(DENIED)
    for token, status in [(fleet.credentials.issue("peer", "b"), 101), *((t, 401) for t in bad_tokens(fleet, "peer"))]:
        with RawLink(server.peer_port, fleet.tls, {"Authorization": f"Bearer {token}"}) as link:
            assert link.status == status
    for token in bad_tokens(fleet, "admin"):
        assert fleet.http("a", "/drain", "POST", None, {"Authorization": f"Bearer {token}"})[0] == 401
    for call, audiences in CALLS.items():
        method, path = call.split()
        everyone = (None, "phone", "peer", "metrics", "admin")
        assert {who for who in everyone if fleet.http("a", path, method, who)[0] != 401} == audiences, call


def test_the_peer_port_refuses_a_servers_token_that_never_expires(fleet):
    key = jwt.Key.load((fleet.folder / "secret").read_bytes(), "HS256")
    for expiry, status in [({"exp": int(time.time()) + 60}, 101), ({}, 401)]:
        token = jwt.encode({"aud": "peer", "sub": "b"} | expiry, key, "HS256")
        with RawLink(fleet.settings.servers[0].peer_port, fleet.tls, {"Authorization": f"Bearer {token}"}) as link:
            assert link.status == status


def test_every_port_speaks_only_tls(fleet):
    server = fleet.settings.servers[0]
    for port in (server.port, server.peer_port, server.admin_port):
        with connect(port) as link:
            link.sendall(b"GET /health HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
            assert hung_up(link, 5)
        with pytest.raises(ssl.SSLCertVerificationError):
            connect(port, ssl.create_default_context())
        connect(port, fleet.tls).close()
        connect(port).close()


def test_a_server_does_not_follow_a_peer_whose_certificate_it_cannot_trust(tmp_path, fleet):
    with real_fleet(tmp_path, secure=True) as other:
        other.kill("c")
        until(lambda: other.cell("a")["standbys"] == ["b"])
        ours, theirs = other.settings, fleet.settings.tls
        other.write(replace(ours, tls=replace(ours.tls, cert=theirs.cert, key=theirs.key)))
        other.start("c")
        until(lambda: other.log("c").count("listening") == 2)
        other.write(ours)
        time.sleep(1.5)  # a trusted server is in step after a tenth of that
        assert other.cell("a")["standbys"] == ["b"]


def test_a_token_holds_one_seat_and_only_the_owner_resumes(fleet):
    with phone_link(fleet, "ann") as first, phone_link(fleet, "ann") as second, phone_link(fleet, "bob") as thief:
        first.say(Ask(1, Request(PROMPT, 1, 2000)))
        session = first.answer().session
        second.say(Ask(1, Request(PROMPT, 2, 2000)))
        assert isinstance(second.answer(), Admit)
        assert until(lambda: isinstance(said := first.answer(), Error) and said).code == "replaced"
        assert fleet.cell("a")["phones"] == 1

        thief.say(Resume(1, session, 0))
        stolen = thief.answer()
        thief.say(Resume(1, bytes(12), 0))
        assert stolen == thief.answer() == Error(1, "unknown_session", stolen.message)
        with phone_link(fleet, "ann") as third:
            assert "2 links" in first.answer()
            third.say(Resume(1, session, 0))
            assert third.answer() == Admit(1, session)


def test_garbage_on_the_admin_port_gets_no_server_error(fleet):
    rng, port = random.Random(1), fleet.settings.servers[0].admin_port
    token = fleet.credentials.issue("metrics", "x")
    pieces = ["cells", "0", "9" * 5000, "-1", "٣", "%00", "%ff", "..", "sessions", "live?cell=", "page.js", "metrics"]
    pieces += ["live?cell=1e999", "live?cell=null", "live?cell=7", "live?cell=" + "9" * 5000, "\udcff", " ", "\r\n"]
    for _ in range(80):
        method = rng.choice(["GET", "GET", "GET", "POST", "DELETE", "OPTIONS", "HEAD", "BREW"])
        path = "/".join(rng.choices(pieces, k=rng.randint(1, 3)))
        header = rng.choice(["Origin", "Host", "Authorization", "Content-Length", "Expect", "Transfer-Encoding"])
        lines = [f"{method} /{path} HTTP/1.1", f"{header}: {rng.choice(pieces)}", f"Authorization: Bearer {token}"]
        with connect(port, fleet.tls) as link:
            link.sendall("\r\n".join([*lines, "Host: 127.0.0.1", "", ""]).encode(errors="surrogateescape"))
            assert link.recv(12)[9:10] in (b"2", b"4"), lines
    assert token not in fleet.log("a")
    assert "Traceback" not in fleet.log("a")


def test_logs_hold_no_prompt_token_or_secret(fleet):
    token = fleet.credentials.issue("phone", "cat")
    with phone_link(fleet, "cat") as link:
        link.say(Ask(1, Request(PROMPT, 1, 2000)))
        assert isinstance(link.answer(), Admit)
        link.say([1, 2, [PROMPT, PROMPT, PROMPT]])
        until(lambda: isinstance(link.answer(), str))
    for port in (fleet.settings.servers[0].port, fleet.settings.servers[0].admin_port):
        with connect(port, fleet.tls) as link:
            link.sendall(f"GET /?{token} HTTP/1.1\r\nAuthorization Bearer {token}\0\r\n\r\n".encode())
            assert hung_up(link, 5)
    assert fleet.run("drain", "a").returncode == fleet.run("drain", "a", "--undo").returncode == 0
    fleet.settled("a")
    logs = "".join(map(fleet.log, "abc"))
    assert "handed over" in logs
    for private in ("marmalade", token[:20], (fleet.folder / "secret").read_text()):
        assert private not in logs


def test_a_server_refuses_a_newer_data_folder_in_one_line(fleet):
    folder = fleet.folder / "newer"
    folder.mkdir()
    (folder / "format-99").touch()
    refused = fleet.run("serve", "--name", "c", "--data", folder)
    assert (refused.returncode, refused.stderr.count("\n")) == (2, 1)
    assert "has format 99, and this draftcell reads up to" in refused.stderr
