"""The network between stations."""

from collections import Counter, deque
from functools import partial

from draftcell.lab.sim.links import RETRANSMIT_S, End, NetworkStack, Port
from draftcell.lab.sim.world import Callback, World
from draftcell.ports import Receiver
from draftcell.server.process import DIAL_WITHIN_S

BYTES_PER_S = 125e6


class Backhaul:
    """A cut path holds what is sent on it, as TCP's retransmissions do, until a retry finds the cut healed."""

    def __init__(self, world: World, delay_s: float, jitter_s: float) -> None:
        self.world = world
        self.delay_s = delay_s
        self.jitter_s = jitter_s
        self.ports: dict[str, Port] = {}  # by URL; one whose process has died refuses
        self.messages: Counter[str] = Counter()  # by sender
        self.bytes: Counter[str] = Counter()
        self.cuts: Counter[tuple[str, str]] = Counter()  # from and to; faults may overlap
        self.losses: dict[str, float] = {}  # the part of its packets that a host loses, both ways
        self.stalls: list[tuple[str, float]] = []  # a host, and the time before which its stalled links were opened

    def listen(self, url: str, port: Port) -> None:
        self.ports[url] = port

    def dial(self, host: NetworkStack, url: str, receiver: Receiver) -> End:
        port = self.ports.get(url)
        far_host = port.host if port else NetworkStack(self.world, url)
        end = End(host, Wire(self, host.name, far_host.name).carry)
        far = End(far_host, Wire(self, far_host.name, host.name).carry)
        end.connect(receiver, partial(self.ports.get, url), far, DIAL_WITHIN_S)
        return end

    def loses(self, path: tuple[str, str], opened_at: float) -> bool:
        return path in self.cuts or any(host in path and opened_at <= before for host, before in self.stalls)

    def cut(self, paths: list[tuple[str, str]]) -> None:
        self.cuts.update(paths)

    def heal(self, paths: list[tuple[str, str]]) -> None:
        self.cuts -= Counter(paths)


class Retransmitter:
    """One direction of one link. It holds what a cut has lost, and tries again after twice as long each time."""

    __slots__ = ("_backhaul", "_held", "_opened_at", "_path")

    def __init__(self, backhaul: Backhaul, source: str, target: str) -> None:
        self._backhaul = backhaul
        self._path = source, target
        self._opened_at = backhaul.world.now
        self._held: deque[Callback] = deque()

    def reach(self, arrive: Callback) -> None:
        backhaul = self._backhaul
        if self._held or ((backhaul.cuts or backhaul.stalls) and backhaul.loses(self._path, self._opened_at)):
            if not self._held:
                backhaul.world.after(RETRANSMIT_S, partial(self._retry, RETRANSMIT_S))
            self._held.append(arrive)
        else:
            arrive()

    def _retry(self, waited_s: float) -> None:
        while self._held:
            if self._backhaul.loses(self._path, self._opened_at):
                self._backhaul.world.after(2 * waited_s, partial(self._retry, 2 * waited_s))
                return
            self._held.popleft()()


class Wire(Retransmitter):
    """One direction of a link between stations, with its delay."""

    __slots__ = ("_free_at",)

    def __init__(self, backhaul: Backhaul, source: str, target: str) -> None:
        super().__init__(backhaul, source, target)
        self._free_at = 0.0

    def carry(self, size_bytes: int, arrive: Callback) -> None:
        backhaul, world = self._backhaul, self._backhaul.world
        backhaul.messages[self._path[0]] += 1
        backhaul.bytes[self._path[0]] += size_bytes
        when = world.now + backhaul.delay_s + backhaul.jitter_s * world.rng.random() ** 3
        if backhaul.losses:
            when += self._resending_s(max(backhaul.losses.get(host, 0.0) for host in self._path))
        self._free_at = max(when, self._free_at) + size_bytes / BYTES_PER_S
        world.call_at(self._free_at, partial(self.reach, arrive))

    def _resending_s(self, loss: float) -> float:
        """Each loss of a message waits out a timeout, twice as long as the last, and holds up those behind it."""
        waited_s = 0.0
        while loss and self._backhaul.world.rng.random() < loss:
            waited_s = 2 * waited_s + RETRANSMIT_S
        return waited_s


class Dialler:
    """Fills a server's `Network`."""

    def __init__(self, backhaul: Backhaul, host: NetworkStack) -> None:
        self._backhaul = backhaul
        self._host = host

    def dial(self, url: str, receiver: Receiver) -> End:
        return self._backhaul.dial(self._host, url, receiver)
