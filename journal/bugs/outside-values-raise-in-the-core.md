# A well-signed value could stop a server

State: fixed

Found by: the review of 0.3.0

## How it showed

A backend signed a phone's token whose name ended in half an emoji, as JavaScript's `name.slice(0, 64)` can leave it. The phone said hello to all three
servers of its cell, and each stopped with an internal error. An `/erase` whose `before` was 2^70 had also stopped a server.

A search of the peer port then found more. It ran a simulated fleet through lending, a rider's move, a failover and a catch-up. At the first sight of each
field of each message it forked, once for each extreme value, and ran the child for 0.7 s. These raised in the core:

| Value | Where it raised |
| --- | --- |
| Tokens whose bytes are not a multiple of four, in `Write`, `Fill`, `Fetched`, `Warm` and `Borrow` | `array.frombytes` |
| A negative or huge token in `Lent` | The commit |
| Huge or negative `Offer.slots` | `numpy.partition` in the policy |
| Huge lengths, room or counts of sessions in `Stock` and `Warm` | NumPy's casts, or the encoder of a later message |
| A rank that does not exist, in `Warm` | The enum |
| `Holdings.more` with no seconds | An index in the catch-up |
| An epoch of 2^64 - 1 in `Witness` (found by a random run) | The encoder, once one was added to it |

By reading: a relay's `OPEN` and `CLOSE` events were decoded outside any guard.

## What caused it

A type was taken for a check. JSON can spell a lone surrogate, and Python's `json` keeps it in a `str` that cannot be encoded. JSON's integers have no
bound at all. Messages between servers had types and no ranges, because the sender holds the secret. Any exception in the core stops the server, on purpose.

## The fix

- `net/credentials.py` refuses a name that UTF-8 cannot hold, for every audience, and says why.
- The numbers that the core computes with have ranges (`protocol/ranges.py`), which the decoders check. An erasure's second is under 2^30.
- `cell/peer_checks.py` has the rules that join several fields. A message that fails closes its link, as a malformed one always did.

A server that holds the secret is still believed. One that lies within the ranges can break promises, and a token id beyond a real model's vocabulary is not caught here.

## The test that shows it

`tests/fuzz/test_outside_values.py` has the cases above, signed tokens with arbitrary claims, and seeded runs in which a fifth of some kinds of message have one
absurd value. It also gives every such change of a share message to the lab's shaper and to the enforcer, and of the answer to a primary. Those three were already sound.

`tests/fuzz/test_real_ports.py` gives odd erasures to real admin ports. It also shows that the phone, peer, admin and shaper ports each refuse half a character, and a token with no expiry.

After the fix the forking search raised nothing, and nor did 25 seeds of each seeded run. A rate of 5e-324 still makes NumPy warn of an overflow.

## What it cost

A few comparisons for each piece and loan that arrives, which were not timed. No message changed its form.

## What failed or was guessed wrong

- The first fuzzer bent random messages of one kind in each run, and found five faults in 100 s. One absurd epoch wrecks a run, so the later messages test nothing. Forking found the rest.
- The first check applied all of a request's limits to pieces. That was dropped before it landed: a request that was saved under laxer limits would have blocked every catch-up.
- Ranges on the shaper's epoch were tried and dropped. Nothing raised without them, and the top of any range keeps later primaries out just as well.
