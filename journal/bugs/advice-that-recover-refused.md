# `status` advised a command that was refused

State: fixed

Found by: the tester of the operator's tools

A cell waited for a server that had since been deleted from the fleet file. `status` said to run `draftcell recover --without b`, and that command said that no server is named b.

The command now passes over names that the file lacks, since it goes on without those servers anyway. A mistyped name then gives up nobody, and the error names the server that is still awaited.
`test_a_cell_goes_on_without_a_server_that_is_gone` in `tests/ops/test_fleet_commands.py` gives such a name. It cost nothing.
