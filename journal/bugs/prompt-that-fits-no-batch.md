# An admitted prompt never got a token

State: fixed

Found by: the review of 0.3.0

## How it showed

With no fault, a prompt that was longer than `max_batch_tokens` was admitted and never had a turn. It took a slot in every batch, so a batch's worth of them stopped the cell.
It needed prefill to look cheap: either it was (`max_batch = 4`, `fixed_ms = 60`, `prefill_token_ms = 0.02`, 512 tokens a batch), or the cell had been quiet for some
minutes with uneven batch times. With no token limit, the same drift put a prompt of 29,000 tokens into one batch.

## What caused it

1. A check could always prefill as many tokens as a slot was estimated to cost. Nothing compared that with what a batch holds. The text counted as ready, the check did not fit, and the text was judged ready again.
2. The cost of prefill is one slope of a fading fit. Once the start-up probe has faded, only short prompts speak for it, and the noise is larger than their cost. A negative slope became 0.1 microseconds a token.

Three more ways to stand still were found by reading:

- The queue's part of a batch was a quarter of its tokens, which is none of a batch of 2 or 3.
- With `max_batch_tokens` under `max_batch`, deadlines were planned for slots that no batch could fill.
- A lender sent back a loan whose draft was longer than its batch had room for, and was sent the same again.

## The fix

Estimates choose sizes, but limits and measurements bound them.

- What every check may prefill is at most its equal part of a batch's tokens, so a full batch of such checks fits (`PrefillPace.with_any_check`). The queue gets at least one token.
- One batch prefills at most `VerifierCost.most_prefill`: what the quickest batch so far proves to fit in 0.65 s, with all of its time counted as prefill. The fitted cost of prefill does not enter that.
- The cost of prefill is never put below four standard errors of its slope, or below what that quickest batch proves if that is less. A cost that is well measured stays as it was. The bounds on cold text use the same cost, so a limit on chunks alone would have left a quiet cell believing that a failover needs no copies.
- A server plans for as many sequences as the token limit allows: one token each, or two with a cache. `max_batch_tokens = 1` can never prefill, and is refused by name.
- A lender shortens a draft to fit.

## The tests that show it

`tests/sim/test_progress.py`, and `test_short_prompts_in_uneven_batches_never_make_prefill_look_free` in `tests/control/test_cost.py`. The lender's shortening has no test of its own.

## What it cost

A quiet cell with uneven batches now overrates prefill until a long prompt comes, so that prompt's first chunks are smaller. [The costs of the fixes to waits](costs-of-fixing-waits.md) has the scenarios.

## What failed or was guessed wrong

Adding two standard errors to the cost was built first. It made even well-measured costs longer, and a change in the ninth digit failed `test_a_drain_among_crowded_caches_refuses_nobody_and_ends_before_its_deadline`.
That test lies on an edge: its caches are full, and the heir's two cells would need 2.3 s of prefill in the run that passes and 2.5 s in the one that fails, where newcomers wait above 2.4 s. In the second, the
newcomer waited 5.3 s. The edge is still there.

Letting a chunk be twice the largest so far was tried as the bound, and reached batches of 1.2 s with the estimate held wrong. Capping the allowance at a quarter of the batch was considered and not built: 64 checks of a quarter each do not fit either. A search over 120 random verifiers (1 to 64 slots, 2 tokens a batch
and up) then left 11 broken. All had one slot in effect, which is [another bug](one-slot-starves-guests.md).
