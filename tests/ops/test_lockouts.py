"""Changes and lapses that could shut servers out of the fleet, or the operator out of the servers."""

import asyncio
import signal
from base64 import b64encode
from datetime import UTC, datetime, timedelta

import pytest
import trustme
from client.stub_cell import in_loop
from msgspec.structs import replace
from ops.test_rotation import load, reload
from real_fleet import real_fleet, refusal, until
from tools import need

from draftcell.admin.client import AdminClient, AdminError
from draftcell.errors import UserError
from draftcell.lab.cluster.etcd import LocalEtcd
from draftcell.net.security import Security
from draftcell.settings import Fleet, ServerSettings, TlsSettings, check_addresses

HOST = "127.0.0.1"
OLD, NEW = trustme.CA(), trustme.CA()


def install(folder, issuer, trusted, days=30):
    ends = datetime.now(UTC) + timedelta(days=days)
    folder.mkdir(exist_ok=True)
    issuer.issue_cert(HOST, not_after=ends).private_key_and_cert_chain_pem.write_to_path(folder / "cert.pem")
    (folder / "ca.pem").write_bytes(b"".join(authority.cert_pem.bytes() for authority in trusted))
    return TlsSettings(ca=str(folder / "ca.pem"), cert=str(folder / "cert.pem"))


def servers(*entries):
    return tuple(ServerSettings(name=name, **entry) for name, entry in zip("ab", entries, strict=True))


@pytest.mark.parametrize(
    ("before", "after", "reason"),
    [
        ((OLD, [OLD]), (NEW, [NEW]), "Add its authority to tls.ca first"),
        ((OLD, [OLD]), (NEW, [OLD, NEW]), "Add its authority to tls.ca first"),
        ((OLD, [OLD, NEW]), (NEW, [NEW]), "keep the old authority"),
        ((OLD, [OLD]), (OLD, [OLD], -1), "certificate has expired"),
        ((OLD, [OLD]), (OLD, [OLD, NEW]), None),
        ((OLD, [OLD, NEW]), (NEW, [OLD, NEW]), None),
        ((NEW, [OLD, NEW]), (NEW, [NEW]), None),
        ((OLD, [OLD], -1), (NEW, [NEW]), None),
    ],
)
def test_a_change_of_authority_cannot_skip_a_step(tmp_path, before, after, reason):
    fleet = Fleet(servers=servers({}, {"host": "b"}), cells=(), tls=install(tmp_path, *before))
    security = Security(fleet)
    install(tmp_path, *after)
    if reason is None:
        security.read_again(fleet, HOST)
    else:
        with pytest.raises(UserError, match=reason):
            security.read_again(fleet, HOST)


@pytest.mark.parametrize(
    ("first", "second", "shared"),
    [
        ({"host": "north"}, {"host": "North."}, "the port of a and the port of b"),
        ({}, {"host": "localhost", "port": 1, "peer_port": 7402, "admin_port": 3}, "admin_port of a and the peer_port"),
        ({"peer_port": 7400}, {"host": "south"}, "the port of a and the peer_port of a"),
    ],
)
def test_no_address_may_have_two_uses(first, second, shared):
    with pytest.raises(UserError, match=shared):
        check_addresses(Fleet(servers=servers(first, second), cells=()))


@pytest.mark.cluster
def test_two_servers_at_one_address_are_refused_at_a_reload_and_at_a_start(tmp_path):
    with real_fleet(tmp_path, "ab") as fleet:
        a, b = fleet.settings.servers
        fleet.write(replace(fleet.settings, servers=(a, b, replace(b, name="c"))))
        assert fleet.run("reload", "a").stderr.endswith("the port of b and the port of c; nothing was reloaded\n")
        assert refusal(fleet, "c").endswith("is both the port of b and the port of c")


@pytest.mark.cluster
def test_reload_renews_an_expired_certificate_and_trusts_it_with_nothing_else(tmp_path):
    async def status_with_the_token_that_it_is_shown():
        async with AdminClient(fleet.settings, expired=True) as admin:
            await admin.status(fleet.settings.server("b"))

    with real_fleet(tmp_path, "ab", secure=True, tls=install(tmp_path / "etc", OLD, [OLD])) as fleet:
        install(tmp_path / "etc", OLD, [OLD], days=-1)
        fleet.kill("b")
        fleet.start("b")
        until(lambda: "certificate has expired" in fleet.run("reload", "b").stderr)
        install(tmp_path / "etc", NEW, [NEW])
        assert "CERTIFICATE_VERIFY_FAILED" in fleet.run("reload", "b").stderr
        install(tmp_path / "etc", OLD, [OLD])
        reload(fleet)
        fleet.settled("a")
        with pytest.raises(AdminError, match="another purpose"):
            asyncio.run(status_with_the_token_that_it_is_shown())


@pytest.mark.cluster
def test_revoking_a_name_cannot_shut_out_the_commands(tmp_path):
    with real_fleet(tmp_path, "ab", secure=True) as fleet:
        reload(fleet, revoked=("operator",))
        reload(fleet, revoked=())


@pytest.mark.cluster
def test_a_servers_ports_are_changed_as_the_manual_says(tmp_path):
    with real_fleet(tmp_path, secure=True) as fleet, load(fleet) as all_served:
        _, *others = fleet.settings.servers
        fleet.write(replace(fleet.settings, servers=(fleet.new_server("a"), *others)))
        fleet.servers["a"].process.send_signal(signal.SIGTERM)
        assert fleet.servers["a"].process.wait(60) == 0
        fleet.start("a")
        until(lambda: fleet.run("reload").returncode == 0)
        fleet.settled("a")
        all_served()


@pytest.mark.cluster
@in_loop
async def test_a_lost_etcd_is_replaced_at_other_urls_and_no_cell_goes_dark(tmp_path):
    def operate():
        with real_fleet(tmp_path, records=old.settings) as fleet, load(fleet) as all_served:
            old.kill(0)
            fleet.write(replace(fleet.settings, records=new.settings))
            assert fleet.run("adopt-store", "--data", tmp_path / "a").returncode == 0
            reload(fleet)
            record = {"key": b64encode(b"draftcell/cells/0").decode()}
            until(lambda: asyncio.run(new.call("kv/range", record)).get("kvs"))
            for name in "abc":  # which needs handovers, and so the store
                fleet.servers[name].process.send_signal(signal.SIGTERM)
                assert fleet.servers[name].process.wait(60) == 0
                all_served()
                fleet.start(name)
                fleet.settled("a")

    need("etcd")
    async with LocalEtcd(tmp_path / "old") as old, LocalEtcd(tmp_path / "new") as new:
        await asyncio.to_thread(operate)
