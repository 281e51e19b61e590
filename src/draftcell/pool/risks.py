"""The losses that a cell must be ready for. Each would leave some texts to be prefilled by some verifiers in time."""

from dataclasses import dataclass, replace
from functools import cached_property
from math import inf
from typing import NamedTuple

import numpy as np

from draftcell.control.estimates.crowd import Flags, Floats
from draftcell.pool.forecast import (
    COPY_GAIN,
    GUEST_COPY_GAIN,
    MARGIN,
    MOVE_S,
    SHORT_PART,
    failover_s,
    hosting,
    hosting_slack_s,
    prefill_rate,
    worth_copying,
)
from draftcell.pool.snapshot import HOME, NOWHERE, Snapshot

LAG_TOKENS = 2  # by which a copy trails a reply that has only its due turns, so that no copying can close the gap
LASTING_S = 12.0  # that a reply may still take
NARROW = 8  # verifiers. With more, the margin on one helper's loss covers a second.
OWN_PART = 0.25  # of the sessions that an heir would inherit, which its own cell may always have


class Lack(NamedTuple):
    """What the heirs lack of a snapshot's texts."""

    texts: int
    tokens: float
    longest: int
    rests: Floats  # by heir, of the texts that it has begun
    wholes: Floats  # those texts' lengths


