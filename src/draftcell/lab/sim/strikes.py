"""Faults at random moments: a storm of them, or one at a time."""

import random
from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import pairwise

from draftcell.lab.check.waits import LONGEST_WAIT_S, RESUME_WITHIN_S
from draftcell.lab.scenario.spec import draw_phones
from draftcell.lab.sim import operations, switching
from draftcell.lab.sim.custody import Custody
from draftcell.lab.sim.disk import CANDIDATES
from draftcell.lab.sim.erasing import EraseCommand
from draftcell.lab.sim.faults import OF_A_WORKER, Repair
from draftcell.lab.sim.lasting import Lasting, draw_lasting
from draftcell.lab.sim.machine import Machine
from draftcell.lab.sim.trial import CALM_S, Trial

# These lose state, at any moment. Only the last copy of an acknowledged token is spared.
OF_A_DISK = ("wipe", "corrupt", "rollback")
FORGETFUL = (*OF_A_DISK, "one_good_disk", "lose_record", "rollback_record", "restore_records")
CRASHES = ("kill", "power_loss", "power_cut", "blackout", "etcd_leader", "drain")
SILENCES = ("pause", "partition", "split", "mute", "deafen", "cut_one_way", "break_links")
# TCP backs off while these last, so some of their messages arrive long after the repair.
LATE = ("isolate", "cut_from_phones", "stall_links")
LONG_CUT_S = 16.0
AILMENTS = ("full_disk", "slow_disk", "hang_verifier", "clock_jump", "drop_phones", "restart_shaper", "lose_guests")
SLOWNESS = ("stutter", "pause_shaper", "slow_verifier")
OF_RECORDS = ("etcd_down", "cut_from_records", "vague_records", "late_and_listed", "late_and_listed")
OF_THE_RADIO = ("dead_air", "new_address")
BY_HAND = ("move", "edit_fleet", "remove_cell", "retire", "erase")
KINDS = (*FORGETFUL, *CRASHES, *SILENCES, *LATE, *AILMENTS, *SLOWNESS, *OF_RECORDS, *OF_THE_RADIO, *BY_HAND)
OF_A_SITE = ("backhaul_cut", "site_outage")  # only for a fleet that has one
OF_A_ZONE = {"zone_outage": "power_loss", "zone_pause": "pause", "zone_cut": "isolate"}  # likewise, and what each does
ZONES_TO_LOSE_TWO = 4  # so that two servers of every cell are left
# A process stops following the store.
CAST_DOUBT = (*OF_RECORDS, "etcd_leader", "isolate", "backhaul_cut", "zone_cut")
HIDES = ("pause", "partition", "isolate", "kill")  # a good copy, while the bad ones come back
OUTLASTS_RETENTION = ("pause", "partition", "split", "kill", "etcd_down", "remove_cell", "retire")
LONGEST_FAULT_S = 25.0
ONE_AT_A_TIME = (
    *("wipe", "rollback", "kill", "power_loss", "power_cut", "blackout", "drain", "pause", "partition", "mute"),
    *("deafen", "full_disk", "slow_disk", "hang_verifier", "clock_jump", "drop_phones", "restart_shaper", "etcd_down"),
    *("isolate", "cut_from_phones", "stutter", "slow_verifier"),
)
EMPTY_EVERY_CACHE = ("power_cut", "blackout")  # after which the time to resume follows the live text


