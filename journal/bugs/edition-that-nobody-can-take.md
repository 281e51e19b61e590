# An edition that no server could take moved a cell, and then blocked every handover

State: fixed

Found by: a test of refused secrets, which failed once in CI after passing in several full runs

## How it showed

Three servers had a fleet file with a secret that they refused, so none could take the next edition. The test then waited 30 s for the home to lead, and it never did. With three copies of the test beside a run of other tests, it failed six times in six.

The first guesses were about the standby that the test had paused: a lazy redial, or the backoff of a return home. The logs showed neither. The standby was back within 3 s, but the cell had moved before that: "b, cell 0: primary in epoch 2: a handed over, as it is draining".

## What caused it

A server that could not take an edition stood aside, whether or not any other had done better. A primary drained, and a standby called itself unhealthy.

- The servers do not fail at the same instant. If the primary was first, it handed the cell to a standby that had yet to fail. In the simulator the cell went through all three.
- Once all had failed, none was a fit successor. So the cell never went home, and `drain` found nobody to take it. A simulated test shows that too.

Tokens and denials were never at risk.

## The fix

Being out of date is relative. A server stands aside only once another has said that it took a later edition, and it then hands its cells only to a standby with a later edition than its own.

| Option | Why not |
| --- | --- |
| Let the test accept any primary | The move was needless, and the blocked drain was a real fault. |
| Only the choice of successor | The cell stays, but no standby is fit for a drain or a hung verifier. |
| Only "another has taken it" | With one standby that has the edition and one that has not, the cell may go to the wrong one first. |
| "Another has taken it, and is in touch now" | A server would turn fit whenever the other was silent for 2 s. |

## What it cost

Nothing. At first the reason for leaving was a field of the condition that servers send each other, although only its own server read it. That one byte shifted every simulated run, and one seed then had a late token.

That late token is a fault of its own, which taking the byte away only hides. At 86f34986, in seed 82000124 of `notices`, a running reply of cell 3 waits 2.5 s, from 4 s after its cell has left a full disk. The wait begins a second before any return home is considered, so the handover is not its cause. It was not traced further.

## The tests

The last three of `tests/sim/test_denials.py` failed before the fix. The real test is unchanged.
