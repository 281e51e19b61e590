# A cell that had lost its primary and every standby named no way on

State: fixed

Found by: the tester of the record store's fixes

## How it showed

With five servers and `standbys = 1`, the primary and its standby were killed. The cell stopped, as it must, but `status` said only that the primary did not answer. The same held with two standbys, if both died with the primary.
If the primary and the reserve died, the standby said that a takeover needs one of them, and not what to do if both are gone for good. `recover --without` worked in each case, but nothing pointed to it.

## What caused it

The reason for a wait comes from a server's election, and only the primary and the standbys run one.

## The fix

If the primary is silent and all that answer are reserves or spares, `status` itself names the silent candidates and the command. The standby's message names them too. Who may take a cell has not changed.

## The test

`test_a_cell_that_has_lost_too_many_servers_names_them_and_the_way_on` in `tests/sim/test_health.py`, which then gives that command's word to the servers.

## What it cost

Nothing. In the first case the advice is only in `status`, and not in a server's log.

## After a power cut

The tester of this fix found that a restarted reserve calls itself catching up, so the advice was still missing. It is now given unless a standby answers.
`test_so_does_one_whose_primary_and_standbys_do_not_return_from_a_power_cut` shows that. With one server left, the command that it names still needs a second.
