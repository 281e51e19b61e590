# One process admits more riders than it can serve

State: fixed

Found by: running `hub` with a single worker

## How it shows

Eight cells of 1,000 phones joined one process within 15 s. In three real runs at 1188464 it refused 4,400 to 23,700 requests, but still seated 4,700 to 7,000 phones, who waited up to 6.0, 3.8 and 2.7 s.
In two of the runs it also refused sessions that it had admitted. The load generator ran at most 33 ms late at p99. With a worker for each cell, this load does not fill a process.

## What caused it

[Admission closed](../one-price.md#the-forecast-and-a-servers-cpu) only while ticks ran over 50 ms late, and opened again in every lull. The hellos and refusals of phones with no seat also went ahead of the turns.

## The fix

[Seats now follow the rate of turns that the process is measured to give](../cpu-in-admission.md). [The quickest rushes](hub-on-two-cores.md) have a page of their own.

## The tests

`test_a_process_that_is_far_too_slow_keeps_the_2_s_except_as_it_hands_over` in `tests/sim/test_uneven.py`, and `tests/core/test_cpu_seats.py`.
