"""The address on which the unit and the container listen."""

import re
import socket

import pytest
from client.test_one_url import has_ipv6
from ops.test_deploy import DEPLOY

from draftcell.net.gate import listening_socket


@pytest.fixture(params=["draftcell@.service", "Containerfile"])
def host(request):
    return re.search(r'--listen[", ]+([0-9.:]+)', (DEPLOY / request.param).read_text())[1]


@pytest.mark.skipif(not has_ipv6(), reason="this machine has no IPv6")
@pytest.mark.parametrize("caller", ["127.0.0.1", "::1"])
def test_it_takes_both_kinds_of_caller(host, caller):
    with listening_socket(host, 0) as listener, socket.create_connection((caller, listener.getsockname()[1])) as link:
        assert link.getpeername()[0] == caller


def test_it_stands_for_ipv4_on_a_machine_with_no_ipv6(host, monkeypatch):
    monkeypatch.setattr(socket, "has_ipv6", False)
    with listening_socket(host, 0) as listener:
        assert listener.getsockname()[0] == "0.0.0.0"
