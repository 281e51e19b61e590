"""The documented procedures for secrets, certificates and revocation, on real servers with phones asking throughout."""

import asyncio
import secrets
import shutil
import socket
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
import trustme
from client.stub_cell import in_loop
from fuzz.sockets import RawLink
from msgspec.structs import replace
from real_fleet import real_fleet, until
from tools import need

from draftcell.client import Client, DeniedError, Request
from draftcell.errors import UserError
from draftcell.lab.check.target import target_reply
from draftcell.lab.cluster.certificates import local_tls
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.net.credentials import NOT_SIGNED
from draftcell.protocol.phone import Ask
from draftcell.records.client import open_store
from draftcell.records.store import StoreError
from draftcell.settings import ControlSettings

pytestmark = pytest.mark.cluster
PHONES = 30


@contextmanager
def load(fleet, tls=None):
    """Phones that check every reply and raise any error. Yields a call that waits for each to finish one more."""
    stop, replies = threading.Event(), [0] * PHONES
    urls = [fleet.settings.phone_url(server) for server in fleet.settings.servers]

    async def ride(number):
        async with Client(urls, lambda: fleet.credentials.issue("phone", f"p{number}"), tls=tls or fleet.tls) as phone:
            while not stop.is_set():
                request = Request("Next train?", secrets.randbits(32), 10 + number)
                assert [token async for token in phone.ask(request)] == target_reply(1, request)
                replies[number] += 1

    async def all_ride():
        await asyncio.gather(*map(ride, range(PHONES)))

    def all_served():
        before = list(replies)
        until(lambda: riding.done() or all(now > then for now, then in zip(replies, before, strict=True)))

    with ThreadPoolExecutor() as pool:
        riding = pool.submit(asyncio.run, all_ride())
        try:
            all_served()
            yield all_served
            all_served()
        finally:
            stop.set()
        riding.result()


def reload(fleet, **changes):
    fleet.write(replace(fleet.settings, **changes))
    result = fleet.run("reload")
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


def refusal(fleet, **changes):
    """Why the first server will not reload. The caller's credentials stay as they were."""
    settings, credentials = fleet.settings, fleet.credentials
    fleet.write(replace(settings, **changes))
    fleet.settings, fleet.credentials = settings, credentials
    status, text = fleet.http("a", "/reload", "POST")
    assert status == 409 and text.endswith("nothing was reloaded\n")
    fleet.write(settings)
    return text


def rejoins(fleet):
    """A restarted server and the others must open new links to each other."""
    fleet.kill("c")
    until(lambda: fleet.cell("a")["standbys"] == ["b"])
    fleet.start("c")
    fleet.settled("a")


def test_the_secret_is_rotated_with_no_outage(tmp_path):
    with real_fleet(tmp_path, secure=True) as fleet, load(fleet) as all_served:
        old, new, port = fleet.settings.secret_file, str(tmp_path / "secret-2"), fleet.settings.servers[0].port
        old_token, epoch = fleet.credentials.issue("phone", "ann"), fleet.cell("a")["epoch"]
        Path(new).write_text(secrets.token_urlsafe(32))
        reload(fleet, other_secret_files=(new,))
        all_served()
        assert "keep the old secret" in refusal(fleet, secret_file=new, other_secret_files=())
        reload(fleet, secret_file=new, other_secret_files=(old,))
        all_served()
        with RawLink(port, fleet.tls) as early, RawLink(port, fleet.tls) as late:
            assert early.hello(old_token).serving
            reload(fleet, other_secret_files=())
            early.say(Ask(1, Request("Next train?", 1, 5)))
            assert early.answer() == late.hello(old_token) == f"denied: {NOT_SIGNED}"
        all_served()
        assert fleet.cell("a")["epoch"] == epoch
        rejoins(fleet)


