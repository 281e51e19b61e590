# A change of model stranded running replies for good

State: fixed

Found by: a tester of the core, at 8abbf692

## How it showed

During `switch-model`, a reply never went on if its rider moved with a gap of a second, or its cell stopped for 8 s twice, or the power was cut. In a fleet of three, one crash was enough. The command could still exit with 0.

## What caused it

Only live, seated state kept the old engine: a seat, or a mark that lapsed after 5 s of silence. A primary that ran the old engine itself asked for no other. And every start loaded the new model.

## The fix

- An unfinished reply keeps its engine for 30 s of service after it loses its seat.
- A verifier whose restart would change its model waits for a primary's word, and asks for it.
- Of two engines that each lack a second verifier, the incoming one is given, so the old replies run out on two.
- A server gives up its model only by stopping on purpose. After a crash it starts with the one in its `outgoing-model` file, for three failed starts at most.

## What it cost

A change can take 30 s longer, and waits for as long as a cell is stopped. The rule for crashes caused two more bugs. `restart` took a crash for the change, and now restarts such a server again. [The other](drained-server-keeps-the-old-model.md) has a file of its own.

## The test

`tests/sim/test_engines_kept.py` and `tests/ops/test_outgoing_model.py`.
