# A station that was cut off from every verifier kept its cell

State: fixed

Found by: a tester of the pool

## How it showed

A station with no verifier lost its link to the room of verifiers. Its standbys, at other stations, still had theirs. Its riders had no token for as long as the cut lasted.

## What caused it

Every reason for a handover was about the primary's own process, verifier or disk, or about its phones. Nor could it have known that a standby would do better, since only a primary polls verifiers.

## The fix

A primary with no verifier in reach has its standbys ask the cell's verifiers. It hands over to one that has had answers for 1.5 s, while it has had none itself.
That wait keeps the cell in place when the verifiers come back for everybody, and a standby happens to hear first. If no standby reaches one, the cell stays.

A planned move between such stations asks too. Otherwise the cell would go back to its home 3 s later, and stop again.

On real processes, the riders then waited 2.8 s.

Standbys could have polled all the time, so that the answer was ready. That would triple the polls of a metro in calm, to save a part of a second, so it was not built.

## What it cost

Two new messages between servers. A drain or a return home between such stations waits for one more round trip.

## The tests

The last two in `tests/sim/test_last_verifiers.py`.

## During a pilot

A tester of this fix cut a station off from the verifiers of `[model]`, and left it a pilot's. It kept its cell, its riders waited for good, and newcomers got the pilot's model. The rule had asked whether any engine was in reach.
It now asks for the servers that are to run the cell's own model, and so does the question to its standbys. On real processes the riders then waited 3.0 s. `test_so_does_one_that_reaches_only_a_pilots_verifiers` in `tests/sim/test_last_verifiers.py` shows it. A newcomer who asks in those seconds still gets the pilot's model.
