"""`status`, the page's badge and the metrics of real servers tell the worst true thing."""

import asyncio
import datetime
import json
import secrets
import signal
import sys
import time

import pytest
import trustme
from client.stub_cell import in_loop
from cryptography import x509
from folders import flip
from msgspec.structs import replace
from playwright.sync_api import expect, sync_playwright
from real_fleet import real_fleet, riders, until
from tools import need

from draftcell.client import Client, DeniedError, Request
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.lab.cluster.processes import DRAFTCELL
from draftcell.net.expiry import shown_chain_ends, verified_chain_ends
from draftcell.net.tls import client_context, server_context
from draftcell.settings import TlsSettings, save_fleet

pytestmark = pytest.mark.cluster


def metric(fleet, name, series):
    lines = fleet.http(name, "/metrics")[1].splitlines()
    return next(float(line.split()[-1]) for line in lines if line.startswith(f"draftcell_{series} "))


def told(fleet, name, cause, words):
    until(lambda: fleet.cell(name))  # a server catches up before it opens its admin port
    until(lambda: metric(fleet, name, f'concern{{cause="{cause}"}}'))
    until(lambda: words in fleet.run("status").stdout.partition("\n\n")[0])


def issue(authority, folder, days):
    folder.mkdir(exist_ok=True)
    tls = TlsSettings(ca=str(folder / "ca.pem"), cert=str(folder / "cert.pem"))
    issued = authority.issue_cert("127.0.0.1", not_after=datetime.datetime.now() + datetime.timedelta(days=days))
    issued.private_key_and_cert_chain_pem.write_to_path(tls.cert)
    issued.private_key_pem.write_to_path(folder / "key.pem")
    authority.cert_pem.write_to_path(tls.ca)
    return replace(tls, key=str(folder / "key.pem"))


def test_denials_a_certificate_near_its_end_and_another_secret(tmp_path):
    with real_fleet(tmp_path, secure=True) as fleet:
        assert json.loads(fleet.http("a", "/status")[1])["concerns"] == []

        async def ask(rider):
            urls = [fleet.settings.phone_url(fleet.settings.server("a"))]
            async with Client(urls, fleet.credentials.issue("phone", rider, -3600), tls=fleet.tls) as client:
                with pytest.raises(DeniedError):
                    [token async for token in client.ask(Request("Next train?", 1, 5))]

        asyncio.run(ask("ada"))
        assert metric(fleet, "a", 'concern{cause="denials"}') == 0
        asyncio.run(ask("bob"))
        asyncio.run(ask("eve"))
        told(fleet, "a", "denials", "every phone is being denied (3 in a row): the token has expired")
        assert metric(fleet, "a", "denials_total") == 3
        with riders(fleet, ["ada"]):
            assert metric(fleet, "a", 'concern{cause="denials"}') == 0

        authority, tls = trustme.CA(), fleet.settings.tls
        issued = authority.issue_cert("127.0.0.1", not_after=datetime.datetime.now() + datetime.timedelta(days=3))
        authority.cert_pem.write_to_path(tls.ca, append=True)
        fleet.write(fleet.settings)
        assert fleet.run("reload").returncode == 0
        issued.cert_chain_pems[0].write_to_path(tls.cert)
        issued.private_key_pem.write_to_path(tls.key)
        assert fleet.run("reload").returncode == 0
        told(fleet, "b", "certificate", "ends in 3 days")

        fleet.kill("c")
        (tmp_path / "other").write_text(secrets.token_urlsafe(32))
        save_fleet(tmp_path / "other.toml", replace(fleet.settings, secret_file=str(tmp_path / "other")))
        options = "--fleet", tmp_path / "other.toml", "--name", "c", "--data", tmp_path / "c"
        fleet.children.start("c again", *DRAFTCELL, "serve", *options)
        told(fleet, "a", "secrets", "c refuses this server's token, so their secrets differ")


def test_a_server_that_found_its_folder_damaged_says_so(tmp_path):
    with real_fleet(tmp_path) as fleet:
        with riders(fleet, ["ada"]):
            fleet.kill("c")
        for path in (tmp_path / "c").rglob("*"):
            if path.is_file() and path.stat().st_size > 4000:
                path.write_bytes(secrets.token_bytes(path.stat().st_size))
        fleet.start("c")
        fleet.settled("a")
        told(fleet, "c", "damage", "on c: at this server's start")


