# A lost record was rebuilt by whichever server heard first

State: fixed

Found by: the test of `recover`, once a starting server took longer to answer

## How it showed

`recover` gave the cell to a server other than its home, which was up. Nothing was lost, but the cell then had to move, and a blank disk could have been chosen too.

## What caused it

The best placed server gets 1.5 s to claim, counted from when all have answered. That time ran out while they all waited for the operator.

## The fix

It counts from the operator's word too. If the best placed server is not told, the recovery takes 1.5 s longer.

## The test

`test_a_lost_record_is_rebuilt_at_home_whichever_server_hears_first` in `tests/sim/test_restored.py`.
