# A helper's own riders leave its guests no room

State: open

Found by: a tester of admission

## How it shows

Five stations each have 1.5 new riders a second, and one has no verifier. Three of the four servers with verifiers lose most of their CPU for 12 s, and hand their cells to the fourth.
Afterwards those four cells admit everybody. At the station with no verifier, 17 of 80 riders started within 3 s in the next 45 s, on real processes. After a minute all did. No promise is broken, but 0.6.0 started 24 of 24, since it did not count guests against their helper's own failover.

## What causes it

A server that was short of CPU [takes no guests for a while](../shedding.md), so the fourth verifier is the only helper, though three stand idle. Its own cells and its guests share the prefill that its loss may leave.
Its own newcomers count only the guests who have been admitted, and not those who wait. So guests get what is left, which is little.

Counting the waiting guests would not be enough, since their cell refuses them before they are offered. Either their demand must reach the helper, or a cell with nowhere else to go must be allowed a resting one. Neither was tried.

## The test

`test_a_station_is_not_shut_out_by_the_riders_of_its_only_helper` in `tests/sim/test_shared_verifiers.py` is expected to fail.
