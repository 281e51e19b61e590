# In a cell in doubt, some replies wait for up to 15 minutes

State: partly fixed

Found by: a tester of the promises, at 8abbf692

## How it shows

A cell is recovered while one of its candidates is away. A restarted app, a rider who moves before resuming, and a phone of 0.4.0 then wait until that server returns, an operator gives it up, or `retention_s` has passed. An existing session is promised 5 s.

## What causes it

The missing server may hold the only copy of tokens that were shown, so the cell serves a reply only if its phone [vouches](../doubt.md) that it was shown no more than the cell has. These phones do not.

For an app that has forgotten what it showed, two histories look the same to every running server: one in which the present copies are whole, and one in which their disks were rolled back and the missing server has more. Going on is wrong in the second.
That does not hold for a rider who moves. She knows what she was shown, but a vouch names one cell's doubt, which she had not heard of.

## The fix

- **A rider who moves.** The old cell names its term, and the new one passes that to the phone in its `Wait`. The phone vouches by the usual rules, and the old cell judges that as if she had come back. The model's phones were changed first.
- **A second ask.** An app whose patience ran out asks again from position 0, for which it cannot vouch. Its client now keeps the length and hash of what it showed, and the terms that it asked.
  When put off, it vouches from there, and then takes the reply from its start. If the cell lacks that text, it goes back to a plain ask, since the reply may only have expired.
  At first the cell saved that resume as a wait, which held an expired reply's request for one more retention. It is now marked as a trial.
  Any repeated reason for a wait also ended the trial for good, even a short silence of the old cell. Now only a doubt does.

A move costs one more round trip to the phone and one between the cells, and a second ask two to the phone. Neither was timed, beyond the 5 s in the simulator.

## Why no fix is possible

A restarted app and older phones still wait. After a restart, no client knows what it showed. It was a wrong guess that an app which stores its text does. A page stores `saved` when it is told of a change, so take two histories in which it has stored n tokens:

1. It showed n, and the cell's copies are whole.
2. It showed one more, and died before that was stored. The present disks were rolled back to n, and the missing server has the last token.

The new page and every running server see the same in both. Going on commits position n twice in the second, and changes it if the engine wavers. Waiting misses the 5 s in the first.

An app could know, if it made every token durable before showing it, and every term before sending to it. That needs a new call in both clients and a change to each app, and was not built.
Phones of 0.4.0 never vouch, and those of 0.5.0 not after a move. The same two histories apply, since a server cannot tell that they have not restarted.

The wait is the bug here, and an admitted reply may not be refused. So one of the 5 s and the saved text must give way, and the text is kept.

Seed 82000005 of `chaos --only sited` is such a phone. Its cell's phones are drawn as 0.4.0's, and a trace shows its resume at position 64 with no vouch. The home had been rolled back and the site disk killed.
The two could have served by themselves in between, so the doubt was needed.

## The tests

`test_a_rider_who_moves_out_of_a_cell_in_doubt_resumes_in_time`, `tests/vectors/vouching.json`, and `tests/sim/test_asking_again.py`, whose restart is expected to fail.

## Left to try

A review found that the argument does not cover all that is left. An app could vouch after a restart, given a call to store each token before it shows it, and each term before it sends to it. The argument stands for every other app, and for old phones.
