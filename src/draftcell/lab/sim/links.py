"""Links as TCP gives them: ordered and whole, or else late, silent or broken."""

from collections.abc import Callable
from functools import partial

from draftcell.lab.sim.world import Callback, Process, World
from draftcell.ports import Acceptor, Receiver

HANDSHAKE_BYTES = 156  # the request that opens a WebSocket
RETRANSMIT_S = 0.2  # TCP's first retry; each later one waits twice as long
KNOCK_AGAIN_S = 1.0  # the same, while a link is opening
PING_BYTES = 10
LOST = "the connection was lost"

# Takes a message's size on the wire, and calls back when it has arrived.
Carrier = Callable[[int, Callback], object]
# Sees each message on the links that a host accepted: the first that it got there, this one, and whether it is sending.
Tap = Callable[[bytes, bytes, bool], object]


class NetworkStack:
    """A machine's network stack. It outlives the machine's processes."""

    def __init__(self, world: World, name: str) -> None:
        self.world = world
        self.name = name
        self.process: Process | None = None
        self.powered = True
        self.ends: dict[End, None] = {}

    def break_links(self, quietly: bool = False) -> None:
        """The process is gone. Its peers hear of it at once, or after a power loss only when they next get through."""
        for end in list(self.ends):
            end.abandon(quietly)


class Port:
    def __init__(self, host: NetworkStack, accept: Acceptor, tap: Tap | None = None) -> None:
        self.host = host
        self.process = host.process
        self.accept = accept
        self.tap = tap

    @property
    def listening(self) -> bool:
        return self.process is self.host.process


class End:
    """One end of a link."""

    __slots__ = (
        "_carry",
        "_early",
        "_greeting",
        "_on_break",
        "_process",
        "_reading",
        "_receiver",
        "_tap",
        "far",
        "host",
        "open",
        "reached",
    )
    far: "End"
    address = ""

    def __init__(self, host: NetworkStack, carry: Carrier, on_break: Callback | None = None) -> None:
        self.open = False
        self.reached = self._reading = True
        self.host = host
        self._process: Process | None = None
        self._carry = carry
        self._on_break = on_break
        self._receiver: Receiver | None = None
        self._early: list[bytes] | None = None  # set until the handshake is over
        self._tap: Tap | None = None
        self._greeting = b""

    def send(self, data: bytes) -> None:
        if not self.open:
            return
        if self._early is not None:
            self._early.append(data)
            return
        if self._tap is not None:
            self._tap(self._greeting, data, True)
        size = len(data)
        self._carry(size + (6 if size < 126 else 8 if size < 65_536 else 14), partial(self.far._arrive, data))

    def ping(self, answered: Callback) -> None:
        def answer() -> None:
            if self.far.open and self.far._reading:
                self.far._carry(PING_BYTES, partial(self._run, hear))

        def hear() -> None:
            if self.open:
                answered()

        if self.open:
            self._carry(PING_BYTES, partial(self.far._run, answer))

    def read(self, on: bool) -> None:
        """Its buffers have no limit, so the other end is never stopped. Only its pings go unanswered."""
        self._reading = on

    def close(self, reason: str = "") -> None:
        """What it has sent still arrives, unless the link had yet to open."""
        if self._early is not None:
            self._drop_unsent()
        if self.open:
            self._shut()
            self._carry(0, partial(self.far.broken, reason or "the other end closed the link"))
        self._receiver = None

    def abandon(self, quietly: bool) -> None:
        self._receiver = None
        if quietly:
            self._shut()
        else:
            self.close(LOST)

    def broken(self, reason: str = LOST) -> None:
        """Whatever it has yet to send is dropped, even if it had closed first."""
        self._drop_unsent()
        if self.open:
            self._shut()
            self._run(partial(self._tell_closed, reason))

    def connect(self, receiver: Receiver, find: Callable[[], Port | None], far: "End", within_s: float) -> None:
        self._receiver, self._early, self.far, far.far = receiver, [], far, self
        self._open()
        self._carry(HANDSHAKE_BYTES, partial(far._knock, find, KNOCK_AGAIN_S))
        self.host.world.after(within_s, self._give_up)

    def _knock(self, find: Callable[[], Port | None], again_s: float) -> None:
        if not self.far.open:
            return
        if not self.host.powered:
            self.host.world.after(again_s, partial(self._knock, find, 2 * again_s))
            return
        self._open()
        if (port := find()) is None or port.host is not self.host or not port.listening:
            self.close(LOST)
        else:
            self._run(partial(self._accept, port))

    def _accept(self, port: Port) -> None:
        if self.open:
            self._carry(0, partial(self.far._run, self.far._opened))
            self._tap = port.tap
            self._receiver = port.accept(self)

    def _opened(self) -> None:
        early, self._early, self.reached = self._early or [], None, True
        for data in early:
            self.send(data)

    def _give_up(self) -> None:
        if self._early is not None and self.open:
            self._carry(0, self.far.broken)
            self.broken("no answer in time")

    def _arrive(self, data: bytes) -> None:
        if not self.open:
            self._reset(RETRANSMIT_S)
        elif self._process is None or not (self._process.paused or self._process.busy_s):
            self._tell(data)
        else:
            self._process.run(self, partial(self._tell, data))

    def _reset(self, again_s: float) -> None:
        """Answer a message for a link that is gone. A host without power cannot, so the sender's TCP tries again."""
        if self.host.powered:
            self._carry(0, self.far.broken)
        elif self.far.open:
            self.host.world.after(again_s, partial(self._reset, 2 * again_s))

    def _tell(self, data: bytes) -> None:
        self._greeting = self._greeting or data
        if self._receiver is not None:
            if self._tap is not None:
                self._tap(self._greeting, data, False)
            self._receiver.received(data)

    def _tell_closed(self, reason: str) -> None:
        receiver, self._receiver = self._receiver, None
        if receiver is not None:
            receiver.closed(reason)

    def _run(self, callback: Callback) -> None:
        if self._process is None:
            callback()
        else:
            self._process.run(self, callback)

    def _drop_unsent(self) -> None:
        if self._on_break is not None:
            self._on_break()

    def _open(self) -> None:
        self.open, self._process, self.host.ends[self] = True, self.host.process, None

    def _shut(self) -> None:
        self.open = False
        self.host.ends.pop(self, None)
