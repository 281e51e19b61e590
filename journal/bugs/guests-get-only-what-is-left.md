# A helper's own riders leave its guests no room

State: partly fixed

Found by: a tester of admission

## How it showed

Five stations each have 1.5 new riders a second, and one has no verifier. Three of the four servers with verifiers lose most of their CPU for 12 s, and hand their cells to the fourth.
Afterwards those four cells admit everybody. At the station with no verifier, 17 of 80 riders started within 3 s in the next 45 s, on real processes. After a minute all did. No promise is broken, but 0.6.0 started 24 of 24, since it did not count guests against their helper's own failover.

## What caused it

A server that was short of CPU [takes no guests for a while](../shedding.md), so the fourth verifier is the only helper, though three stand idle. Its own cells and its guests share the prefill that its loss may leave.
Its own newcomers count only the guests who have been admitted, and not those who wait. So guests get what is left, which is little.

Counting the waiting guests would not be enough, since their cell refuses them before they are offered.

## The fix

Such a station now [uses the resting verifiers](../shedding.md#when-a-cell-has-nowhere-else-to-go), unless twice as many others are sound. In one run of the same fleet on real processes, all 59 of its riders started within 3 s in those 45 s.

## What is left

Where every verifier is overloaded by its own riders, guests still get what is left. Four simulated stations each had 100 new riders in 8 s. At the three with verifiers 83 to 95 started within 2.5 s, and at the fourth 47.
Its demand would have to reach the helpers. That was not tried.

## The tests

Both are in `tests/sim/test_shared_verifiers.py`. `test_a_station_is_not_shut_out_by_the_riders_of_its_only_helper` failed without the fix. `test_in_an_overload_a_station_starts_as_many_riders_as_those_that_have_verifiers` is expected to fail.