class Strikes:
    """Owns the faults of one fleet that are yet to be repaired."""

    def __init__(
        self, trial: Trial, custody: Custody, rng: random.Random, counts: Counter[str], say: Callable[[str], object]
    ) -> None:
        self._trial = trial
        self._custody = custody
        self._rng = rng
        self._counts = counts
        self._say = say
        self._repairs: dict[int, tuple[str, Repair]] = {}
        self._raging = False
        self._lasting: Lasting | None = None
        self._of_workers = OF_A_WORKER * bool(trial.hardware.workers)
        self._sites = [(cell.home, cell.site_disk) for cell in trial.fleet.cells if cell.site_disk]
        self._zones = sorted({server.zone for server in trial.fleet.servers if server.zone})
        # Each cell's first rider stays, since the checker wants to see every cell serve somebody.
        phones = pairwise(draw_phones(trial.scenario))
        self._movers = [spec.phone for before, spec in phones if before.cell == spec.cell]

    def one_at_a_time(self) -> None:
        """Faults that the promises of time cover in full. Some last so long that no repair can rescue a wait."""
        trial, rng = self._trial, self._rng
        cached = trial.scenario.verifier.prefill_token_ms > 0
        kinds = [kind for kind in ONE_AT_A_TIME if not (cached and kind in EMPTY_EVERY_CACHE)]
        kinds += self._of_workers * (len(kinds) // 2)
        kinds += ["backhaul_cut"] * len(kinds) * bool(self._sites)
        kinds += list(OF_A_ZONE) * (len(kinds) // 2) * bool(self._zones)
        for _ in range(2):
            kind, for_s = rng.choice(kinds), rng.uniform(0.1, 4) + RESUME_WITHIN_S * (rng.random() < 0.3)
            if kind in OF_A_ZONE and len(self._zones) >= ZONES_TO_LOSE_TWO and rng.random() < 0.4:
                self._lose_two_zones(kind, for_s)
            else:
                self._strike(kind, for_s)
            # A loss matters most when no running process can make up for it.
            if kind in FORGETFUL and not cached and rng.random() < 0.3:
                self._strike("power_cut", for_s)
            trial.run_for(for_s + 1)
            if trial.fleet.pilot is not None:  # the drain may be the last fault's, if its cell left only afterwards
                switching.run_out(trial)
            trial.settle()
            trial.run_for(rng.uniform(3, 5))  # for the phones to open their spare links again

    def _lose_two_zones(self, kind: str, for_s: float) -> None:
        """The second goes once the cells have got over the first, which is still away. Both return after `for_s`."""
        trial, rng = self._trial, self._rng
        first, second = (self._machines_in(zone)[0] for zone in rng.sample(self._zones, 2))
        apart_s = RESUME_WITHIN_S + rng.uniform(3, 5)
        self._strike(kind, apart_s + for_s, machine=first)
        trial.run_for(apart_s)
        self._strike(rng.choice(list(OF_A_ZONE)), for_s, machine=second)

    def _machines_in(self, zone: str) -> list[Machine]:
        return [each for name, each in self._trial.machines.items() if self._trial.fleet.zone_of(name) == zone]

    def all_at_once(self, prefill_s: float) -> float:
        """Returns the time from which waits count. The cells get as long as after a power cut, and then 2 s more.

        Each run favours a few kinds of fault, since a mix of everything rarely repeats any one race.
        """
        trial, rng = self._trial, self._rng
        kinds, struck = rng.sample(KINDS, rng.randint(2, 9)), self._counts.copy()
        kinds += rng.sample((*FORGETFUL, "late_and_listed"), rng.choice((0, 0, 1, 3)))
        kinds += self._of_workers * 2
        kinds += rng.choices(OF_A_SITE, (3, 1), k=rng.randint(1, 4)) if self._sites else ()
        kinds += rng.choices(list(OF_A_ZONE), k=rng.randint(1, 4)) if self._zones else ()
        gap_s, for_s = rng.choice((0.2, 0.6, 1.5)), rng.uniform(5, 20)
        lasting, self._raging = draw_lasting(trial, rng, for_s, self._say), True
        self._lasting, end_s = lasting, trial.now_s + for_s
        while trial.now_s < end_s:
            kind = rng.choice(kinds)
            self._strike(kind, rng.choice((0.3, 1.5, 5, *[LONG_CUT_S] * (kind in (*LATE, *OF_A_SITE)))) * rng.random())
            self._pause(gap_s)
        if trial.fleet.retention_s < LONGEST_FAULT_S and rng.random() < 0.3:
            for_s = rng.uniform(trial.fleet.retention_s, LONGEST_FAULT_S)
            for kind in rng.choices(OUTLASTS_RETENTION, k=rng.randint(1, 3)):
                self._strike(kind, for_s)
            trial.run_for(for_s - 1)
            for kind in rng.choices(kinds, k=rng.randint(0, 3)):
                self._strike(kind, 1)
            trial.run_for(1)
        self._calm()
        if lasting is not None:
            return self._outlast(lasting, any(kind in CAST_DOUBT for kind in self._counts - struck), prefill_s)
        return trial.now_s + RESUME_WITHIN_S + prefill_s

    def call_off(self) -> None:
        self._calm()
        if self._lasting is not None:
            self._lasting.end()

    def _calm(self) -> None:
        self._raging = False
        for number in list(self._repairs):
            self._repair(number)

    def _outlast(self, lasting: Lasting, store_troubled: bool, prefill_s: float) -> float:
        """The cells serve while it lasts. Riders who must wait for that server are served within 5 s of its repair."""
        trial, cells = self._trial, self._trial.scenario.cells
        must_serve = [cell for cell in cells if lasting.leaves_a_way(store_troubled, cell)]
        self._counts[f"lasting {lasting.kind}"] += 1
        # A cell may first go to the ailing server, and so needs the time of one more failover.
        waits_from_s = trial.now_s + 2 * RESUME_WITHIN_S + prefill_s
        trial.run_to(waits_from_s + LONGEST_WAIT_S + CALM_S / 2 if must_serve else waits_from_s - prefill_s)
        if must_serve == cells:
            lasting.end()
            return waits_from_s
        trial.waits_sooner_s = dict.fromkeys(must_serve, waits_from_s)
        lasting.judge_waiting()
        doubting = any(record.unmerged for cell in trial.scenario.cells if (record := trial.record(cell)))
        if doubting and trial.fleet.retention_s < LONGEST_FAULT_S:
            self._counts["doubt past the retention"] += 1
            trial.run_for(LONGEST_FAULT_S)
        lasting.end()
        waits_from_s = trial.now_s + RESUME_WITHIN_S + prefill_s
        trial.run_until(lambda: all(map(trial.serving, trial.scenario.cells)), RESUME_WITHIN_S, "the cells that waited")
        return waits_from_s

    def _pause(self, gap_s: float) -> None:
        trial, rng = self._trial, self._rng
        epochs = len(trial.store.versions[cell := rng.choice(trial.scenario.cells)])
        if rng.random() < 0.4:  # strike again just as a record changes, when a catch-up is likely to be under way
            for _ in range(150):
                if len(trial.store.versions[cell]) == epochs:
                    trial.run_for(0.01)
            trial.run_for(rng.random() ** 3 * 0.1)
        else:
            trial.run_for(rng.expovariate(1 / gap_s))

    def _strike(self, kind: str, for_s: float, cell: int | None = None, machine: Machine | None = None) -> None:
        trial, rng = self._trial, self._rng
        cell = rng.choice(trial.scenario.cells) if cell is None else cell
        members, machines = trial.members(cell), list(trial.machines.values())
        machine = machine or rng.choice((members[0], rng.choice(members), rng.choice(machines)))
        if kind in OF_A_SITE:
            machine = trial.machines[rng.choice(self._sites)[0]]
        self._counts[kind] += 1
        if kind == "move":
            self._move(cell)
            return
        if kind == "erase":
            self._erase()
            return
        what, number = f"{kind} of {machine} or cell {cell}", self._counts.total()
        self._say(f"* {what}")
        self._repairs[number] = what, self._inject(kind, machine, cell)
        trial.world.after(for_s, partial(self._repair, number))
        if self._raging:
            self._follow_up(kind, for_s, cell)

    def _inject(self, kind: str, machine: Machine, cell: int) -> Repair:
        trial, rng, faults = self._trial, self._rng, self._trial.faults
        if kind in OF_A_DISK:
            repair = faults.inject("kill", machine, cell)
            self._spoil(machine, kind)
            return repair
        if kind == "one_good_disk":
            repair = faults.inject("power_cut", machine, cell)
            for each in rng.sample(list(trial.machines.values()), len(trial.machines)):
                self._spoil(each, rng.choice(OF_A_DISK))
            return repair
        if kind in OF_A_SITE:
            site = [machine, trial.machines[dict(self._sites)[machine.name]]]
            return faults.inject_into(*(("power_loss", site) if kind == "site_outage" else (kind, [machine])))
        if kind in OF_A_ZONE:
            return faults.inject_into(OF_A_ZONE[kind], self._machines_in(trial.fleet.zone_of(machine.name)))
        if kind == "remove_cell":
            return operations.remove_cell(trial, cell)
        if kind == "retire":
            return operations.retire(trial, machine, self._custody)
        return faults.inject(kind, machine, cell)

    def _spoil(self, machine: Machine, kind: str) -> None:
        """A corrupt folder loses the cells whose files fail their checksums, and an old disk is of any age."""
        rng, held = self._rng, machine.folder.contents
        if kind == "rollback":
            backups = self._custody.backups[machine.name] or [{}]
            contents = backups[-1 - int(rng.random() ** 2 * len(backups))]
        else:
            cells = (cell for cell in held if kind == "corrupt" and cell != CANDIDATES)
            contents = {cell: held[cell] for cell in cells if rng.random() < 0.3}
        self._custody.spoil(machine, contents)

    def _follow_up(self, kind: str, for_s: float, cell: int) -> None:
        """What makes this fault worst, and chance alone would seldom bring."""
        trial, rng = self._trial, self._rng
        if kind == "split" and rng.random() < 0.7:  # a deposed primary is then asked for riders' sessions
            for _ in range(rng.randint(1, 8)):
                trial.world.after(rng.uniform(0, for_s), partial(self._move, rng.choice(trial.scenario.cells)))
        if kind in ("split", "isolate", "partition") and rng.random() < 0.15:  # the store forgets who went on
            self._later(for_s * rng.random(), "restore_records", 0.1, cell)
        if kind == "backhaul_cut":  # the two must then begin a term by themselves, perhaps on old disks
            for _ in range(rng.choice((0, 1, 1, 2))):
                then = rng.choice(("site_outage", "restore_records", "kill", *OF_A_DISK))
                machine = trial.machines[rng.choice(rng.choice(self._sites))]
                self._later(for_s * rng.random(), then, rng.random(), cell, machine)
        if kind == "late_and_listed" and rng.random() < 0.5:  # some tokens are then on two disks only
            self._later(for_s * rng.random(), rng.choice(OF_A_DISK), rng.random(), cell)
        if kind in FORGETFUL and rng.random() < 0.3:  # no running process can make up for the loss
            self._strike("power_cut", for_s * rng.uniform(0.5, 1.5), cell)
        if kind in (*OF_A_DISK, "one_good_disk") and rng.random() < 0.5:
            self._later(for_s + trial.hardware.launch_s * rng.choice((0, 1.1)), "hide", rng.uniform(1, 5), cell)

    def _later(self, after_s: float, kind: str, for_s: float, cell: int, machine: Machine | None = None) -> None:
        def strike() -> None:
            if not self._raging:
                return
            if kind != "hide":
                self._strike(kind, for_s, cell, machine)
                return
            machines = list(self._trial.machines.values())
            last = [each for each in machines if cell in self._custody.needed(each, {})]
            self._strike(self._rng.choice(HIDES), for_s, cell, self._rng.choice(last or machines))

        self._trial.world.after(after_s, strike)

    def _move(self, cell: int) -> None:
        trial = self._trial
        if self._raging and any(each.id == cell for each in trial.fleet.cells):
            trial.move(phone := self._rng.choice(self._movers), cell)
            self._say(f"* phone {phone} moves to cell {cell}")

    def _erase(self) -> None:
        """Always the same rider, since none of its sessions need be kept afterwards."""
        self._say(f"* erase phone {self._movers[0]}")
        EraseCommand(self._trial, self._custody, self._movers[0], self._say)

    def _repair(self, number: int) -> None:
        if number in self._repairs:
            what, repair = self._repairs.pop(number)
            self._say(f"* repair: {what}")
            repair()
