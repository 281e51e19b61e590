# The phone that `fifo` starved

With `--fill-slots`, `fifo` and `tetris` left some phone without a token for nearly the whole run, and one run broke a promise. My first guess
was the order of fillers, which favours those served last. That was wrong: a phone that is passed over still joins the queue with its draft. Logging every
draft and turn of the longest-waiting seat in the simulator showed three causes.

1. **A good draft was dropped.** A filler gets a token in every batch, and never has time to draft. After 64 such tokens the server gave up on its old draft, but kept the
   committed tokens that this draft had not reached. The next draft was matched against those, and thrown away. The phone had obeyed its order, and `fifo` waits
   for ever. `flow` lost such drafts too, and hid it by giving the turn anyway.
2. **Heavy drafts piled up.** Each ack to a filler, 30 ms apart, ordered another 6 kB draft from a phone that needed seconds to send one. Now a filler on a padded
   uplink is asked for no draft until it is passed over.
3. **An uploading phone lost its seat,** with or without fillers. `fifo` never said that it had ordered a heavy draft, so ten silent seconds counted as an absence. That was the broken
   promise: the phone had no share.

| Simulated, packaged seed | Longest wait at 7c6e92c | After 1 | After 2 | After 3 | Tokens/s, before and after |
| --- | --- | --- | --- | --- | --- |
| `token-cost`, length 2, filled | 37.7 s (real processes) | 1.04 s | | | 3,507 (real), 3,509 |
| `weak-signal`, 3, filled | 49.2 s | 38.7 s, no share once | 26.0 s, no share 6 times | 8.6 s | 2,427, 2,468 |
| `heavy-drafts`, 2, filled | 58.4 s, no share 14 times | | 16.7 s, 16 times | 9.1 s | 2,422, 2,465 |
| `heavy-drafts`, 4 | 58.7 s, no share 94 times | | | 12.9 s | 458, 428 |

What is left is a weak phone's own upload on an equal share, which is what the baseline is there to show. The last row loses 7%, since silent phones now get
the airtime to be heard, as under every other policy.

The new test then caught a fourth cause within the hour. A drafter had learnt to rest when its drafts did not pay, and woke only at an ack. A filler rested, was passed over,
and waited for an ack that was waiting for its draft. It now also wakes when a turn is slow to come.
