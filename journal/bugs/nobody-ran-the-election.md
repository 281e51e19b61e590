# After a restore, the servers that could recover a cell took themselves for spares

State: fixed

Found by: `chaos`, seeds 3000904 and 3100088 at e081892

## How it showed

- The store was restored, one disk was wiped, and the primary was cut off. The cell rightly waited for that server, but no server said so, and `status` named nobody.
- After a restore, a recovery waited 1.5 s for a better placed server that never claimed. With a call to the store that timed out, the cell served again just over 5 s after the repair.

No token was lost.

## What caused it

Only the servers that the record names run an election, and each went by the newest record that it knew. After a restore they know different ones. A standby of the restored record remembered a later
record without it, and the server that had taken its place had lost that record with its disk. A recovery also ranked servers by the newest record that any of them knew, which the best one might never have seen.

## The fix

A server runs the election if either the stored record or the newest that it knows names it. A recovery ranks a server last if it would not run one, by what that server says it knows. Both use `electors` in `replication/claims.py`.
Who may claim, and what a winner must merge, are unchanged.

## The tests

`test_a_server_that_only_the_restored_record_names_still_works_for_a_recovery` in `tests/sim/test_restored.py`, and
`test_a_recovery_is_not_left_to_a_server_that_a_restored_store_calls_a_spare` in `tests/replication/test_claims.py`.

## What it cost

Until a restored record is written again, a server that only it names polls the others if it hears no primary.
