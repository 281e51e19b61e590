"""Which servers a primary calls, which of them are late, and which the record should name.

One more server than is listed gets every write. That reserve can replace a standby in one swap, lets acks skip a late
standby, and shows which side is cut off when every listed standby falls silent. Where the reserve shares the primary's
zone, a spare outside it gets every write too. The record does not name that one until it replaces a standby.
"""

from collections.abc import Callable, Iterable
from math import inf

from msgspec.structs import replace

from draftcell.protocol.peer import NO_PROCESS, Member, Record
from draftcell.replication.context import Context
from draftcell.replication.follower import Follower, Stage
from draftcell.replication.timing import ABSENT_S, FRESH_S, GIVE_UP_S, LATE_S, STOPPED_S
from draftcell.zones import crowding, least_crowded, needs_spare, spread

CATCH_UP_TRIPS = 4
RESERVES = 1


class InSyncSet:
    """Owns the followers."""

    def __init__(self, context: Context) -> None:
        self.followers: dict[str, Follower] = {}
        self.late: list[str] = []
        self.preferred: list[str] = []  # as standbys
        self.joining: list[Member] = []  # awaited so that they can be listed
        self.spare: Follower | None = None  # it keeps a copy outside the primary's zone (`zones.needs_spare`)
        self.fed: set[str] = set()  # they are sent sessions; any others are followed only if they are to be merged
        self.to_merge: list[str] = []
        self.last_resorts: list[str] = []  # they keep stalling, but no other server could check a token
        self._context = context
        self._answering: list[Follower] = []
        self._confirming: list[Follower] = []
        self._unsteady: list[str] = []  # unhealthy, and late not long ago

    def of(self, member: Member) -> Follower | None:
        follower = self.followers.get(member.name)
        return follower if follower is not None and follower.member == member else None

    def all_silent(self, followers: Iterable[Follower], now: float) -> bool:
        trip_s = self._context.longest_round_trip_s
        return all(now - each.heard_at > STOPPED_S + trip_s([each.name]) for each in followers)

    def muster(self, now: float, records: list[Record], to_merge: list[str]) -> None:
        """Follow the first candidates that answer, keep calling those before them, and keep all who are named."""
        context, before = self._context, self.followers
        followers = self.followers = {}
        self.to_merge = to_merge

        def follow(name: str) -> Follower:
            return followers.get(name) or followers.setdefault(name, before.get(name) or Follower(name, now))

        for name in (name for record in records for name in (*(m.name for m in record.backers), *record.site)):
            if name != context.me.name:
                follow(name)
        most, listed = context.standbys + RESERVES, [member.name for record in records for member in record.standbys]
        leaving, starved = self._call(now, follow, listed)
        # The starved only make up the number.
        sound = [follower for follower in self._answering if follower.stage != Stage.CALLING]
        needed = most if starved and self.all_silent(sound, now) else max(most - len(sound), 0)
        self._answering += starved[:needed]
        passed_over = [*starved[needed:], *self._call_spare(now, follow)]
        self._judge(now)
        hopeful = [f for f in self._answering if f.name not in self.late or f.catching_up]
        site = next((record.site for record in records if record.site), ())
        # One that has lately faltered takes no listed standby's place, since every phone would have to dial it.
        kept = *records[0].names, *site
        hopeful.sort(key=lambda f: (f in starved) if f.name in kept else 2 * (now < f.probation.until))
        hopeful.sort(key=lambda follower: follower.name in self.late or follower.name in self._unsteady)
        ailing = all(
            each.condition and not (each.condition.healthy and each.condition.leads)
            for each in hopeful[: context.standbys]
        )
        if ailing and hopeful[context.standbys :] and not context.condition().willing:
            hopeful.sort(key=lambda follower: follower.name in self.late or follower.ailing)  # one must take the cell
        hopeful.sort(key=lambda follower: follower.name not in self.last_resorts)
        leaving.sort(key=lambda follower: follower.stalled)
        # Without any standby the cell would stop, so a draining one must do until another answers.
        self.preferred = [follower.name for follower in hopeful[: context.standbys] or leaving[:1]]
        if site and {context.me.name, *self.preferred}.isdisjoint(site):  # likewise
            self.preferred += self._answering_at(site, now)[:1]
        # An ack that skips a standby needs the reserve that is named, and the store may be unable to name another.
        named = [member.name for record in records for member in record.backers]
        spared = [each for each in passed_over if each.name not in (context.candidates[0], *named)]
        others = (name for name, each in followers.items() if not (each.draining or each in spared))
        self.fed = {*listed, *self.preferred, *others}
        for name in to_merge:
            if follow(name).stalled:  # it can give its copy, but take nothing
                self.fed.discard(name)

    def _call(
        self, now: float, follow: Callable[[str], Follower], listed: list[str]
    ) -> tuple[list[Follower], list[Follower]]:
        """Follow candidates until enough answer. Returns those that were passed over: the draining and the starved.

        The home and its site disk come first. Each further one is from the zone that has the fewest so far, so a
        silent server is replaced by one that keeps the copies apart.
        """
        context, most = self._context, self._context.standbys + RESERVES
        self._answering = []
        leaving: list[Follower] = []
        starved: list[Follower] = []
        left = [name for name in context.candidates if name != context.me.name]
        while left and self._wants_more(most, now):
            name = left[0]
            if name != context.candidates[0] and name not in context.site:
                taken = self._zones_taken()
                name = least_crowded(left, taken, context.zone_of)
                apart = [each for each in starved if context.zone_of(each.name) != taken[0]]
                if apart and crowding(context.zone_of(name), taken) == inf:
                    # A slow copy in another zone is better than one that would be lost with the primary's.
                    starved.remove(apart[0])
                    self._answering.append(apart[0])
                    continue
            left.remove(name)
            follower = follow(name)
            if self._absent(follower, now):
                continue
            if follower.draining:
                leaving.append(follower)
            elif follower.starved and name not in context.site:
                starved.append(follower)
                starved.sort(key=lambda each: (each.name not in listed, not each.fed))  # so streams do not move
            else:
                self._answering.append(follower)
        return leaving, starved

    def _call_spare(self, now: float, follow: Callable[[str], Follower]) -> list[Follower]:
        """Follow a spare if one is needed. Returns the starved that were passed over.

        It comes just after the standbys, so that it replaces one before the reserve does. A cell with a site disk has
        none, since its acks may rest on the site alone.
        """
        context, taken = self._context, self._zones_taken()
        self.spare = None
        starved: list[Follower] = []
        if context.site or not needs_spare(taken):
            return starved
        answering = [follower.name for follower in self._answering]
        outside = [name for name in context.candidates if context.zone_of(name) != taken[0]]
        for name in spread(context.me.name, outside, context.zone_of):
            if name in answering or self._absent(follower := follow(name), now) or follower.draining:
                continue
            if not follower.starved:
                self.spare = follower
                self._answering.insert(context.standbys, follower)
                break
            starved.append(follower)
        return starved

    def _absent(self, follower: Follower, now: float) -> bool:
        patience_s = ABSENT_S + self._context.longest_round_trip_s([follower.name])
        return follower.stage == Stage.CALLING and now - follower.heard_at > patience_s

    def _wants_more(self, most: int, now: float) -> bool:
        """Neighbours fail together, so once the first are all silent, none that has yet to answer is waited for."""
        if len(self._answering) < most:
            return True
        more = [follower for follower in self._answering[most:] if follower.stage != Stage.CALLING]
        return self.all_silent([*self._answering[:most], *more], now)

    def _zones_taken(self) -> list[str]:
        """By this server, and then by each that answers. A site disk is meant to be beside its home, and is exempt."""
        context = self._context
        names = [context.me.name, *(each.name for each in self._answering if each.name not in context.site[1:])]
        return [context.zone_of(name) for name in names]

    def choose(
        self, record: Record, bound: list[Member], released: int, admits: Callable[[Follower], bool] = bool
    ) -> Record | None:
        """What the record should say, or None while it must stay as it is. `bound` are or may yet be listed."""
        fit = {f.member: f for f in self._confirming if f.name not in self.late and f.member and admits(f)}
        self.joining = [member for member in fit if member not in bound and member.name in self.preferred]
        if any(member in fit for member in bound):
            self.joining = [m for m in self.joining if m.name not in self._unsteady and fit[m].confirming]
        # A newcomer is awaited first. Nobody is listed until it has confirmed all that was shown.
        ready = [member for member in self.joining if fit[member].confirmed >= released]
        kept = [member for member in (*bound, *ready) if member.name not in self.late and not self._restarted(member)]
        if not kept or not all(member in fit and fit[member].confirmed >= released for member in kept):
            return None
        if self.preferred and set(self.preferred) <= {member.name for member in kept}:
            spare = max(0, self._context.standbys - len(self.preferred))
            others = [member for member in kept if member.name not in self.preferred and not fit[member].draining]
            kept = [member for member in kept if member.name in self.preferred] + others[:spare]
        standbys = record.standbys if set(kept) == set(record.standbys) else tuple(kept)
        # A standby that is left alone cannot be skipped. Once the record says so, it may take over alone.
        skips = len({member.name for member in (*bound, *kept)}) > 1
        if self._context.standbys > 1:
            reserve = self._reserve([self._context.me, *kept], record.reserve) if skips else None
        else:
            reserve = self._reserve_in_step(
                [member for member in fit if member not in kept and fit[member].confirming], record.reserve
            )
            # A reserve is dropped first, so that it can still stand in if that swap fails.
            skips = skips or reserve is not None or record.reserve is not None
        return replace(record, standbys=standbys, quorum=0, skips=skips, reserve=reserve)

    def _judge(self, now: float) -> None:
        """Lateness is judged against another follower, so a primary that is cut off or was paused evicts nobody."""
        trip_s = {name: self._context.longest_round_trip_s([name]) for name in self.followers}
        followers = self.followers.values()
        confirming = [f for f in followers if f.backing and now - f.fresh_at < FRESH_S + trip_s[f.name]]
        freshest = max((follower.fresh_at for follower in confirming), default=-inf)
        nearest_s = min((trip_s[follower.name] for follower in confirming), default=0.0)
        # At the start of an epoch all catch up together, and one is late only by as much as it trails the first.
        first_in_step_at = min((follower.in_step_at for follower in confirming), default=now)
        # Where even the quickest is slow, they overtake each other by as much.
        behind_s = max(LATE_S, now - freshest - nearest_s)
        lag_s = min((f.condition.lag_s for f in followers if f.condition and f.stage != Stage.CALLING), default=0.0)
        self.last_resorts = self._last_resorts(now)

        def late(follower: Follower) -> bool:
            if follower.name in self.last_resorts:
                return False
            if follower.lost_at is not None:
                return freshest > follower.lost_at
            if now < follower.absent_at + ABSENT_S and follower.ailing:
                return any(other is not follower for other in confirming)  # it answered between two stalls
            steps = 1 if follower.confirming else CATCH_UP_TRIPS
            allowed_s = max(behind_s, steps * lag_s) + steps * max(0.0, trip_s[follower.name] - nearest_s)
            return freshest - max(follower.owes_since, first_in_step_at) > allowed_s

        self._confirming, self.late = confirming, [follower.name for follower in followers if late(follower)]
        for name in self.late:
            self.followers[name].late_at = now
        for follower in followers:
            if follower.starved or (follower.late_at == now and follower.confirming):
                follower.probation.faltered(now)
        unsteady = (each.name for each in followers if each.ailing and now - each.late_at < GIVE_UP_S)
        self._unsteady = [name for name in unsteady if name not in self.last_resorts]

    def _last_resorts(self, now: float) -> list[str]:
        """A primary whose verifier has hung waits through their stalls, since only a listed server can relieve it."""
        heard = (each for each in self.followers.values() if each.lost_at is None and now < each.heard_at + FRESH_S)
        said = {each.name: each.condition for each in heard if each.condition and each.condition.leads}
        limping = [name for name, condition in said.items() if condition.limping]
        stranded = limping and all(each.hung or each.limping for each in said.values())
        return limping if stranded and self._context.condition().hung else []

    def _answering_at(self, site: tuple[str, ...], now: float) -> list[str]:
        """The fittest first. A drained one answers each call, but gets no further until it is sent sessions."""

        def quiet(follower: Follower) -> bool:
            return follower.member is None or follower.lost_at is not None or self.all_silent([follower], now)

        there = [f for f in self.followers.values() if f.name in site and (f.stage != Stage.CALLING or not quiet(f))]
        there.sort(key=lambda each: (each.name in self.late, quiet(each), each.stalled, not each.fed))
        return [each.name for each in there]

    def _restarted(self, member: Member) -> bool:
        return self.followers[member.name].member not in (member, None)

    def _reserve_in_step(self, fit: list[Member], current: Member | None) -> Member | None:
        """The only standby cannot take over without its reserve, so one is named only while it keeps up."""
        names = [*(follower.name for follower in self._answering), *([current.name] if current else [])]
        steady = [name for name in names if name not in self._unsteady and not self.followers[name].draining]
        return next((member for name in steady for member in fit if member.name == name), None)

    def _reserve(self, members: list[Member], current: Member | None) -> Member | None:
        """No ack can skip a standby while a silent reserve is named, so beside two standbys none is.

        Beside one it is named without its process, so that the record does not count on its copy.
        The spare comes last, since it may be lost with a standby's zone just when the store cannot name another.
        """
        names = [member.name for member in members]
        others = [name for name in self._context.candidates if name not in names]
        answering = [f for f in self._answering if f.name in others and f.member is not None and f.lost_at is None]
        best = min(answering, key=lambda each: (each.name in self.late, each is self.spare), default=None)
        if best is not None and (best.name not in self.late or current is None or best.name != current.name):
            return best.member
        if current is not None and current.name in others:
            follower = self.followers[current.name]
            if follower in self._answering and follower.lost_at is None:
                return current
        return Member(others[0], NO_PROCESS) if others and len(members) < 3 else None
