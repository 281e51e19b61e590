# A station's gateway kept no stopped response, and gave no id with a rule's refusal

State: fixed

Found by: a tester of outside services

## How it showed

A rider stopped a stream. Retrieving it got 404, and naming it in her next turn got 400, against the manual. A request that was flagged had no `X-Request-Id`.

## What caused it

Another gateway may finish a response, so no part was kept. The protocol's `Error` had no field for an id.

## The fix

The part is kept, and used once the cell has said that the reply has gone no further. [The design](../riders-who-travel.md) says how. A rule's error carries the id.

## The test

`test_a_stopped_response_is_kept_until_the_cell_says_that_it_has_gone_further` and `test_a_rules_refusal_has_the_requests_id` in `tests/gateway/test_going_on.py`. An older test had required that no part is ever used. It now finishes the response at another gateway first.

## What it cost

A round trip when a part is named. A response that was stopped within its last few tokens has ended in the cell, so its part gets 400.
