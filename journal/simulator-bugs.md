# Bugs that the simulator found

A seed is given as it failed at the time; later changes have moved its run. The scripts are in `tests/sim/` and `tests/replication/`.

## Could lose saved tokens

| Found by | Cause | Fix |
| --- | --- | --- |
| Seeds 704, 1771 | A primary whose copy had no clock took it from its own uptime. When a wiped server led a recovery, the cell's clock leapt ahead and **every session expired**. Between real machines, uptimes differ by days. | The clock starts at 0, and the watch checks that it never runs ahead (84078a4). |
| Seed 640 | A deposed primary dropped the changes that it was gathering for its next write, but kept them in memory. Its catch-up compared memory and found nothing missing, so it was listed with a gap on its disk. | It saves its recent sessions as it steps down (9ad98e2). |
| Seed 908 | A recovering primary listed itself once a standby had the merged disks, before its own disk had. | The swap waits for its own sync (388e9ab). |
| Seed 939 | Standbys that gave way to others were never told. When the record was rolled back to list them, they took over with old copies. | They are sent the record that drops them (9ad98e2). |
| Reading, then a script | A cut-off primary that found the record missing or old wrote its own again, with a spare as standby. It then served beside the real one. | It must first hear from every server that it lists (84078a4). So a lost record and a dead standby together now stall the cell until that server is back. |
| Reading, then a unit test | A session taken from one standby could move to a second whose checksums had agreed with another's, and be left out of that one's catch-up. | Such sessions are always filled in (84078a4). |
| Reading | A spare that had discarded its copy could still confirm a late write of the old stream. | Discarding ends the stream (90662b4). |

One case remains, and no server can detect it: the store is rolled back to exactly what a cut-off group of servers last saw. That group can
then serve beside the real primary, and each side lacks the other's newest tokens until they meet. [That was later made harmless](old-copies.md), and
the two seeds left failing below were fixed.

## Cost only time

| Found by | Cause | Fix |
| --- | --- | --- |
| Seed 27 | When one message of a catch-up was lost, confirmations of later writes kept it alive for ever. A recovery then never ended. | Replies come in order, so such a confirmation restarts the catch-up (84078a4). |
| A script, and real runs | A draining server never counted as drained, since its primary kept calling it. | It is spare once it is unlisted and out of the stream (90662b4). |
| Seeds 110, 274 | With every server draining, none was taken as a standby, and the cell stood still for 20 s. | A draining server will do until another answers (90662b4). |
| Real runs | A new cell was taken from its founder within 5 ms, on answers given before the founding. | A newer epoch clears old answers, and only a server that has itself lost the primary claims (90662b4). |
| The logs of many seeds | After a takeover, the second standby to catch up was evicted for lateness and listed again half a second later. | It is late only by as much as it trails the first (84078a4). |
| Seed 161 | Taking a standby's later clock did not restart the current second, so the cell's clock gained up to 1 s. | It does now (363e71f). |
| Seeds 121, 128, 202, 554, 1212, 3705 | After a power cut that closed no link, phones took 5.1 to 10 s. They shunned every server that had fallen silent, and waited on handshakes that nobody would answer. | A server that has won a newer epoch is dialled again at once (38a6ba0). |
| Seed 2360 | A new primary kept a seat for a finished reply only if it had ended within 2 s. A phone that had missed its last ack lost its share at a second change of epoch. | Such seats are kept for the usual 10 s (73ad24e). |
| A script | While a shaper was down, every primary in turn handed the cell on. | Only to a standby that has phones (1762ae4). |
| A script | A silent phone whose reply ended meanwhile held its seat for up to 20 s. | The end of a reply no longer renews the seat (9bcf2ec). |

Seeds 521 and 1085 found a bug in the checker: it kept the old cell for a phone that moved between its ask and its admission (9ce7302).

## The third ten thousand

Seeds 10,000 to 19,999 all passed at b102c3e. Seeds 20,000 to 29,999, at 0f7861c, gave ten failures. Two clean runs of that size had made
us think that the simulator had nothing more to find.

| Seeds | What happened | Change |
| --- | --- | --- |
| 29286 | **A server took a cell with an empty copy.** It had read a record that did not name it, and so counted itself a spare. A swap by the dead primary then landed late and listed it. Its clock jumped past the retention time, so it dropped its copy as a long-time spare, and it later took over as a listed process. | 36b0ce9: a copy is dropped only on a current read, and a process that dropped one may not claim until it has caught up. Dropping had been the one step whose safety rested on time. |
| Seven | Waits of 2.03 to 2.46 s with heavy drafts. Since 402cdf5 a phone closed its link the moment that its primary stopped serving, and a mere clock jump then cost it a handshake. | 7569913: only after 0.25 s |
| 20700 | A session expired after 11 s of a 15 s retention, because each of many clock jumps advanced the cell's clock by a second. | None. It is stated in the promises. The seed still fails. |
| 25110 | The record was rolled back just after a swap that only a muted primary knew of. The takeover listed a standby that lacked one token until its catch-up. The new primary had everything. | None: no server that could be heard knew better. It is stated in the promises. The seed still fails. |
