"""A cell's shaper, built from the real uplink model and share table, and its phones' way through it."""

from functools import partial

from draftcell.lab.phones.rider import Recorder
from draftcell.lab.scenario.spec import PhoneSpec
from draftcell.lab.shaper.uplink import Pipe, RadioUplink
from draftcell.lab.sim.links import End, NetworkStack, Port
from draftcell.lab.sim.network import Backhaul, Retransmitter
from draftcell.lab.sim.world import Callback, Process
from draftcell.ports import Receiver
from draftcell.protocol.limits import HELLO_WITHIN_S
from draftcell.settings import CellSettings
from draftcell.uplink.control_port import ControlPort

REFUSED_IN_S = 0.001


class SimShaper:
    def __init__(self, cell: CellSettings, url: str, backhaul: Backhaul, record: Recorder) -> None:
        self._cell = cell
        self._url = url
        self._backhaul = backhaul
        self._record = record
        self._host = NetworkStack(backhaul.world, f"shaper{cell.id}")
        self._air = NetworkStack(backhaul.world, f"phones{cell.id}")
        self.relay = Process(backhaul.world)  # while it is paused, the phones' links stay open and carry nothing
        self._dark = 0  # how many faults keep the phones off the air
        self._killed = 0  # how many of them keep the shaper down
        self._forgotten: dict[str, float] = {}
        self._start()

    def go_dark(self) -> None:
        self._dark += 1
        for end in list(self._air.ends):
            end.far.broken()
            end.broken()

    def restore(self) -> None:
        self._dark -= 1

    def pause(self) -> None:
        self.relay.pause()
        if self._host.process is not None:
            self._host.process.pause()

    def resume(self) -> None:
        self.relay.resume()
        if self._host.process is not None:
            self._host.process.resume()

    def kill(self) -> None:
        self.go_dark()
        self._killed += 1
        self._host.process = None
        self._host.break_links()

    def restart(self) -> None:
        self.restore()
        self._killed -= 1
        if self._killed:
            return  # an overlapping fault keeps it down
        self._host.break_links()
        self._forgotten |= dict.fromkeys(self.table.shares, 0.0)
        self._start()

    def dial(self, spec: PhoneSpec, url: str, receiver: Receiver) -> End:
        world, port = self._backhaul.world, self._backhaul.ports.get(url)
        pipe = self._uplink.open(str(spec.phone), spec.channel, spec.round_trip_ms, spec.fading, spec.seed)
        host, air = port.host if port else NetworkStack(world, url), self._air.name
        up, down = Retransmitter(self._backhaul, air, host.name), Retransmitter(self._backhaul, host.name, air)
        end = End(self._air, partial(self._up, pipe, up), pipe.close)
        if self._dark or port is None or (port.host.powered and not port.listening):
            pipe.close()  # the shaper finds that nobody listens before it charges for anything
            world.after(REFUSED_IN_S, end.broken)
        cut = (air, host.name) in self._backhaul.cuts or (host.name, air) in self._backhaul.cuts
        end.reached = host.powered and not (cut or self.relay.paused)
        far = End(host, lambda _, arrive: pipe.down(partial(self._pass, down, arrive)))
        end.connect(receiver, partial(self._backhaul.ports.get, url), far, HELLO_WITHIN_S)
        return end

    def _up(self, pipe: Pipe, onward: Retransmitter, size_bytes: int, arrive: Callback) -> None:
        """What the phone has sent goes on to the server, even after the phone has closed the link."""
        arrive = partial(self._pass, onward, arrive)
        if size_bytes:
            pipe.up(size_bytes, arrive)
        else:
            pipe.finish(arrive)  # the news of a close costs no airtime

    def _pass(self, onward: Retransmitter, arrive: Callback) -> None:
        if self.relay.paused:
            self.relay.run(onward, partial(onward.reach, arrive))
        else:
            onward.reach(arrive)

    def _start(self) -> None:
        self._uplink = RadioUplink(self._cell, self._backhaul.world)
        self.table = ControlPort(self._cell.id, self._uplink, self._applied)
        self._host.process = Process(self._backhaul.world)
        self._backhaul.listen(self._url, Port(self._host, self.table.accept))

    def _applied(self, epoch: int, shares: dict[str, float], whole: bool) -> None:
        shares, self._forgotten = self._forgotten | shares, {}
        self._record(self._backhaul.world.now, "shares", cell=self._cell.id, epoch=epoch, set=shares, whole=whole)


class Handset:
    """Fills one phone's `Network`."""

    def __init__(self, spec: PhoneSpec, station: SimShaper) -> None:
        self.spec = spec
        self.station = station

    def dial(self, url: str, receiver: Receiver) -> End:
        return self.station.dial(self.spec, url, receiver)
