# A phone with no drafter loses its request if it moves before admission

State: open

Found by: [designing notices](../notices.md#phones-fetch-it)

## How it shows

A request that begins with its station's notice ends in `unknown_notice` if the rider changes station before being admitted. The app must fetch the new notice and ask again.

## What causes it

A phone with no drafter is not sent the notice's text, so it sends a mark that only the old cell can fill in. Fetching that version from the old cell would mend it, and was not built.

## The test

`test_a_phone_with_no_drafter_keeps_its_notice_if_it_moves_before_it_is_admitted` in `tests/sim/test_notices.py` is expected to fail.
