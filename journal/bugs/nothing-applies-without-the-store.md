# No edit could be applied while the record store was down, not even `revoked`

State: fixed

Found by: [designing `apply`](../applying-settings.md#limits)

## How it showed

`draftcell apply` said that the record store did not answer, and changed nothing. So a stolen token could not be revoked until the store was back. In 0.4.0, an edit of each server's file and a `reload` did that.

## What caused it

The store's swap is what orders two operators' edits, and servers took an edition only from there.

## The fix

If the store is down and only `revoked` has changed, `apply` hands the edition to each live server, which takes it if it follows its own. Servers already put back an edition that the store has lost, and absent servers get it that way.
Other edits still wait, since the check of a site's machines needs the cells' records.

## The test

`test_a_name_is_revoked_while_the_store_is_down_and_an_absent_server_hears_of_it_later` in `tests/ops/test_apply.py`.

## What it cost

Two operators who do this at the same moment can leave servers with different editions. `apply` then exits with 1, or with 3 if each reached only servers that the other did not. In that case, run on three real servers, each kept its own list, and `status` named the split only once the store was back. `--over` joined them. A server that returns before the store does now [gets the edit from the others](../serving-on-the-latest-denials.md).
