# A test of real models timed out on a busy machine

State: fixed

Found by: the review of 0.3.0

## How it showed

A test marked `models` once ran into the limit of 300 s, and nobody had noted which. While grammars were being moved into processes, it happened here at a load of 17, to
`test_a_grammar_that_outgrows_its_limits_cuts_the_reply_at_the_same_place_after_a_failover`. That it was the same test both times is an inference.

## What caused it

That test's grammar reaches one of llguidance's limits at its 81st token, after about 0.43 s of CPU. The reply had 0.2 s in hand and earned 4 ms a token. On the released code, only 70 ms
were left at the end. With cores that are a fifth slower, as they are when their siblings and caches are shared, the allowance ran out first.
The verifier then gave no token, and the test's helper asked again for ever.

A rider's reply would have ended in an error on a busy server, and with `LENGTH` on a quiet one.

## The fix

A reply now has 1 s in hand. The old figure was small because batches waited for it, and they no longer do. One step still has 0.2 s at most. The test is unchanged, and has three times the CPU that it needs.

`Bench.finish` now fails at once, with the verifier's reason, if a reply can go no further.

## The test that shows it

The same test.

## What it cost

A grammar that grows ever dearer can use 1 s of CPU on a server before it is stopped, where it could use 0.2 s and one step of any length. Its phone is charged for that.

## What failed, or was guessed wrong

CPU time was chosen over the wall's so that a busy machine would change nothing. It changes less, but not nothing.
