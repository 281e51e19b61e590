# Runs: one turn for several batches

## The problem

`strong-station` fills its one core and leaves its verifier idle for up to a third of the time. [No function has a tenth of that CPU](cost-of-a-turn.md#the-roofline).
But three quarters of its turns are [fillers'](fillers.md), which yield one token. Each pays for a pick, a commit, a piece on three disks, an order and a bid, and then the same phone is picked again.

## The design

While a process takes over half of a core, a filler's turn *runs on*: the same job goes into a later batch with its token added, and nothing is committed until the run ends (`engine/runs.py`).
A run ends when its ack is due, which is 50 ms after the last one at half a core and 200 ms at a whole one. It also ends with its reply, when due turns, prefill or guests want its slot, or when anything else has touched its cached text.

The tokens are only in the job. To the sessions, the log and a failover a run is one slow turn, like a lent one, so no rule of safety changed. Each token still comes out of a batch of its own.
