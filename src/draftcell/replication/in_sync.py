"""Which standbys a primary calls, awaits and lists.

One more server than is listed gets every write, without being awaited. That reserve can replace a standby in one swap,
and shows which side is cut off when every listed standby falls silent.
"""

from draftcell.protocol.peer import Member
from draftcell.replication.context import Context
from draftcell.replication.follower import Follower, Stage

ANSWER_WITHIN_S = 1.0  # or the next candidate is called as well
LATE_S = 0.3  # behind another standby
CURRENT_S = 0.15  # close enough to the others to be awaited
RECENT_S = 1.5
RESERVES = 1


class InSyncSet:
    def __init__(self, context: Context) -> None:
        self.followers: dict[str, Follower] = {}
        self.joining: list[Member] = []  # awaited so that they can be listed
        self._context = context
        self.preferred: list[str] = []

    def of(self, member: Member) -> Follower | None:
        follower = self.followers.get(member.name)
        return follower if follower is not None and follower.member == member else None

    def follows_since(self, name: str, since: float) -> bool:
        """The server has confirmed a write of this epoch that was sent after that time."""
        return name in self.followers and self.followers[name].fresh_at > since

    def muster(self, now: float, needed: list[str]) -> None:
        """Follow the first candidates that answer, keep calling those before them, and keep all who are needed."""
        context = self._context
        answering: list[Follower] = []
        leaving: list[str] = []
        followers = {name: self.followers.get(name) or Follower(name, now) for name in needed}
        for name in context.candidates:
            if name != context.me.name and len(answering) < context.standbys + RESERVES:
                follower = followers.setdefault(name, self.followers.get(name) or Follower(name, now))
                if _silent(follower, now):
                    continue
                if _draining(follower):
                    leaving.append(name)
                else:
                    answering.append(follower)
        freshest = max((follower.fresh_at for follower in answering if follower.confirming), default=-float("inf"))
        keeping_up = [follower.name for follower in answering if not _trailing(follower, freshest)]
        # Without any standby the cell would stop, so a draining one must do until another answers.
        self.preferred = keeping_up[: context.standbys] or leaving[:1]
        self.followers = followers

    def wanted(self, follower: Follower, needed: list[str]) -> bool:
        """A draining server gets no writes, unless the cell still depends on it."""
        return follower.name in self.preferred or follower.name in needed or not _draining(follower)

    def choose(
        self, now: float, bound: list[Member], released: int, blocked: tuple[int, float] | None
    ) -> tuple[Member, ...] | None:
        """The standbys that the record should list, or None while none is confirming.

        `blocked` is the oldest write that is still held, and when it was sent. Lateness is judged against another
        standby and never against the clock, so a primary that is cut off or was paused evicts nobody.
        """
        confirming = [f for f in self.followers.values() if f.confirming and now - f.fresh_at < RECENT_S]
        freshest = max((follower.fresh_at for follower in confirming), default=-float("inf"))
        first_in_step_at = min((follower.in_step_at for follower in confirming), default=now)

        def failing(member: Member) -> bool:
            follower = self.of(member)
            if follower is None:
                other = self.followers.get(member.name)
                if other is not None and other.member is not None:
                    return True  # its server has restarted
                follower = other
            if follower is not None and follower.lost_at is not None and freshest > follower.lost_at:
                return True
            if blocked is None or (follower is not None and follower.confirmed >= blocked[0]):
                return False
            # At the start of an epoch all catch up together, and one is late only by as much as it trails the first.
            catching_up = follower is not None and follower.stage != Stage.CALLING and not follower.confirming
            return freshest - (max(blocked[1], first_in_step_at) if catching_up else blocked[1]) > LATE_S

        self.joining = [
            follower.member
            for follower in confirming
            if follower.member is not None
            and follower.member not in bound
            and follower.name in self.preferred
            and (follower.member in self.joining or freshest - follower.fresh_at < CURRENT_S)
            and not failing(follower.member)
        ]
        # A newcomer is awaited first, and listed only once it has all that was shown before that.
        ready = [f.member for f in confirming if f.member in self.joining and f.confirmed >= released]
        kept = [member for member in (*bound, *ready) if member is not None and not failing(member)]
        steady = [f.name for f in confirming if f.member in kept]
        if not steady:
            return None
        if self.preferred and all(name in steady for name in self.preferred):
            spare = max(0, self._context.standbys - len(self.preferred))
            others = [member for member in kept if member.name not in self.preferred]
            staying = [member for member in others if not _draining(self.of(member))][:spare]
            kept = [member for member in kept if member.name in self.preferred] + staying
        return tuple(kept)


def _trailing(follower: Follower, freshest: float) -> bool:
    if follower.lost_at is not None:
        return freshest > follower.lost_at
    return freshest - (follower.fresh_at if follower.confirming else follower.heard_at) > LATE_S


def _silent(follower: Follower, now: float) -> bool:
    return follower.stage == Stage.CALLING and now - follower.heard_at > ANSWER_WITHIN_S


def _draining(follower: Follower | None) -> bool:
    return follower is not None and follower.condition is not None and follower.condition.draining
