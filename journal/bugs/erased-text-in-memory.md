# `erase` leaves text in the memory of gateways and verifiers

State: open

Found by: the authors of the Responses API and of the set of erasures

## How it showed

- After `erase ada` exited with 0, a gateway whose phone is `ada` still took the id of her earlier response as `previous_response_id`. That sends the whole conversation to the cell again, as a new session.
  It needs the gateway's key and that id, within 15 minutes of the last turn.
- A verifier of real text keeps the last 2,400 prompts that it has tokenized, however old they are. A plug-in's verifier and a hub's workers keep requests in the same way. No phone or command can read them.

## What caused it

A gateway is a phone, and servers tell no phone of an erasure. The verifiers' caches are bounded only by their size, and are keyed by request, with no word of when a session ends.

## What is left

All of it. Restart a gateway to empty it, or send `store: false`.

None of these was built:

| Option | Why not |
| --- | --- |
| Resume a response's session before its id is honoured | It would close the gateway's half. It adds a round trip to each turn, and needs the same phone of the pool, which may be busy. |
| Empty the verifiers' caches at each erasure | Every running reply would be tokenized again, on the server's loop. |
| Drop a prompt when its session leaves the verifier's cache | It misses requests that were refused, or only read ahead by a standby. |
| Drop prompts that nobody has used for a minute | It covers expiry too, and is the likeliest fix. A plug-in's standby relies on having read prompts ahead, so its failovers must be measured first. |

## The tests

`test_a_gateway_forgets_the_responses_of_a_rider_who_was_erased` and `test_a_verifier_keeps_no_prompt_of_a_session_that_it_has_forgotten` are expected to fail.
