# A test waited for a spare server to report a lost record

State: fixed

Found by: a run of the tests, in which `test_a_lost_record_is_recovered_with_its_sessions` timed out once

That run left no trace. Three copies at once on two cores passed 75 times of 75. Of eight at once, one waited 30 s in vain for server a's health check to fail.
Its logs show why: a had stalled, b had taken the cell and unlisted it, and the test then killed all three. So a started as a spare, which has nothing to report. Only b said that the record was missing.

The test now waits until a leads with both standbys, and kills it last. No assertion or limit changed.

Another of the eight failed as its fleet started, since a was short of CPU and rightly did not take its cell back. Every test that expects a cell at home fails at such a load.
