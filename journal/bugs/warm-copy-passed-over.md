# A lost helper's reply was prefilled anew, beside a copy that lacked 11 tokens

State: fixed

Found by: `chaos`, in seed 77001780 of `hub`, once [another fix](hub-passes-a-cell-over.md) had shifted its run

## How it showed

A helper was lost. The primary's own verifier had nearly all of one reply, but that went to another helper, which needed 2.1 s to prefill it. The rider waited 2.6 s.

## What caused it

The forecast counts any warm copy. But a text never went to a cache whose forecast peak left less room than its length, while another had the room. A worker's part of a cache follows its need, so it often looks that full.

## The fix

If no verifier with room could prefill the text in time, one needs room only for what it lacks.

## What it cost

Such a cache may later be too full, and then slows its longer replies. That was not measured.

## The test

`test_a_lost_helpers_text_goes_to_a_crowded_cache_that_has_it_only_if_any_other_would_be_late` in `tests/pool/test_plan.py`.
