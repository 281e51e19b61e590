# Erasing one rider

## The problem

An operator must be able to erase a rider's sessions from every copy. Saved state only grows and every merge works both ways, so
deleting rows is not enough: the next old disk to catch up would hand them back to the primary.

## Options

These were settled by reasoning, and only the last was built.

1. **A tombstone for each session.** It cannot name a session that only an old disk holds, such as one that a deposed primary opened
   and never had confirmed. A rider can also have 22,000 sessions.
2. **A list of riders in the fleet file, as for revoking.** It has no time in it, so it bans the rider as well, and it keeps their name
   in a file on every server.
3. **A list in the cell record.** This alone would survive the restore of every disk at once. But the record travels in every write,
   it changes only by compare-and-swap, and an erasure would then need etcd to be up.
4. **An expiry mark for one phone.** It is a hash of the name and a second of the cell's clock, and it merges by taking the larger.

[Expiry](expiry.md) rejected tombstones because a deposed primary's unconfirmed one could kill a live session. That harm is absent
here, as the operator asked for just that. The mark is dropped once the cell's own mark passes it, so there is nothing to collect.

## Details that mattered

- The second is two ahead of the clock, because a deposed primary's disk can be one ahead. The rider is refused until the clock gets
  there. Otherwise a new session would be served by the primary and dropped by its standbys.
- Only a primary may name the second, and only once its standbys confirm. A standby that chose its own could drop a session that the
  primary was still serving. So the command makes two rounds, and the second reaches spare servers, which get no writes.
- The seat is freed and the outbox is flushed before the table changes. A piece of an erased session that followed the erasure would
  not join on, and every standby would start a catch-up.
- A rider's move was a second way back. The new cell asks every candidate of the old one and took the longest answer, even when the
  old primary had said for certain that there was no such session. That also revived expired sessions. Now a final "none" wins, and
  while a rider's mark lasts, only a final answer counts.

Each of the four guards in catch-up and moves was removed in turn, and a test in `tests/sim/test_erasure.py` failed for each.

## What it does not do

If a power cut brings a cell back on two disks from before the erasure, with the third out of reach, nobody present knows of it. The
sessions can be resumed by their own phone until the third is merged. Option 3 would close that.

Text may stay in memory, in a verifier's cache or a link's table of texts, until it is pushed out. No phone can reach it there.
