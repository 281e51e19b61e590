"""A station and its phones as network namespaces, joined by a bridge that reaches nothing else."""

import asyncio
import ctypes
import re
import secrets
import socket
import struct
import subprocess
from contextlib import ExitStack, contextmanager, nullcontext
from pathlib import Path

import pytest

STATION, BRIDGE = "198.18.0.1", "radio"
BYTES_ACKED_AT = 120  # in Linux's tcp_info
UNITS = {"": 1, "K": 10**3, "M": 10**6}


def run(command):
    return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout


def setns(file):
    if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0):
        raise OSError(ctypes.get_errno(), "setns")


@contextmanager
def inside(namespace):
    """This thread's new sockets and child processes are in the namespace."""
    with Path("/proc/thread-self/ns/net").open() as before, Path("/run/netns", namespace).open() as there:
        setns(there)
        try:
            yield
        finally:
            setns(before)


class Handset:
    def __init__(self, namespace=None, address="127.0.0.1"):
        self.namespace, self.address, self.sockets = namespace, address, []

    async def open(self, host, port):
        with inside(self.namespace) if self.namespace else nullcontext():
            made = socket.socket()
        made.setblocking(False)
        await asyncio.get_running_loop().sock_connect(made, (host, port))
        self.sockets.append(made.dup())
        return made

    def sent_bytes(self):
        infos = [each.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256) for each in self.sockets]
        return sum(struct.unpack_from("Q", info, BYTES_ACKED_AT)[0] for info in infos)


@contextmanager
def station(phones):
    """Yields the handsets, from inside the station's namespace."""
    with ExitStack() as stack:

        def add():
            run(f"ip netns add {(name := f'draftcell-{secrets.token_hex(4)}')}")
            stack.callback(run, f"ip netns del {name}")
            return name

        try:
            stack.enter_context(inside(add()))
            run("ip link add name trial type ifb")
            run("tc qdisc add dev trial root htb")
        except (OSError, subprocess.CalledProcessError) as error:
            pytest.skip(f"needs root, iproute2, HTB and IFB: {getattr(error, 'stderr', error)}")
        run("ip link set lo up")
        run(f"ip link add name {BRIDGE} up type bridge")
        run(f"ip address add {STATION}/16 dev {BRIDGE}")
        # Their last bytes are alike, so that they meet in one bucket of the filters.
        handsets = [Handset(add(), f"198.18.{number + 1}.9") for number in range(phones)]
        for number, handset in enumerate(handsets):
            run(f"ip link add name phone{number} up master {BRIDGE} type veth peer name air netns {handset.namespace}")
            run(f"ip -n {handset.namespace} address add {handset.address}/16 dev air")
            run(f"ip -n {handset.namespace} link set air up")
            stack.callback(lambda handset=handset: [each.close() for each in handset.sockets])
        yield handsets


def rates_bit_s():
    """What the kernel holds for each address of cell 0."""
    shown = run("tc filter show dev dcell0")
    classes = re.findall(r"class htb (\S+) parent (\S+) .*?rate (\d+)([KM]?)bit", run("tc class show dev dcell0"))
    if run("tc filter show dev dcell0") != shown:  # the enforcer made a change between the two listings
        return rates_bit_s()
    rates = {name: int(rate) * UNITS[unit] for name, _, rate, unit in classes}
    parents = {name: parent for name, parent, *_ in classes}
    filters = re.findall(r"flowid (\S+).*\n\s+match (\w{8})/ffffffff", shown)
    return {socket.inet_ntoa(bytes.fromhex(address)): rates[parents[name]] for name, address in filters}
