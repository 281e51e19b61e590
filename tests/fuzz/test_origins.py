"""Which web pages can reach each port of a real server."""

import pytest
from fuzz.sockets import RawLink
from msgspec.structs import replace
from real_fleet import real_fleet

pytestmark = pytest.mark.cluster
HERE, APP = "http://127.0.0.1:8000", "https://app.example"
PAGES = [HERE, APP, "null", "http://localhost.pages.example", "http://127.0.0.1.pages.example:8000"]


def admitted(fleet, port, headers=None):
    def status(page):
        with RawLink(port, fleet.tls, {"Origin": page} | (headers or {})) as link:
            return link.status

    statuses = {page: status(page) for page in PAGES}
    assert set(statuses.values()) <= {101, 403}
    return [page for page in PAGES if statuses[page] == 101]


@pytest.mark.parametrize(("secure", "by_default"), [(False, [HERE]), (True, PAGES)])
def test_pages_reach_only_what_the_operator_allows(tmp_path, secure, by_default):
    with real_fleet(tmp_path, "ab", secure) as fleet:
        server = fleet.settings.servers[0]
        assert admitted(fleet, server.peer_port, fleet.credentials.headers("peer", "b")) == []
        assert admitted(fleet, server.port) == by_default

        fleet.write(replace(fleet.settings, origins=(APP,)))
        assert fleet.run("reload").returncode == 0
        assert admitted(fleet, server.port) == [APP]
        assert admitted(fleet, server.peer_port, fleet.credentials.headers("peer", "b")) == []
        for path, method in [("/status", "GET"), ("/cells/0/sessions", "GET"), ("/drain", "POST")]:
            assert {fleet.http("a", path, method, headers={"Origin": page})[0] for page in PAGES} == {403}
        assert fleet.http("a", "/live", headers={"Origin": fleet.settings.admin_url(server)})[0] == 200
