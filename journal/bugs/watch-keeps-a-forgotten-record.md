# The simulator's watch judged acks by a record that nothing remembered

State: fixed

Found by: `chaos`, seed 5001153 at 81bb549

## How it showed

The watch said that s1 had shown 27 tokens which the listed s3 and s2 had not synced.

## What caused it

The alarm was false. These are the store, the disks and the processes in that run:

| Time | The store | The latest epoch on the disks of s0 to s3 | Processes of epoch 6 |
| --- | --- | --- | --- |
| 19.1 s | Epoch 6, led by s3 | 6, 6, 6, 6 | All running |
| 22.0 s | Restored | None, 2, none, none | None |
| 24.9 s | Epoch 3, a recovery by s1 | 3, 3, 3, 3 | None |
| 26.4 s | Epoch 3, with s1 and s0 | 3, 3, 3, 3 | None |

s1 merged every candidate, and its acks rested on s0, which the record listed. The watch ignores a record that is older than one it has seen, since a late swap can land on a restored store
while the later epoch goes on. So it still asked for the members of epoch 6. If the store were put forward to that record again, it would list no running process, and a census would follow.

## The fix

The watch ignores an older record only while the latest one's primary is running, or a disk holds a later one. Otherwise it judges by the older record, and at once checks
that its members have every token that was ever shown (`lab/sim/watch.py`). With that, the seed passes at 81bb549 with the same faults. The server did not change.

## The tests

`tests/sim/test_forgotten_epochs.py` puts the store and six disks back. One test gets the false alarm from the old watch. The other plants an ack that skips both standbys of the new record, and the watch names them.

## A second form

At first any running member kept the later record in force. In seed 101001384 (`hub`, at f6f69d26) a standby's claim landed, its process died before it knew, and the store was restored. The old primary rightly went on, but was judged by that claim, which listed it.
No ack can come under a record that no disk holds, so only the claim's own primary now counts. The last test has both the false alarm and a planted skip.

That seed had first crashed the simulator, which looked up a listed server that an edit had yet to start. Neither fix costs the product anything.
