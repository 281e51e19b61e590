# A server that could not serve blocked those that could

State: fixed

Found by: the review of 0.3.0; the last case by the stricter `chaos`

## How it showed, and why

Enough servers were up, and the cell stayed stopped.

| Case | Cause | Fix |
| --- | --- | --- |
| A recovery was led by a server whose verifier hung from its start | A verifier that had never run a batch did not count as a delay | It counts, so the cell is handed over |
| It was led by a server with a full disk | The home was always best, and could list no standby to hand over to | A stalled disk ranks last, and a primary whose disk stalls before it serves stands aside |
| Another server's disk was full | It answered nothing, which under the new rules would block every census | After 1 s it gives its copy without syncing. It takes and confirms nothing. |
| Only the primary was cut from etcd, and both standbys restarted | They waited for the primary, which could not list them | [A census lets them stand in](standbys-restart-while-the-store-is-down.md) |
| A cell was removed, and put back after `retention_s` | The listed processes had dropped their copies, so none could take over, and none would recover while those ran | A process that has dropped its copy counts as restarted |
| The record named only servers that had left the fleet | `recover` refused a cell that had a record | It goes on without servers that are not in the fleet file |
| A recovery's winner was cut from the store before it had listed its standbys | Its heartbeats kept the others from claiming | It stands aside after 2 s |

## The tests

`test_a_home_that_cannot_serve_leaves_the_recovery_to_the_others` and `test_a_cell_that_is_put_back_after_its_copies_were_dropped_serves_again` in `tests/sim/test_doubt.py`.

## What it cost

After a power cut with a full disk on the home, the cell serves in 2.7 to 2.8 s in the simulator, where it never did. With one on a standby it takes 1.9 to 2.0 s, where it took 1.5 to 1.6 s.

## What failed

Once a full disk gave its copy, an old test stopped testing anything: it had used a full disk to keep a copy from a new primary. It now kills that primary at the instant of its claim.
