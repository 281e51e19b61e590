# No edit can be applied while the record store is down, not even `revoked`

State: open

Found by: [designing `apply`](../applying-settings.md#limits)

## How it shows

`draftcell apply` says that the record store does not answer, and changes nothing. So a stolen token cannot be revoked until the store is back. Before the first `apply`, an edit of each server's file and a `reload` still work.

## What causes it

The store's swap is what orders two operators' edits, and servers take an edition only from there.

## The test

None is expected to fail, since the simulator has no `apply`. `test_a_server_starts_from_its_own_copy_while_the_store_is_down_and_replaces_a_damaged_one` in `tests/ops/test_apply.py` shows the refusal.