@in_loop
async def test_etcds_client_certificate_near_its_end_and_a_dead_etcd(tmp_path):
    need("etcd")
    authority = trustme.CA()
    theirs, ours = issue(authority, tmp_path / "theirs", 300), issue(authority, tmp_path / "ours", 5)
    async with LocalEtcd(tmp_path / "etcd", tls=theirs) as etcd:
        with real_fleet(tmp_path, records=replace(etcd.settings, tls=ours)) as fleet:
            told(fleet, "a", "certificate", "the client certificate for etcd ends in 5 days")
            issue(authority, tmp_path / "ours", 300)
            assert metric(fleet, "a", 'concern{cause="certificate"}') == 1  # the old one is still in use
            assert fleet.run("reload").returncode == 0
            assert metric(fleet, "a", 'concern{cause="certificate"}') == 0
            etcd.kill(0)
            for name in "abc":
                told(fleet, name, "records", "no failover is possible, as the record store fails")
            assert fleet.http("a", "/health")[0] == 200
            etcd.start(0)
            until(lambda: not any(metric(fleet, name, 'concern{cause="records"}') for name in "abc"))


def test_an_intermediate_authority_that_ends_first_sets_the_end(tmp_path):
    root = trustme.CA()
    middle, soon = root.create_child_ca(), datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=4)
    old = middle._certificate
    dates = old.not_valid_before_utc, soon
    short = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), 7, *dates, list(old.extensions))
    middle._certificate = short.sign(root._private_key, old.signature_hash_algorithm)
    tls = issue(middle, tmp_path, 300)
    root.cert_pem.write_to_path(tls.ca)
    ends_at = verified_chain_ends(server_context(tls), client_context(tls), "127.0.0.1")
    assert ends_at == shown_chain_ends(tls) == int(soon.timestamp())


def test_a_flipped_bit_in_the_log_reaches_status_and_a_metric(tmp_path):
    with real_fleet(tmp_path) as fleet:
        with riders(fleet, ["ada"]) as times:
            until(lambda: len(times) > 30)
            fleet.kill("c")
        flip(min(tmp_path.glob("c/cell-0/log-*")), 100)
        fleet.start("c")
        fleet.settled("a")
        told(fleet, "c", "damage", "is damaged or missing")


def test_a_jump_of_the_system_clock_exports_no_wait(tmp_path):
    with real_fleet(tmp_path) as fleet:
        fleet.kill("a")
        options = "--fleet", fleet.file, "--name", "a", "--data", tmp_path / "a"
        rigged = fleet.children.start("rigged", sys.executable, "-m", "draftcell.lab.cluster.rigged", "serve", *options)
        fleet.settled("a")
        with riders(fleet, ["ada"]) as times:
            rigged.process.stdin.write(b'["clock_jump"]\n')
            before = len(times)
            until(lambda: len(times) > before + 100)
            assert 0 < metric(fleet, "a", 'longest_wait_seconds{cell="0"}') < 60
            assert 0 < metric(fleet, "a", 'inter_token_latency_seconds_sum{cell="0"}') < 600


def test_the_badge_shows_a_missing_standby_and_a_woken_primary_shows_no_outage(tmp_path):
    chromium = need("chromium")
    with real_fleet(tmp_path) as fleet, riders(fleet, ["ada", "bo"]), sync_playwright() as driver:
        page = driver.chromium.launch(executable_path=chromium).new_page()
        page.goto(fleet.settings.admin_url(fleet.settings.server("b")))
        badge = page.locator("#health")
        expect(badge).to_have_class("good", timeout=30_000)

        paused_at = json.loads(fleet.http("a", "/live")[1])["now"]
        fleet.servers["a"].process.send_signal(signal.SIGSTOP)
        expect(badge).to_contain_text("a cannot be reached", timeout=30_000)
        expect(badge).to_have_class("risk")
        time.sleep(3)
        fleet.servers["a"].process.send_signal(signal.SIGCONT)
        woken = json.loads(fleet.http("a", "/live")[1])
        until(lambda: fleet.cell("a")["role"] == "standby")
        assert metric(fleet, "a", 'longest_wait_seconds{cell="0"}') < 3
        samples = json.loads(fleet.http("a", "/live")[1])["samples"]
        assert not [sample for sample in samples if sample["epoch"] == 1 and sample["at"] > paused_at + 3]
        # It lists the waits from before its pause, and none that was seen after it or that spans it.
        assert not [name for name, *_, wait_s, _, at in woken["phones"] if wait_s >= 3 or at > paused_at + 3]
        expect(badge).to_have_class("good", timeout=60_000)