@dataclass(frozen=True)
class Risk:
    """One supposed loss. Only admitted sessions count, or a crowd that is waiting would keep itself out."""

    pool: Snapshot
    texts: Flags
    heirs: Flags
    most_s: float = inf  # of prefill, that the forecast has time for
    aim_s: float = inf  # to which copies keep it
    inherited: int = 0  # sessions whose turns the heirs would share, if the risk is to hold while they are there
    newcomers: tuple[int, ...] = ()  # the cold tokens of each that has been admitted since the snapshot
    counted: Lack | None = None  # before the first of those, so that no admission goes through every text
    shared: bool = False  # the other workers of this hub are lost too, and count on the same heirs
    beside: float = 0.0  # uncopied tokens of other cells' guests, that the same loss would bring to the same heirs
    copy_gain: float = COPY_GAIN  # see `worth_copying`

    @property
    def fits(self) -> bool:
        return self.prefill_s + self.beside_s <= self.most_s

    @property
    def pressing(self) -> bool:
        """Whether the forecast is near its limit. Replies grow, so copies are hurried before it is reached.

        Texts that are not worth copying end about as fast as they grow. They only leave less for the others.
        """
        if self.prefill_s + self.beside_s <= MARGIN * self.most_s:
            return False
        others_s = self.beside_s + self.dear_s
        return self.prefill_s - self.dear_s > max(MARGIN * (self.most_s - MARGIN * others_s), 0.0)

    @cached_property
    def beside_s(self) -> float:
        return self.beside / float(self.rates.sum()) if self.beside and self.heirs.any() else 0.0

    @cached_property
    def own_aim_s(self) -> float:
        """This cell's part of the aim. If the cells are over it together, each copies in proportion to its text."""
        if not self.beside_s:
            return self.aim_s
        return max(self.aim_s - self.beside_s, self.aim_s * self.prefill_s / (self.prefill_s + self.beside_s))

    @property
    def budget(self) -> float:
        """The tokens that the heirs have time for."""
        return max(self.most_s, 0.0) * float(self.rates.sum()) if self.most_s < inf else inf

    @property
    def free(self) -> float:
        """The tokens that the heirs would have time for besides. It is negative if the forecast does not fit."""
        return (self.most_s - self.prefill_s - self.beside_s) * float(self.rates.sum())

    @cached_property
    def worth(self) -> Flags:
        """The texts that are copied to keep it within its aim.

        Two kinds are among them whatever they cost. One would take much of a single heir's time, since it cannot be
        divided. The other will last so long that newcomers would be refused for the room that it takes.
        """
        pool = self.pool
        if not (self.inherited and self.heirs.any()):  # a move needs every text, whatever that costs
            return self.texts
        quickest = pool.speeds[int(self.rates.argmax())]
        cold = pool.least(pool.cold, self.heirs)
        long = pool.whole > SHORT_PART * self.most_s * self.whole_rates.max()
        lasting = pool.to_come * pool.token_s[pool.host] > LASTING_S
        pays = worth_copying(quickest, self.budget, pool.whole, cold, pool.to_come, self.copy_gain)
        worthy: Flags = long | lasting | pays
        return self.texts & worthy

    @cached_property
    def dear_s(self) -> float:
        """Of `prefill_s`, the part of the texts that are not worth copying."""
        dear = self.texts & ~self.worth & self.pool.admitted
        if not dear.any():
            return 0.0
        tokens = self.pool.least(self.pool.cold, self.heirs) @ (self.weights * dear)
        return min(float(tokens / self.rates.sum()), self.prefill_s)

    def admitting(self, cold: int) -> "Risk":
        inherited, lack = self.inherited and self.inherited + 1, self.lack if self.heirs.any() else None
        return replace(self, inherited=inherited, newcomers=(*self.newcomers, cold), counted=lack)

    @property
    def each(self) -> float:
        """Of the inherited sessions, for an heir."""
        return self.inherited / max(int(np.count_nonzero(self.heirs)), 1)

    @property
    def kept(self) -> Floats:
        """The turns that are set aside for each heir's own riders."""
        kept: Floats = self.pool.named(self.pool.cell.homes) * np.ceil(OWN_PART * self.each)
        return kept

    @cached_property
    def rates(self) -> Floats:
        """Of each heir's prefill, the part that these texts can count on."""
        return self.whole_rates * self._parts

    @cached_property
    def whole_rates(self) -> Floats:
        if not self.inherited:
            return self.pool.rates * self.heirs
        sessions = np.maximum(self.pool.running, self.kept) + self.each / self._parts
        loads = zip(self.pool.speeds, sessions.tolist(), strict=True)
        return np.where(self.heirs, [prefill_rate(speed, sessions, full=True) for speed, sessions in loads], 0.0)

    @property
    def _parts(self) -> Floats | float:
        return self.pool.heirs_parts if self.shared else 1.0

    @property
    def lag_s(self) -> float:
        """The part that no copying can lower."""
        replies = np.count_nonzero(self.texts & self.pool.admitted & (self.pool.host == HOME)) + len(self.newcomers)
        return float(LAG_TOKENS * replies / max(self.rates.sum(), 1)) if self.inherited else 0.0

    @cached_property
    def weights(self) -> Floats:
        """Of each text's tokens: more if only some of the heirs may have it, and nothing if none may."""
        rates = self.rates @ ~self.pool.barred
        return np.where(self.texts & (rates > 0), self.rates.sum() / rates.clip(1e-9), 0.0)

    @cached_property
    def lack(self) -> Lack:
        if self.counted is not None:
            return self.counted
        columns = np.flatnonzero(self.weights * self.pool.admitted)
        cold, whole = self.pool.cold[self.heirs][:, columns], self.pool.whole[columns]
        least, best = cold.min(axis=0), cold.argmin(axis=0)
        rests, wholes = (np.bincount(best, each * (least < whole), len(cold)).astype(float) for each in (least, whole))
        return Lack(len(columns), float(least @ self.weights[columns]), least.max(initial=0), rests, wholes)

    @cached_property
    def prefill_s(self) -> float:
        """The heirs share the work, but not one text, and a text's rest is quick only where its beginning is."""
        pool, heirs = self.pool, self.heirs
        if not heirs.any():  # a standby's verifier may start again, empty and like the primary's
            tokens = pool.whole[pool.admitted].sum() + sum(self.newcomers)
            return float(tokens / prefill_rate(pool.speeds[HOME], self.inherited, full=True)) * (self.inherited > 0)
        lack, rates = self.lack, self.rates[heirs]
        prefixes = pool.prefixes if self.newcomers else pool.prefixes - pool.new_prefixes
        tokens, start_s = lack.tokens + sum(self.newcomers), prefixes[heirs] / self.whole_rates[heirs]
        order = start_s.argsort()
        together_s = ((tokens + (start_s * rates)[order].cumsum()) / rates[order].cumsum()).min()
        longest_s = ((prefixes[heirs] + max((lack.longest, *self.newcomers))) / self.whole_rates[heirs]).min()
        alone_s = np.minimum(lack.rests / rates, lack.wholes / rates.sum()).max()
        return float(max(together_s, longest_s, alone_s, self.lag_s)) if lack.texts or self.newcomers else 0.0


def failover_time_s(pool: Snapshot) -> float:
    """The prefill that this server's loss may leave. The verifiers of its zone share what the 5 s allow."""
    return failover_s(pool.speeds[HOME]) * float(pool.parts[HOME])


def primary_lost(pool: Snapshot, heirs: Flags) -> Risk:
    """The cells of one server share the time, and the guests of its verifier go first.

    Copies aim at half of it, so that it still fits when an heir is drained. With room for two losses, they also allow
    for an heir to be lost with it, whose rate and warm text then go, and whose cell needs half of the time.
    """
    most_s, others_s = failover_time_s(pool), sum(pool.cell.others_s)
    inherited = max(int(pool.running[HOME]), 1) if pool.cell.standbys else 0
    guests = pool.stocks[HOME].uncopied
    risk = Risk(pool, pool.whole > 0, heirs, most_s - others_s, inherited=inherited, shared=True, beside=guests)
    rates, aim_s = risk.rates[heirs], most_s / 3
    if pool.cell.losses == 1:
        aim_s = most_s / 2
    elif len(rates) > 2:
        held = ((pool.whole - pool.least(pool.cold, heirs)) * pool.admitted).astype(float)
        warm = np.bincount(pool.cold[heirs].argmin(axis=0), held, len(rates))
        aim_s = max(float((most_s / 2 * (rates.sum() - rates) - warm).min() / rates.sum()), MARGIN * aim_s)
    return replace(risk, aim_s=min(aim_s, max(MARGIN * most_s - others_s, aim_s / (1 + len(pool.cell.others_s)))))


