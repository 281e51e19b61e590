# The table of what stops a cell left out five waits

State: fixed

Found by: the tester of the failover rules

With real etcd, cells stayed stopped in five cases for which the manual said that they serve, or said nothing. All follow from [the rule for restored stores](two-primaries-after-a-restore.md), and none lost a token.

- A reset of a server's connections to etcd is a break, though etcd ran throughout. The table spoke only of a restart.
- After a break, a primary whose listed standby is dead cannot write the record, so it cannot replace a second standby either.
- A standby that restarts is a new process, and does not count as "one of the two" coming back.

The waits are what the rule costs, and a cheaper one [was tried and is unsound](two-primaries-after-a-restore.md#an-attempt-to-cost-less-which-was-dropped). So the table was corrected, and now defines a break. In each case `status` names the
server, and `recover --without` goes on. `test_a_serving_primary_that_cannot_replace_a_dead_standby_goes_on_without_it` in `tests/sim/test_doubt.py` shows one.
