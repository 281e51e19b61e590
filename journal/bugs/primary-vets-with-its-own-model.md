# A primary refuses a prompt that fits the model that its cell gives

State: open

Found by: a tester of the clients, at ab1be14a

## How it showed

On real servers, two stations gave a pilot with a context of 1,024 tokens. One's primary ran the usual model, with 512. It refused a prompt of 707 tokens as a bad request, and the other station answered it.

## What causes it

`engine/seating/vetting.py` has the primary's own verifier look over each request, whichever engine will answer. `SessionManager._unfit` then allows for an engine with a shorter context, but not for one with a longer.

## A fix to try

Pass the chosen engine's context to `Verifier.vet`, also through a hub's workers. The count would still be by the primary's tokenizer. Vetting at a server that runs the engine would mend that too, at the cost of a round trip. Nothing was tried.

## The test

`test_a_primary_takes_a_prompt_that_fits_the_pilots_longer_context` in `tests/sim/test_wording.py` is expected to fail where the primary borrows the pilot, and passes where it runs it.
