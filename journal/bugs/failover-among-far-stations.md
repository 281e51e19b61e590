# A failover takes over 5 s among very distant stations

State: open

Found by: the review of 0.3.0

## How it shows

With a round trip of 1.2 s between servers, the primary pauses, and replies resume after 6.2 s in the simulator. With 1 s they take 5.3 s.

A recovery after a power cut is slower still if etcd is far away, since every connection to it must be made again. With eight servers starting on four cores it took 3.6 s beside etcd, and 5.3, 6.3 and 13.3 s with round trips of 120, 200 and 400 ms.

## Why it is left

A takeover must notice the silence, have another server confirm it, merge a second copy and save the first token on a standby. That is about four round trips and 1 s, one after another, and each keeps Saved or Once.
So the 5 s cannot hold much beyond 900 ms. The manual's limit of 450 ms leaves room for prefill and for a process's start. Between the two, whether a resume is in time depends on the cell's cold text, and admission does not allow for the distance.

## The test

`test_replies_resume_among_stations_that_are_over_a_second_apart` in `tests/sim/test_limits_of_time.py` is expected to fail.
