# Who takes over, and when

## The problem

A cell must resume within 1.5 s of a crash and 2.5 s of silence, and a wrong guess must cost only time. Agreement is borrowed: one record
for each cell, changed by compare-and-swap. What was left to decide is who tries, and on what evidence.

## Decisions

**Lateness is relative.** A standby is unlisted when it is 0.3 s behind another that is confirming, and never because 0.3 s have passed.
By the clock, a primary that was paused or cut off would evict the healthy side when it woke. Silence is counted in ticks of the server's
own loop for the same reason.

**A handover is a request.** The primary asks a standby to claim the next epoch, and serves until it has. Stepping down first would leave
the cell with nobody whenever the request is lost or the record store is down. One mechanism then covers a hung verifier, a stalled disk,
a drain and the return home.

**A primary that hears nobody says so.** In a one-way partition its heartbeats still arrive, and they would keep the standbys content for
ever. Its writes carry a `deaf` flag, which the standbys count as silence.

**A live primary rewrites a lost record.** The starting design stops the cell for an operator. But a primary whose listed standbys are all
confirming it knows that no later epoch exists, so it can write the record again, and losing etcd's data costs nothing. Our first
version asked for only one confirming standby; [the simulator](simulator-bugs.md) showed that it must be all.

**A quiet link is poked.** A machine that loses power closes nothing, and once it is back it resets a link only when it is sent something.
A standby sent nothing while its primary was silent, so it waited out the 0.8 s. It now sends one byte after 0.2 s. On separate machines,
the slowest resume after the primary's power loss was 1.41 and 1.56 s before, and 1.03 and 1.07 s after. The second run had larger machines
too; in the logs, the takeover came about 0.35 s sooner.

## Planned handovers were the hard part

They earn no extra time, and we expected them to be free. They broke the 2 s in four ways:

| Seen by | What happened | Change |
| --- | --- | --- |
| `hard-faults` | The cell went home while phones were still reconnecting after a shaper's restart. Three waited 2.5 to 3.3 s. | Wait for 3 s with no crowd arriving, and until the successor has every phone's spare link (9bcf2ec) |
| The independent check | A phone that `flow` had left for 1.3 s then had 0.7 s to find the new primary. Waits reached 2.3 s. | Serve everyone once, oldest first, just before asking (9002b04) |
| The independent check | With the shaper down, the new primary held every resume for 1 s to see its share applied. | 0.3 s for a phone that is expected back (44fa82c). No wait at all (9002b04) admitted three phones before they had a share. |
| 40 machines | Two phones waited 2.03 and 2.06 s in 37 drains. | The same sweep |

Waiting for every spare link cannot be absolute, since a client need not keep any. A fixed patience of 20 s made a drain take 19 s, so the
primary now goes on when no further phone has linked up for 3 s. A phone with no spare link can still pass 2 s in a planned handover: the
worst seen was 4.85 s, with TLS. We narrowed the promise there to 5 s, because no server can shorten that phone's handshake.

## The record's rules in full

1. Nothing reaches a phone until the primary and every listed standby have synced it. One late standby may be **skipped**, if the
   other standby and the reserve have the write. So a standby and any other listed server hold every token between them.
2. A standby counts as late only if another is ahead of it, so a primary that is cut off removes nobody. A standby is listed only
   when it has everything. A swap that timed out may still take effect, so acks obey both lists until a later swap succeeds.
3. Only a listed standby takes over: when another listed server confirms the loss, or the primary asks. First it merges another server's copy.
   Both sync the new epoch and refuse older ones, so the old primary can acknowledge nothing more.
4. When no two listed processes are left, or the store may have been restored, a server claims the next epoch once every candidate has answered.
   It then takes a census. Until 0.3.0 any two whole disks would do, which [lost tokens](bugs/serving-from-a-short-copy.md).
5. Each server may claim only its own epoch numbers, so no two share an epoch even if the store forgets a claim. A claim builds on the
   newest record that any answering server has seen.
6. A restarted standby or reserve counts again while the store is down, as a *stand-in* for the listed process, once every other server of the record has
   confirmed a later write, or after a census.
7. A missing record is written again only by a primary whose standbys all confirm it, or at an operator's command.

## The record's rules in 0.5.0

1. Nothing reaches a phone until the primary and every listed standby have synced it. A standby that is 0.3 s late may be skipped, if any other standby and the reserve have the write. An only standby may be skipped only for a reserve.
2. Only a standby that has everything is listed, unless acks have stopped for want of one. A new standby then gets each session whole before its next ack, and is of no use to a takeover until it has the rest. One counts as late only if another is ahead of it, so a primary that is cut off removes nobody.
3. Only a listed standby takes over, once another server confirms the loss or the primary asks it to. It reads its claim back, and merges one more process of the record, before it acknowledges anything.
4. **A restarted disk vouches for nothing,** since no server can tell an old disk from a current one. Where rule 3 cannot be met, the new primary takes a **census** (`replication/census.py`).
   It merges every candidate and every server that the record names, and then hears from each of those processes once more. For `retention_s` after an edit of the fleet file, it also needs the cell's former candidates (`cell/former.py`).
   Founding a cell needs all of those too, and asks the rest of the fleet whether it holds the cell (`replication/enquiry.py`). So does [a recovery that finds no whole copy](bugs/former-candidate-that-nobody-remembers.md).
   Either may leave out one silent server, which can confirm no write alone. The record then names it, and the cell is [in doubt](../docs/promises.md#a-cell-in-doubt).
5. **A store that may have been restored chooses nothing** (`replication/stored_record.py`). After a *break*, a process is unsure until it sees the record change. An unsure standby may claim only by
   census. An unsure primary changes the record only once each standby has confirmed a later write or [is barred](site-disk.md#a-dead-standby-after-a-break), or after a census, and that change makes them sure again.
6. No server drops a copy that the record counts on, and a rider's move takes text only from the old cell's serving primary.

A primary with no doubt therefore has every token that is left, so its `unknown_session` is final.

A restore can take 0.2 s and keep etcd's cluster id, but it ends every connection. So each server holds one open to each member, and a break is that none of those answers. An election in
etcd, or a restart of one member of three, is no break. A write by hand is one, since the record counts its own puts. With SQLite, any change to the file that no server made is a break.
