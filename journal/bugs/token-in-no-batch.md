# A right token was in no batch of a run's history

State: open, and not reproduced

Found by: the bench's checker, in three runs that each killed a server

## How it showed

The checker said that a session had tokens that none of its checks had yielded. No token was wrong or lost, and no run was kept.
That check compares a reply's length with the furthest that any batch reached. So it would notice one missing batch only through the one or two replies that ended in it.

## What was tried

**The earlier guess was that a killed server had not written its last batch. Nothing bears that out.** A batch's line is flushed before its verdicts are passed on, in a hub and without one, and was so in the commits of those runs.

| Trial | Result |
| --- | --- |
| A process wrote lines of 256 jobs and reported each after its flush. It was killed and started again 300 times, and its file was merged in many parts. | 50 lines were torn. None of the 7,602 that it had reported was lost. |
| Two small hubs at 0.7.0 were killed nine times. Every position of every ack was looked for among the batches, which is far stricter than the checker. | All 175,548 acks were covered. |
| `push-alert-lost` was thinned, and its hub killed ten times, three of them while it led. The same search was made. | All 80,918 acks were covered. |

The recorder skips a batch whose first job is a trial's. By reading, no session can ride in one: nothing is planned during a trial, and running ahead has no room then.

A session that was [twice in a hub's batch](session-twice-in-a-hubs-batch.md) is not the cause, since both of its jobs were recorded.

## What is left

The cause is unknown. The runs that showed it were at full size on quiet cores, and these trials were not.
The checker now says how far the session's checks came, and how much was shown and stored. If it shows again, keep the run, and see whether a whole batch is missing or only one job.

## The tests

None, since nothing makes it happen.
