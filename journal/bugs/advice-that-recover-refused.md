# `status` advised a command that was refused

State: fixed

Found by: the tester of the operator's tools

A cell waited for a server that had since been deleted from the fleet file. `status` said to run `draftcell recover --without b`, and that command said that no server is named b.

The command now passes over names that the file lacks, since it goes on without those servers anyway. A mistyped name then gives up nobody, and the error names the server that is still awaited.
`test_a_cell_goes_on_without_a_server_that_is_gone` in `tests/ops/test_fleet_commands.py` gives such a name. It cost nothing.

The tester of the failover rules found the worse half. If the cell was being served, but could not change its record without such a server, plain `recover` said "nothing to recover" and sent nothing. The cell
could then neither drain nor fail over. The command now counts every awaited server that the file lacks. The test is `test_a_dead_standby_that_has_left_the_fleet_file_is_given_up_by_a_cell_that_serves`.

The tester of the data folder then found that passing over such a name was wrong too, if the servers had not yet reloaded the file: they still awaited it. Every name is now sent as it was typed.
