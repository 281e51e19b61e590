# A hanging dial was not repeated when a restored cell's epoch was lower

State: fixed

Found by: `chaos`, in seed 330000956 of the fleet `second`

## How it showed

After overlapping wipes, cuts and a restore of the store, one resume came 12.7 s late.

## What caused it

A dial that a power cut interrupts is never answered, nor refused. A phone repeats it once it hears that its server has won a later epoch. But a restored cell can count from a lower one, and the phone then waited out the dial.
A standby could have relayed for it, but its requests for a relay had backed off to one in 5 s while the cell had no primary.

## The fix

In both clients, any other epoch is news to a dial that has not opened, and any other epoch ends that backoff. The seed failed at 0.7.0, and passes there with only that change. Later changes shift its faults, so scripts hold the case.

## What it cost

Each change of epoch can bring one more request for a relay.

## The tests

"a hanging dial is repeated once its server leads a restored cell, whose epoch is lower" in `tests/vectors/failover.json`, and "another epoch ends the backoff between requests for a relay" in `tests/vectors/relays.json`.
