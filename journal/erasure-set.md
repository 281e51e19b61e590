# One set of erasures for the fleet

## The problem

[An erasure was a second of one cell's clock](erasure.md), and that clock forks when a cell is founded again or recovers from old disks. On real processes, `erase` exited with 0,
an older disk came back, and the rider was served, even while the record held the erasure. The command also needed a primary in every cell, and several rounds.

An erasure is now an owner's hash and a random id, with no time. (The id [later gained a date](stopwatches.md#dates-as-a-veto), which never decides by itself.) A session names those of its owner that were known when it was made. That leaves one question: how 270 servers and
the record store keep a set that only grows, perhaps to 100,000, and how a primary is sure to have it before it serves.

## Comparing sets

The options that lost were settled by reasoning, and not built.

| Option | Verdict |
| --- | --- |
| Send the whole set on each new link | 2 MB a link |
| Number the erasures, and send those after the last one seen | A restored store uses the numbers again. That is the fault of the clock over again. |
| One checksum, and the whole set if it differs | One missed erasure costs 2 MB from a peer, or 100,000 keys from etcd |
| An etcd watch | A second kind of connection, a full read after each break, and nothing for SQLite |
| 256 parts by the owner's first byte, each with a checksum | Used. Comparing costs 2 kB, and one missed erasure costs 8 kB. |

A copy remembers the sum of every part that it has had or taken in. So it knows without a message that a peer which is merely behind has nothing for it.

The store has one more key, with the 256 sums, which changes in the same transaction as the erasures' own keys. It is read along with every cell record, so sets that agree cost no call.
That key also chooses who refills a restored store: a server that loses a write to another stays away for 10 to 20 s. With 12 simulated servers and 10,000 erasures, fewer than 12 writes were wasted.

## Having the set in time

The first plan put a digest in the catch-up messages, and a condition in the election. Moves and loans would each have needed the same. Instead, a cell is given no message from a peer, and no
reading from the store, until its server has every erasure that the sender had. A link begins with the sums and then carries each new erasure in order, so usually nothing waits.
Removing either wait, or the sums at the start of a link, fails a test in `tests/sim/test_erasures_spread.py`.

Wrong sums in the store must not stop a failover. So a part counts as had once it has been listed, whatever its sum says, and the sum is then put right.

## Measured

`benchmarks/erasures.py`, once, with three real servers, one etcd member and 100,000 erasures. The machine has 32 cores, and had a load of 54.

| | |
| --- | --- |
| An idle server, with none and with all | 4.0% and 3.9% of a core; 85 and 103 MiB |
| Idle etcd, with none and with all | 1.1% both times |
| A restart of all three, when only the store has them; when all do | 3.9 s; 1.8 s |
| Reading the file | 0.29 s |
| Refilling an emptied store | 32 s, with no gap between tokens over 0.07 s |
| `draftcell erase` | 0.72 s |

## Details that mattered

- 0.4.0's command needed no access to etcd. So each server also says whether it has seen the erasure in the store, and that is enough for exit code 0.
- An erasure can reach a primary from another server before the command does. The count of sessions is therefore kept by erasure, and not by call.
- A helper did not know whose text it cached. A loan now carries the owner's hash. Dropping all guest text would have been simpler, but would leave standbys cold after every erasure.
- A link's table of texts has no owners, so both ends empty it at each erasure.

## What is left

- The set never shrinks. Each erasure also leaves a 2 kB revision of the sums in etcd, until [a server compacts that](bugs/what-only-grows.md).
- If one erasure's key is deleted by hand and the sums are not, nothing notices until a server lists that part. At first no server that had the key ever did, so the store silently stopped being a copy.
  Each server now lists four parts a minute, in turn, and puts back what they lack. That is no call in a fleet with no erasures, and about 7,000 keys a second for 270 servers with 100,000. A restore takes the sums back too, and was always noticed at the next reading.
- A verifier's cache of tokenized prompts is not emptied, since every running reply would then be tokenized again. Its unused entries now lapse instead ([the bug](bugs/erased-text-in-memory.md)).
- While a large set is being put back, the command's own write can keep losing to that. [That has been fixed](bugs/erase-loses-to-a-refill.md).
