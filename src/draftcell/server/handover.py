"""When a primary should give its cell to a standby, and to which."""

from draftcell.protocol.peer import Condition
from draftcell.replication.follower import Follower
from draftcell.replication.primary import Primary

RECENT_S = 0.5
SETTLED_S = 3.0  # that a server stands by before a planned handover goes to it
PATIENCE_S = 20.0  # for the last phones to open their spare links


def successor(primary: Primary, now: float, home: str, own: Condition, trouble: str) -> tuple[Follower, str] | None:
    """`trouble` is why this server cannot serve the cell, if it cannot."""
    fit = [
        (follower, follower.condition)
        for member in primary.listing.record.standbys
        if (follower := primary.crew.of(member)) is not None and follower.condition is not None
        if follower.confirming and now - follower.fresh_at < RECENT_S and follower.condition.healthy
    ]
    fit.sort(key=lambda pair: (pair[1].draining, pair[0].name != home, pair[1].seats))
    if trouble:
        return (fit[0][0], trouble) if fit else None
    for follower, condition in fit:
        # Phones that have a spare link to the successor resume in a round trip; the others must dial.
        standing_s = now - follower.in_step_at
        share = 1.0 if standing_s < SETTLED_S else 0.995 if standing_s < PATIENCE_S else 0.5
        if not condition.draining and condition.phones >= share * own.phones:
            if own.draining:
                return follower, "it is draining"
            if follower.name == home and standing_s >= SETTLED_S:
                return follower, "the cell's home server is back"
    return None
