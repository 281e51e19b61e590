# A hub refused every edit while the identity provider was down

State: fixed

Found by: a tester of access, at 8abbf692

## How it showed

A running hub got `[riders]` by `apply`. The provider went down, and an `apply` that revoked a name exited with 2. The name was still served.

## What caused it

An outage refuses only an edit that names a new provider. The parent checks edits, but only its workers had taken the provider on. So to the parent it was new for ever.

## The fix

Workers report the provider and the keys that they put in use, and the parent takes the latest (`Parent.take_keys`).

## What it cost

The parent reads each key set once more. It was not measured.

## What lost

The parent could fetch the keys itself. But it sees no rider's token, so it would hear of a withdrawn key up to five minutes after its workers, and could give that key to a new one.

## The test

`test_a_name_is_revoked_and_a_new_worker_has_the_keys_while_a_provider_that_was_applied_is_down` in `tests/ops/test_new_workers.py`
