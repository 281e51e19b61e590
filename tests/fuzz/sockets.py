"""A WebSocket client that does only what it is told, so that it can break any rule."""

import socket
import time
from contextlib import suppress

from draftcell.protocol.phone import VERSION, Hello, Status, encode, to_phone

CONTINUATION, TEXT, BINARY, CLOSE, PING = 0, 1, 2, 8, 9
WITHIN_S = 5  # well short of every timeout in the server, so a refusal that is only a timeout fails
UPGRADE = (
    "GET / HTTP/1.1\r\nHost: 127.0.0.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n"
)


def connect(port, tls=None, cramped=False):
    link = socket.socket()
    link.settimeout(WITHIN_S)
    if cramped:  # or the kernel would hold megabytes that the phone has not read
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 536)
    link.connect(("127.0.0.1", port))
    return tls.wrap_socket(link, server_hostname="127.0.0.1") if tls else link


def stranger(port, tls):
    """A connection that starts a handshake, of TLS or of HTTP, and goes no further."""
    link = connect(port)
    link.sendall(b"\x16" if tls else b"G")
    return link


def hung_up(link, within_s):
    """Whether the other end closes the connection in that time."""
    link.settimeout(max(within_s, 0.01))
    try:
        while link.recv(1 << 16):
            pass
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


def frame(payload, opcode=BINARY, final=True):
    size = len(payload)
    length = (
        bytes([0x80 | size])
        if size < 126
        else b"\xfe" + size.to_bytes(2)
        if size < 2**16
        else b"\xff" + size.to_bytes(8)
    )
    return bytes([final << 7 | opcode]) + length + bytes(4) + payload  # a mask of zeroes changes nothing


class RawLink:
    def __init__(self, port, tls=None, headers=None, **options):
        self.socket = connect(port, tls, **options)
        self._file = self.socket.makefile("rb")
        extra = "".join(f"{key}: {value}\r\n" for key, value in (headers or {}).items())
        self.socket.sendall(f"{UPGRADE}{extra}\r\n".encode("latin-1"))
        self.status = int(self._file.readline().split()[1])
        while self._file.readline().strip():
            pass

    def __enter__(self):
        return self

    def __exit__(self, *error):
        self._file.close()
        self.socket.close()

    def write(self, data):
        with suppress(OSError):  # the server may hang up before the end
            self.socket.sendall(data)

    def say(self, message):
        self.write(frame(encode(message)))

    def hello(self, credential):
        self.say(Hello(VERSION, 0, credential))
        return self.read()

    def read(self):
        """The next message, or as a string the reason for which the server closed the link."""
        while len(head := self._file.read(2)) == 2:
            size = head[1] if head[1] < 126 else int.from_bytes(self._file.read(2))
            payload = self._file.read(size)
            if head[0] & 15 == CLOSE:
                return payload[2:].decode()
            if head[0] & 15 == BINARY:
                return to_phone.decode(payload)
        return ""

    def answer(self):
        """The next thing that is not a heartbeat."""
        deadline = time.monotonic() + WITHIN_S  # some may have been waiting since before the question
        while time.monotonic() < deadline:
            if not isinstance(message := self.read(), Status):
                return message
        raise TimeoutError("the server sent only heartbeats")


def phone_link(fleet, name, **options):
    link = RawLink(fleet.settings.servers[0].port, fleet.tls, **options)
    assert link.hello(fleet.credentials.issue("phone", name)).serving
    return link
