"""The one test for admission: with this session added and a server lost, would every session keep its deadlines?

A verifier keeps them while one bare turn for everyone fits in the longest wait, with a part left for prefill. A batch
is timed from end to end, so this process's own delays count. With a server lost, the survivors carry its sessions, and
may spend half of the reserve, since that is the fault that it is kept for. The same count says how many sessions a
successor or a helper has room for. One that resumes may spend the rest, since a refusal is sure to break a promise.

The process must have the CPU for that round too. Its speed is far less steady than a verifier's, so new sessions get
only half of it. The rest is for a rush, a busy neighbour or an inherited cell.
"""

from collections.abc import Callable
from math import ceil

from draftcell.control.base import Controller
from draftcell.control.estimates.cost import LONGEST_WAIT_S, RESERVE_S, TURNS_PART, VerifierCost
from draftcell.control.estimates.cpu import HeirsCpu
from draftcell.engine.limits import Limit
from draftcell.engine.runner import BatchRunner
from draftcell.pool.forecast import STEPS
from draftcell.protocol.limits import MAX_ADMITTED, MAX_SEATS, PROMISED_WAIT_S
from draftcell.settings import Fleet

KEPT_BACK = 50  # one seat in this many, for riders who come from other cells
TRAIN = 150  # such riders, for whom shares are kept too. A neighbour can lend turns, but no uplink.
MARGIN_S = (1 - TURNS_PART) * RESERVE_S  # a batch this near its end is as good as over
FEW = 16  # sessions, which cost a process little more than its ticks do, and by whose turns it is measured


def sessions(cost: VerifierCost, after_loss: bool = False, resuming: bool = False) -> int:
    """How many sessions a server can give their turns in time."""
    by_cpu = max(cost.cpu.seats(_cpu_round_s(cost) * (1 + after_loss)), FEW)
    by_verifier = _by_verifier(cost, after_loss, resuming)
    return by_verifier if resuming else min(by_verifier, by_cpu)


def _cpu_round_s(cost: VerifierCost) -> float:
    """Half of what the process's own delays leave of a wait."""
    return max(TURNS_PART * LONGEST_WAIT_S - STEPS * cost.late_s, 0.0) / 2


def _by_verifier(cost: VerifierCost, after_loss: bool, resuming: bool) -> int:
    """No batch is assumed to hold more than the largest yet run, so a cold burst cannot outrun the measurement.
    Where one batch is all that fits, its sessions fall in a line to one as it eats through the reserve.
    """
    size = cost.largest or cost.max_batch
    # A newcomer waits for the running batch and then its own, so batches are kept small if that makes them quicker.
    while size > 1 and cost.batch_s(sequences=size) > max(LONGEST_WAIT_S / 2, cost.batch_s(sequences=1) / TURNS_PART):
        size -= 1
    batch_s = cost.batch_s(sequences=size)
    round_s = TURNS_PART * (LONGEST_WAIT_S + (after_loss + resuming) * RESERVE_S / 2)
    reserve_left = (PROMISED_WAIT_S - MARGIN_S - batch_s) / (RESERVE_S - 2 * MARGIN_S)
    batches = max(int(round_s / batch_s), 1)
    prefills = cost.prefill_s > 0 and batches > 1  # in a slot of each batch, or in a batch of each round
    return max(int((size - prefills) * min(reserve_left, 1.0)), 1) * (batches - (prefills and size == 1))


def surviving(fleet: Fleet, spreads: bool = True) -> float:
    """The part of its usual verifier time that a cell can count on, once a server is lost.

    Without lending only a standby can inherit, so a server that is no cell's home helps only those that it follows.
    """
    servers, cells, homes = len(fleet.verifiers()), len(fleet.cells), {cell.home for cell in fleet.cells}
    if fleet.lend and spreads:
        return 1.0 if servers > cells else (servers - 1) / cells
    spared = all(
        not homes.issuperset(fleet.candidates(cell)[len(cell.site) or 1 :][: fleet.standbys]) for cell in fleet.cells
    )
    return 1.0 if servers > cells and spared else 1 / (max(cells // servers, 1) + 1)


class Capacity:
    """Owns one cell's limits. The usual one is only for new sessions: one that resumes has been promised its tokens."""

    def __init__(
        self,
        controller: Controller,
        cost: VerifierCost,
        runner: BatchRunner,
        elsewhere: Callable[[], int],
        hosted: Callable[[], int],
        borrowed: Callable[[], int],
        fleet: Callable[[], tuple[float, int, bool]],
    ) -> None:
        """`elsewhere` counts the sessions of this server's other cells, and `hosted` those that it checks for other
        servers. The pool has turns for `borrowed` more. `fleet` gives `surviving`, the count of cells, and `lend`."""
        self.cpu = cost.cpu
        self.heirs = HeirsCpu()
        self._controller = controller
        self._cost = cost
        self._runner = runner
        self._elsewhere = elsewhere
        self._hosted = hosted
        self._borrowed = borrowed
        self._fleet = fleet

    def by_cpu(self) -> int:
        most = max(self.cpu.seats_now(_cpu_round_s(self._cost)), FEW)
        return int(min(most - max(self._elsewhere(), 0) - self._hosted(), max(self.heirs.seats, FEW)))

    def for_new(self) -> int:
        part, cells, lend = self._fleet()
        calm, after_loss, elsewhere = sessions(self._cost), sessions(self._cost, after_loss=True), self._elsewhere()
        # Without lending, the reserve is kept for riders who resume, and those who left have no other helper.
        shared = after_loss if lend else calm - self._hosted()
        # Helpers that share a lost verifier's turns have processes of their own, so only the turns are divided.
        whole = _by_verifier(self._cost, after_loss=True, resuming=False) if lend else after_loss
        seats = min(min(calm, int(whole * part)) + self._borrowed() * lend, shared - elsewhere)
        seats = min(seats, self._controller.reserves.most_seats, self._controller.floor.seats, self.by_cpu())
        return max(min(seats - seats // KEPT_BACK, MAX_ADMITTED - TRAIN) if cells > 1 else seats, int(not elsewhere))

    def limit(self, seats: int) -> Limit:
        """Which test leaves no room beside so many."""
        cost, controller = self._cost, self._controller
        by_cpu = self.by_cpu() * (sessions(cost) == _by_verifier(cost, after_loss=False, resuming=False))
        shares = min(controller.reserves.most_seats, MAX_ADMITTED - TRAIN * (self._fleet()[1] > 1))
        tests = {Limit.UPLINK: shares, Limit.FLOOR: controller.floor.seats, Limit.CPU: by_cpu}
        return next((limit for limit, most in tests.items() if seats >= most - most // KEPT_BACK), Limit.TURNS)

    def overfull(self, seats: int) -> bool:
        """The verifier's round is longer than calm allows."""
        return seats + self._elsewhere() + self._hosted() > sessions(self._cost)

    def for_resumes(self) -> int:
        """Tokens need no uplink, so this may be more than the uplink has shares for."""
        by_uplink = self._controller.reserves.most_seats * MAX_SEATS // MAX_ADMITTED
        return min(by_uplink, sessions(self._cost, after_loss=True, resuming=True) - self._elsewhere())

    def in_time(self, seated: int, now: float) -> bool:
        """A new session waits for the running batch and then a round. If that is long, admit it as the batch ends.

        A batch that is overdue may have hung.
        """
        if self._runner.batches and now > self._runner.ends_at + MARGIN_S:
            return False
        batches = ceil((seated + self._elsewhere()) / self._cost.max_batch)
        return self._runner.due_at - now < max(LONGEST_WAIT_S - batches * self._cost.batch_s(), MARGIN_S)
