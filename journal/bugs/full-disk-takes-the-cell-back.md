# A server with a full disk took its cell back every second

State: fixed

Found by: `chaos`, seeds 5001586 and 5001771 at 81bb549

## How it showed

A standby's disk filled, and the primary restarted. That standby was the only listed process left, so it took over. The cell then stood still until the disk was freed, for over 20 s.

## What caused it

It stood aside, as a primary whose disk stalls should. But the record still listed it, so it could take over again within a second. A restarted server must wait longer than that to recover, and each new epoch began that wait again.

## The fix

While its disk is stalled, the record's own primary counts as unlisted. A recovery ranks it last.

## The test

`test_the_only_listed_process_leaves_the_cell_to_restarted_servers_if_its_disk_is_full` in `tests/sim/test_doubt.py`. It is a race, and my first script did not meet it. Both seeds pass with the fix.

## What it cost

Nothing. Once its disk works, it may take over as before.
