# A change of model in a busy fleet passed the 2 s

State: fixed

Found by: judging the waits of a test that had counted only refusals, in the simulator

## How it showed

Four servers check two sequences in 100 ms, and change their model with no fault. With 12 riders each, the longest waits were 2.2 to 2.3 s in three runs of three. With 14 they were 2.6 to 2.7 s.

## What caused it

A drain draws every session to the verifiers that stay, since admission has kept room there for one lost server. But in a change of model most of those have another engine.
So as the third server drained, 40 replies of the old engine went to its last verifier, which gives 20 turns a second. The draining server then stood idle for 20 s, until they had ended.

## The fix

If some verifier that stays cannot check a session, it is drawn only once the others have the turns for all sessions of that engine (`pool/hosts.py`). Until then the draining server goes on checking it.

I first held back only the sessions that found their new verifier full. With 12 riders that was still late. Each cell decides alone, so several can fill the same free turns.

## What it cost

Nothing in that fleet, since no verifier stands idle. Each figure is one simulated run, without the fix and with it.

| Riders in a cell | Longest wait, s | The change took, s | Tokens/s | Refusals |
| --- | --- | --- | --- | --- |
| 8 | 1.50; 1.50 | 33; 33 | 124; 123 | 0; 0 |
| 10 | 1.96; 1.39 | 39; 35 | 126; 137 | 11; 0 |
| 12 | over 2; 1.80 | 44; 36 | 129; 142 | 59; 2 |
| 14 | over 2; 1.80 | 45; 39 | 131; 149 | 105; 29 |
| 17 | over 2; 1.90 | 56; 42 | 124; 148 | 252; 106 |
| 25 | over 2; 1.73 | 57; 54 | 139; 153 | 1,657; 1,446 |

## The test

`test_a_change_of_model_that_refuses_newcomers_keeps_every_promise_to_the_rest` in `tests/sim/test_awkward_moments.py`.
