# While etcd was down, the loss of a standby and then the spare stopped a cell for good

State: fixed

Found by: a tester of saved state, on real processes

## How it showed

Six servers stood in three zones, and etcd was down. A standby died, and 0.1 to 5 s later so did [the spare](../zones.md#a-spare-outside-the-primarys-zone), which was the other machine of its zone.
Acks stopped in 9 runs of 9. The cell was still stopped 30 s after etcd had returned, with its primary, a standby and the reserve up. Nothing was lost. 0.7.0 has no spare, and went on after 0.2 to 0.6 s. No release had this bug.

## What caused it

When the standby died, the primary tried to list the spare in its place. That swap failed, but might yet land, so acks had to honour both records. Each listed one dead server, and each allowed a skip.
But the rule skipped one name across all records, and there were two.

After an outage the primary may swap only once it has released a write that bars the dead from taking over. It could release none, and a census needed both of them. So etcd's return did not help.

## The fix

A takeover goes by the one record that it finds. So `quorum.confirmed` judges each record by itself, and each may do without a different late standby. What a takeover may assume of its record is unchanged.
So is the bar: a write that skips a standby has reached every other server of each record that lists it.

| Option | Verdict |
| --- | --- |
| Do not propose the spare while the store is in trouble | Not built. The swap that fails may be the first sign of trouble. |
| Propose the reserve first, as 0.7.0 did | Not built. That lists a server of the primary's zone, which the spare is there to avoid. |
| **Judge each record by itself** | Chosen. No message or format changes. |

## What it cost

Nothing that was measured. The tester's case now has a longest wait of 0.2 s.

## The tests

The last of `tests/sim/test_zones.py` loses either standby and then the spare. Six of its eight cases failed before.

`tests/model/test_quorum.py` tries every pair of small records with every set of servers that have a write. The write must be released just when it is on a second disk and every takeover from either record would find it. The old rule failed that by holding a safe write.
The model's histories have no swap that may yet land, so they could not have shown this.