def standby_lost_too(failover: Risk) -> list[Risk]:
    """For a cell that keeps room for two losses, and has a reserve. The survivors' time is shared with the sessions
    that the standby checked.

    One that is draining may be gone by then. If that left a single server, the cell would stop anyway. If it left two
    whose caches are crowded, the drain's own texts go first.
    """
    pool, risks = failover.pool, []
    if pool.cell.losses == 1:
        return []
    able = (failover.heirs | pool.standbys) & ~pool.leaving
    moving = any((stock.leaving_s or 0.0) > 0 for stock in pool.stocks)
    crowded = moving and bool((pool.free[able] < pool.whole.sum()).any())
    if not (pool.cell.reserve and pool.caches) or (pool.leaving.any() and np.count_nonzero(able) - 1 < 2 + crowded):
        return []
    for row in np.flatnonzero(failover.heirs & pool.standbys).tolist():
        if (heirs := able & (pool.rows != row)).any():
            heirs &= pool.spreads | (pool.rows == heirs.argmax())
            inherited = failover.inherited + int(pool.running[row])
            most_s = failover.most_s * max(failover.inherited / max(inherited, 1), 1 / 2)
            risks.append(Risk(pool, failover.texts, heirs, most_s, MARGIN**2 * most_s, inherited, shared=True))
    return risks


def planned_move(pool: Snapshot, heirs: Flags) -> Risk:
    """Without lending the successor must come to have everything. Texts that it may not have stay where they are."""
    lend, successor = bool(pool.lenders.any()), pool.named([pool.successor])
    movers = (successor | (heirs & lend)) & successor.any()
    return Risk(pool, ~(successor @ pool.barred), movers, MOVE_S, MARGIN**2 * MOVE_S * lend)


def guests_time_s(pool: Snapshot, row: int) -> float:
    """The prefill that the loss of that helper's zone may leave to the living, for sessions whose primary lives.

    The room for a loss is meant to be spent. So a verifier that was lately lost counts as present for the next one's
    2 s. That loss is then part of the same failover, and the living must make up for it within the 5 s.
    """
    round_s = max(pool.running[row], 1) / pool.turns_s[row]
    _, most_s = hosting(pool.speeds[row], pool.speeds[HOME], round_s, pool.least_hosting_s)
    if pool.lately_lost and pool.cell.losses == 1:
        zone, living = pool.cell.zone_of(pool.names[row - 1]), pool.rates @ (pool.staying & ~pool.together[row])
        lost = sum(prefill_rate(speed, 0) for name, speed in pool.lately_lost if pool.cell.zone_of(name) != zone)
        most_s = max(min(most_s * (1 + lost / max(living, 1e-9)), failover_s(pool.speeds[HOME])), most_s)
    return most_s


def guest_budgets(pool: Snapshot) -> Floats:
    """By row: the uncopied text that a helper may hold for all cells together. It is endless if no other is left."""
    heirs = pool.staying & ~pool.together
    rates = heirs @ pool.rates
    if _fears_two_helpers(pool):
        rates = np.minimum(rates, np.maximum(rates - (heirs * pool.rates).max(axis=1), 0.0) / MARGIN**2 / 2)
    times_s = np.array([0.0, *(guests_time_s(pool, row) for row in range(1, len(pool.rows)))])
    return np.where(heirs.any(axis=1) & pool.caches, times_s * rates * pool.parts, inf)


def copied(pool: Snapshot) -> Floats:
    """By row: the tokens of the texts that it hosts, which a verifier that would outlive it has too."""
    hosted = np.flatnonzero(pool.host > HOME)
    hosts, whole = pool.host[hosted], pool.whole[hosted]
    outlive = (pool.staying & ~pool.together)[hosts].T
    warm = np.where(outlive, whole - pool.cold[:, hosted], 0).max(axis=0, initial=0)
    return np.bincount(hosts, warm, len(pool.rows)).astype(float)


def _fears_two_helpers(pool: Snapshot) -> bool:
    return pool.cell.losses > 1 and 3 < int(np.count_nonzero(pool.staying)) <= NARROW


