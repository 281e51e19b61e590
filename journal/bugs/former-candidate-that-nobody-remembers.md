# A recovery loses text that only a forgotten former candidate holds

State: open

Found by: `chaos`, seed 60006102 of the fleet `third`, at 260a3adc

## How it shows

An edit of the fleet file takes a server out of a cell's candidates, and it keeps its copy. Within `retention_s`, all eight of the present candidates lose their folders.
The cell is then recovered empty. A rider gets `unknown_session` for a reply that the former candidate still has.

## What causes it

A recovery learns of former candidates only from the servers that it asks. Each keeps them in its folder, in `candidates.json`.

The seed had 20 servers, a power cut, and every disk spoiled but one of a former candidate. That had 160 tokens of a reply, of which 148 had been shown. The cell went on with 117, from a disk that had been rolled back.

Real servers would have found them. **The simulator has no such file,** so there every restart forgets the former candidates. The seed was replayed with a list that a wipe loses and a rollback puts back.
Its log was the same up to the recovery. The disk that had been rolled back then named the former candidate, and the seed passed. With every folder wiped, the file is of no help.

## The test

`test_a_former_home_is_merged_although_every_candidate_has_lost_its_disk` in `tests/sim/test_former_candidates.py`.
