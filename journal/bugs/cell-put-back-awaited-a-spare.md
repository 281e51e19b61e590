# A cell that was put back waited for a dead spare

State: fixed

Found by: `chaos`, where it was first taken for a false alarm, and then the tester of seats and scheduling

A cell was out of the fleet file for 3 s. All four processes of its record ran throughout, and the store never failed. It then waited for a dead server that its record did not name, saying that the store may have been restored.

A server forgot what it had read of a cell that left the file, so it came back unsure. It now keeps that reading, and the era shows whether there was a break meanwhile. After `retention_s` the copies are gone, and the
cell needs every candidate, like a new one. `chaos` cannot yet tell those two cases apart, so it still allows a wait after any removal.

The test is `test_a_cell_that_is_soon_put_back_does_not_wait_for_a_dead_spare` in `tests/sim/test_doubt.py`. It cost nothing.
