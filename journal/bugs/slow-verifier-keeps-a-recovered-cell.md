# A verifier that was slow from its start recovered a cell and kept it

State: fixed

Found by: `chaos`, in seeds 60005581 and 60005871

## How it showed

After a power cut the home came back with batches of 0.6 s, beside standbys with 20 ms. It prefilled under 100 tokens a second, and resumes were up to 16 s late.

## What caused it

- A verifier counted as slow only against its own past.
- The forecast gave prefill at least a tenth of the time, even where a batch's limit of tokens allowed a hundredth. It expected 1,000 tokens a second, and there were 93.

## The fix

A primary hands over if its verifier is still on its trial batches 1.5 s after it inherited replies, or if they wait for over 5 s of its prefill. The successor must have room for four times the sessions that this verifier could serve, so equal verifiers never pass a cell round.
The forecast no longer counts on more prefill than batches can hold.

Ranking the recovery itself by measured speed was rejected. The cell is recovered within a fraction of a second, before any verifier has been measured, and this one's trial batches took 3.3 s. Waiting for them would delay every recovery.

## What it cost

One more handover in such a recovery. Verifiers whose batches hold little prefill admit less cold text. That was not measured.

## The test

`test_replies_resume_after_a_power_cut_however_slow_the_homes_verifier_comes_back` in `tests/sim/test_late_leaving.py`.