def test_certificates_and_their_authority_are_replaced_with_no_outage(tmp_path):
    def served():
        for server in fleet.settings.servers:
            for port in (server.port, server.peer_port, server.admin_port):
                with phones.wrap_socket(
                    socket.create_connection(("127.0.0.1", port)), server_hostname="127.0.0.1"
                ) as link:
                    yield link.getpeercert(binary_form=True)

    def install(issued):
        issued.cert_chain_pems[0].write_to_path(tls.cert)
        issued.private_key_pem.write_to_path(tls.key)
        return ssl.PEM_cert_to_DER_cert(Path(tls.cert).read_text())

    with real_fleet(tmp_path, secure=True) as fleet:
        tls, authority, epoch = fleet.settings.tls, trustme.CA(), fleet.cell("a")["epoch"]
        both = Path(tls.ca).read_text() + authority.cert_pem.bytes().decode()
        phones = ssl.create_default_context(cadata=both)
        with load(fleet, phones) as all_served:
            Path(tls.ca).write_text(both)
            reload(fleet)
            old = set(served())
            install(authority.issue_cert("elsewhere.example"))
            assert "mismatch" in refusal(fleet)
            install(trustme.CA().issue_cert("127.0.0.1"))
            assert "callers would refuse it" in refusal(fleet)
            Path(tls.key).write_text("half written")
            assert f"{tls.key}: there is no private key in it" in refusal(fleet)
            assert set(served()) == old

            new = install(authority.issue_cert("127.0.0.1", key_type=trustme.KeyType.RSA))
            reload(fleet)
            assert set(served()) == {new}
            authority.cert_pem.write_to_path(tls.ca)
            reload(fleet)
            all_served()
            assert fleet.cell("a")["epoch"] == epoch
            rejoins(fleet)


@in_loop
async def test_a_certificate_that_etcd_refuses_is_not_taken_and_a_renewed_one_is(tmp_path):
    need("etcd")
    good, foreign, ours = (local_tls(tmp_path / name) for name in ("good", "foreign", "ours"))

    def install(tls):
        shutil.copy(tls.cert, ours.cert)
        shutil.copy(tls.key, ours.key)

    async with LocalEtcd(tmp_path / "etcd", tls=good) as etcd:
        store = open_store(settings := replace(etcd.settings, tls=replace(ours, ca=good.ca)))
        with pytest.raises(StoreError):
            await store.read(0)
        install(good)
        await store.reload(settings)
        assert await store.read(0) is None
        install(foreign)
        with pytest.raises(UserError, match="etcd takes the old certificates and password, but not the new"):
            await store.reload(settings)
        assert await store.read(0) is None
        await store.close()


def test_a_revoked_phone_is_cut_off_in_mid_reply_and_no_other(tmp_path):
    async def stolen():
        async with fleet.client("b") as phone:  # which is also a server's name
            reply = phone.ask(Request("Next train?", 1, 8000))
            await reply.admission()
            await asyncio.to_thread(reload, fleet, revoked=("b",))
            with pytest.raises(DeniedError, match="revoked"):
                [token async for token in reply]

    with real_fleet(tmp_path, secure=True) as fleet, load(fleet):
        asyncio.run(stolen())
        for server in fleet.settings.servers:
            with RawLink(server.port, fleet.tls) as link:
                assert link.hello(fleet.credentials.issue("phone", "b")) == "denied: the token has been revoked"
        rejoins(fleet)


def test_a_reload_takes_effect_or_says_that_it_did_not(tmp_path):
    with real_fleet(tmp_path, "ab", secure=True) as fleet:
        (a, b), (cell,), secret = fleet.settings.servers, fleet.settings.cells, Path(fleet.settings.secret_file)
        assert refusal(fleet, servers=(replace(a, port=next(fleet.ports)), b)).startswith("port: changing this needs")
        assert refusal(fleet, cells=(replace(cell, bytes_per_draft_token=9),)).startswith("bytes_per_draft_token:")
        assert refusal(fleet, secret_file=None).startswith("secret_file: turning this on or off")
        assert "a: the policy and uplink of cell 0 change when" in reload(fleet, control=ControlSettings(policy="fifo"))

        secret.write_text(secrets.token_urlsafe(32))
        result = fleet.run("reload")
        assert (result.returncode, result.stdout) == (1, "0 of 2 servers reloaded\n")
        assert "not signed with this fleet's secret" in result.stderr
        assert "list a new secret in other_secret_files first" in fleet.http("a", "/reload", "POST")[1]


def test_a_server_does_not_speak_in_the_clear_beyond_loopback_unasked(tmp_path):
    with real_fleet(tmp_path, "ab", secure=True) as fleet:
        fleet.write(replace(fleet.settings, tls=None))
        refused = fleet.run("serve", "--name", "a", "--data", tmp_path / "second", "--listen", "0.0.0.0")
        assert (refused.returncode, refused.stderr.count("\n")) == (2, 1)
        assert "unencrypted: set [tls], or plaintext = true" in refused.stderr
