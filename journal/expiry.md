# Expiry without tombstones

Since 0.5.0 each recovery has [its own clock and mark](lines-and-ranks.md).

## The problem

Sessions must expire, or memory, disk and catch-up time grow for ever. A stale disk must then not bring an expired session back,
since it would come back shorter than what its phone was shown.

## Options

These were settled by reasoning before any was built, and only the last was built.

1. **Tombstones that beat everything, and a mark that replaces old tombstones.** This was the starting design, and it has a hole. A primary
   that has been deposed without knowing it writes a tombstone to its own disk. Nobody confirms it. The new primary goes on serving that
   session. When the old one returns as a standby, the merge works both ways, and its tombstone kills a live session.
2. **Tombstones that count only once confirmed.** That needs a second round for each expiry, and a rule for what a half-confirmed one means
   after a power cut.
3. **Replace a returning copy by the one with the highest stamp.** It is simple, but it clears a copy, and a recovery from disks needs
   the merge anyway.
4. **A clock, a time on each session, and a mark, all merged by taking the larger.** A session is gone when the mark has passed its time.

The fourth keeps the rule that saved state only grows, and has nothing to collect. The clock counts seconds of confirmed service, so a
deposed primary cannot advance it, and neither a clock jump nor a long outage expires anything.

It also gave catch-up its index. Sessions fall into seconds by when they were last touched, and two copies agree on all but the last few
seconds. They compare one checksum a second, 900 numbers, where a list of sessions would have some 30,000.

## The wrong guess

The first version started an empty copy's clock from the wall clock. A primary that recovered a cell on an empty disk thereby had a clock
far ahead of the copies that it merged, and expired every session. [The simulator found it](simulator-bugs.md). The clock now starts
from nothing, and only ever comes from serving or from a merge.

## Sessions that came back

After a record store is restored, a copy whose clock is far behind another's renews its recent sessions, or the other's watermark would expire them. "Far" is measured from when the server last saw
the cell being served. The independent check found that a standby which woke from a pause read old writes, and took those for service at that moment. So it renewed a minute's sessions, and after an
absence as long as the retention, expired ones came back. A write that took 3 s longer to arrive than the one before now shows nothing (58953f7).
