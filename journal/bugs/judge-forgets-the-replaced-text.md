# The simulator's judge forgot which text had been replaced

State: fixed

Found by: `chaos`, in seed 330000290 of the fleet `restores`

## How it showed

The judge said that 8 acknowledged tokens had been replaced. The engine wavered, the dates were out by decades, every disk and the store had been wiped, and one disk was then restored from before the wipe. Its text won.
That is [the case which only dates can decide](wavering-engine-under-wrong-dates.md). The judge has an excuse for exactly that, and used it for another session of the same run.

## What caused it

The excuse applies only if the winner has other tokens, so that it never covers a reply that was merely shortened. The judge looked that up in the last token that was sent at each position. Here the winner had just been sent, and had overwritten all eight, so it matched itself.
The debt still had the last token of the text that was owed, which is how the judge saw the change at all.

## The fix

A text that differs from that last token counts as having other tokens (`lab/sim/custody.py`). The excuse still needs all of an engine that wavers, a restored store and dates that disagree. No server changed, and the rider's case stays [a known issue](copy-left-by-a-move.md).

## The test

`test_that_holds_too_once_the_other_tokens_have_been_sent` in `tests/sim/test_verdicts.py` plants another text. The judge must fail it whenever one of the three conditions is missing, and must fail a shortened text under all three.
