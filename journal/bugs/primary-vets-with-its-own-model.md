# A primary refuses a prompt that fits the model that its cell gives

State: fixed

Found by: a tester of the clients, at ab1be14a

## How it showed

On real servers, two stations gave a pilot with a context of 1,024 tokens. One's primary ran the usual model, with 512. It refused a prompt of 707 tokens as a bad request, and the other station answered it.

## What caused it

`engine/seating/vetting.py` has the primary's own verifier look over each request, whichever engine will answer. `SessionManager._unfit` then allowed for an engine with a shorter context, but not for one with a longer.

## The fix

`Verifier.vet` is given the chosen engine's context, also through a hub's workers. The choice can change before the session begins, so the length is judged again then, whichever engine it is.

Dropping the verifier's objection when it was about length would have been shorter. But a plug-in stops at its first objection, so the request's grammar would then never have been looked over.

## What it cost

The count is still by the primary's tokenizer. Vetting at a server that runs the engine would mend that too, at the cost of a round trip.

## The tests

`test_a_primary_takes_a_prompt_that_fits_the_pilots_longer_context` in `tests/sim/test_wording.py`, and the test of a full context in `tests/models/test_real.py`.