def helpers_lost(pool: Snapshot) -> dict[int, Risk]:
    """By row, each with its zone, but for those that are leaving, whose texts are on their way.

    A site's loss of all is under HOME.
    """
    risks: dict[int, Risk] = {}
    holder = np.where(pool.leaving[pool.host], HOME, pool.host)
    held = np.bincount(holder[holder > HOME], pool.whole[holder > HOME], len(pool.rows))
    quickest = sorted(pool.rates * pool.staying)[-2:]
    little = pool.speeds[HOME].chunk_s * min(quickest)  # as on most of a wide pool
    uncopied = np.array([stock.uncopied for stock in pool.stocks], float)
    for row in np.flatnonzero(held * pool.caches > little).tolist():
        lost = pool.together[row] & (pool.rows > HOME)
        if alike := [other for other in risks if lost[other]]:
            risks[row] = risks[alike[0]]
            continue
        texts, most_s = lost[holder] & (holder > HOME), guests_time_s(pool, row)
        able = ~pool.barred[:, texts & pool.barred[HOME]].all(axis=1)  # for another engine, even unlent
        heirs = (pool.staying | able & ~pool.leaving) & ~pool.together[row]
        if heirs.any() or pool.cell.has_verifier:
            inherited = int(pool.running[lost].sum()) if heirs.any() else 0
            risk = Risk(pool, texts, heirs, most_s, MARGIN * most_s, inherited, beside=uncopied[lost].sum())
            risks[row] = replace(risk, copy_gain=GUEST_COPY_GAIN)
    worst = sorted({pool.zones[row]: row for row in risks}.values(), key=lambda row: -risks[row].prefill_s)[:2]
    if len(worst) == 2 and _fears_two_helpers(pool):
        most_s = _two_helpers_s(pool, worst)
        first, second = risks[worst[0]], risks[worst[1]]
        texts, heirs = first.texts | second.texts, first.heirs & second.heirs
        both = Risk(pool, texts, heirs, most_s, MARGIN * most_s, first.inherited + second.inherited)
        risks |= {row: max(risks[row], both, key=lambda risk: risk.prefill_s / risk.most_s) for row in worst}
    if _fears_two_helpers(pool):
        risks = {row: _with_its_copies(risk, row) for row, risk in risks.items()}
    if pool.cell.on_site:
        most_s = failover_s(pool.speeds[HOME])
        risks[HOME] = Risk(pool, pool.host > HOME, pool.rows == HOME, most_s, MARGIN * most_s)
    return risks


def _two_helpers_s(pool: Snapshot, rows: list[int]) -> float:
    """Two at once may also spend the time for the wait so far, since the last to be prefilled had waited least."""
    slack_s = min(hosting_slack_s(pool.speeds[row], pool.speeds[HOME]) for row in rows)
    return max(slack_s, pool.least_hosting_s)


def _with_its_copies(risk: Risk, row: int) -> Risk:
    """That loss, or a worse one that also takes the helper which has the most of its texts' only copies."""
    pool, texts = risk.pool, risk.texts & risk.pool.admitted
    others = np.flatnonzero(risk.heirs & (pool.rows > HOME)).tolist()
    lacking = {other: pool.least(pool.cold, risk.heirs & ~pool.together[other]) @ texts for other in others}
    if not lacking:
        return risk
    keeper = max(lacking, key=lacking.__getitem__)
    heirs, most_s = risk.heirs & ~pool.together[keeper], _two_helpers_s(pool, [row, keeper])
    if lacking[keeper] <= pool.least(pool.cold, risk.heirs) @ texts or not heirs.any():
        return risk
    inherited = risk.inherited + int(pool.running[keeper])
    both = replace(risk, heirs=heirs, most_s=most_s, aim_s=MARGIN * most_s, inherited=inherited)
    return max(risk, both, key=lambda each: (each.prefill_s + each.beside_s) / each.most_s)


def heirs_lost(pool: Snapshot, heirs: Flags) -> list[Risk]:
    """After a failover each heir checks what it had warm, and its part of the rest. This is for a second loss then."""
    if pool.cell.losses == 1:
        return []
    if not (set(pool.cell.lenders) <= set(pool.names) and np.count_nonzero(heirs & pool.lenders) > 2):
        return []
    planned, risks = np.where(heirs[:, None], pool.planned, pool.whole), []
    holder = np.where(planned.min(axis=0) < pool.whole, planned.argmin(axis=0), NOWHERE)
    rates = pool.rates * heirs
    for row in np.flatnonzero(heirs).tolist():
        _, most_s = hosting(pool.speeds[row], pool.speeds[HOME])
        part, rest = rates[row] / rates.sum(), rates.sum() - rates[row]
        if pool.whole.sum() * part > most_s * rest:
            aim_s = most_s - pool.whole[holder == NOWHERE].sum() * part / rest
            risks.append(Risk(pool, holder == row, heirs & (pool.rows != row), most_s / MARGIN, aim_s))
    return risks
