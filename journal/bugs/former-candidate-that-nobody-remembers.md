# A recovery loses text that only a forgotten former candidate holds

State: partly fixed

Found by: `chaos`, seed 60006102 of the fleet `third`, at 260a3adc

## How it showed

An edit of the fleet file takes a server out of a cell's candidates, and it keeps its copy. Within `retention_s`, all eight of the present candidates lose their folders.
The cell was then recovered empty. A rider got `unknown_session` for a reply that the former candidate still had.

## What caused it

A recovery learnt of former candidates only from the servers that it asked. Each keeps them in its folder, in `candidates.json`.

The seed had 20 servers, a power cut, and every disk spoiled but one of a former candidate. That had 160 tokens of a reply, of which 148 had been shown. The cell went on with 117, from a disk that had been rolled back.

Real servers would have found them. **The simulator has no such file,** so there every restart forgets the former candidates. The seed was replayed with a list that a wipe loses and a rollback puts back.
Its log was the same up to the recovery. The disk that had been rolled back then named the former candidate, and the seed passed. With every folder wiped, the file is of no help.

## The fix

If no candidate and no server of the record has a whole copy, a recovery first asks the rest of the fleet, as a founding does (`replication/enquiry.py`). Its census merges all that know the cell.
Silent servers get 2 s, which is all that it can cost. A founding waits for all but one, but here two dead servers anywhere in a large fleet would then keep the cell dark.

It met 24 random histories on 10 to 16 simulated servers, some with power cuts or an outage of the store. Each cell was served within 2.6 s. Twenty got their reply back, and in four it had expired and stayed gone.
The sweeps of `chaos` ran before this fix. [On ten real servers](../promise-checks.md#after-the-last-fix) a reply came back exact after all eight candidates were wiped, and a dead outsider cost about 2 s. The code before the fix also kept that reply, so the loss has not been reproduced on real processes.

## What is left

It still takes the loss of every disk that the record names, soon after an edit, with no candidate left that remembers the former one. The text is then lost in two cases:

- The former candidate is silent for those 2 s, as are all others that know the cell and remember it.
- A candidate has a whole but old copy, so nobody else is asked. Its folder must lack the list, or be from before the former candidate ever was one.

Seed 60006102 is the second case, for as long as the simulator lacks the file. Giving it one would make its faults milder, so that was left for a change that can be reviewed.

## The test

`test_a_former_home_is_merged_although_every_candidate_has_lost_its_disk` in `tests/sim/test_former_candidates.py`. It is expected to fail if the old home is down for 6 s.
