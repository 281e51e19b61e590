# A helper refused turns for want of tokens that no check needed

State: fixed

Found by: `test_trees_keep_the_promises_through_faults[2]`, which failed at 5f49d673 and passed as its run shifted

## How it showed

Just after a failover, a rider whose text was warm on a helper waited 2.8 s. The helper answered nine times that it lacked the text, and the new primary began a cold prefill each time.

## What caused it

The last primary had sent the helper seven tokens that the new one never had. A check cuts the cache back to the position that it checks, so those tokens then counted as missing.
A helper takes no turn whose text lacks more than a top-up, which was two tokens there. It counted to the end of its own text, and not to the turn's position.
The fix of 3c30dc4f drops what a lost verdict added, but not what a primary had sent.

## The fix

`Lender._lacks` counts only up to the turn's position. With that line, the same run at 5f49d673 has no refused turn, and no late wait.

## The test

`test_a_check_needs_none_of_the_tokens_that_only_the_last_primary_had` in `tests/core/test_lending.py` fails without it.

## What it cost

Nothing.
