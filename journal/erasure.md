# Erasing one rider

This was the design up to 0.4.0 (6b1ba53). [One set for the fleet](erasure-set.md) replaced it.

## The problem

An operator must be able to erase a rider's sessions from every copy. Saved state only grows and every merge works both ways, so
deleting rows is not enough: the next old disk to catch up would hand them back to the primary.

## Options

These were settled by reasoning. The last was built, and later joined by a form of the third.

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

## A restart on old disks alone

With marks only on disks, a cell that was restored from backups served the erased sessions again. Such a restart must read the record,
so the record is the one place that it cannot miss.

| Option | Verdict |
| --- | --- |
| A count of erasures in the record; a copy that has seen fewer waits for a newer one | It needs no names, but stops the whole cell for good if every disk is old |
| Marks as a field of `Record` | The record is in every write to a standby and every log entry, so 1,000 erasures would add 19 kB to each |
| A second key | One more read in every takeover, and no atomicity with the claim |
| Marks as further fields of the stored value only | Used. A claim carries them over, and its winner applies them before it serves. |

The primary erases first, and stores the mark with an ordinary swap that changes no list. So no ack waits for it, and only the command's exit
code does. A record with no erasure has the same bytes as before.

Two things follow from an old disk's old clock. A mark that is simply dropped once it expires would let the sessions back, as they have
not expired by that clock. So the swap that drops it stores the expiry watermark. And the rider would be refused until the old clock
reached the mark, so the winner moves its clock up. I first applied the watermark only to a copy whose clock was behind it. That is wrong: a
standby in catch-up takes the clock before the watermark.

## What it does not do

If the record store and every disk are all put back to before the erasure, nothing is left that knows of it.

Text may stay in memory, in a verifier's cache or a link's table of texts, until it is pushed out. No phone can reach it there. It now [lapses within about a minute](bugs/erased-text-in-memory.md).
