# A gateway dropped its stored responses if its token was renewed late

State: fixed

Found by: a tester of the clients, at 8abbf692

## How it showed

The token expired and the links closed, as in a tunnel. The file was replaced 15 s later. Every stored response then got `previous_response_not_found`.

## What caused it

A phone that is denied cannot hear of an erasure, so any denial counted as one.

## The fix

Only a revocation counts. Under any other denial a response is kept, and cannot be used until the cell answers.

Reading that code showed another way to the same error. A stream gives out its ids at its start, and the gateway stored them only at its end. A response that breaks off, or whose caller hangs up, is now stored as far as its text went. Half of a call is left out.

## What it cost

A gateway whose token has run out holds erased text in memory, unused, for up to 15 minutes, [as one that reaches no server does](erased-text-in-memory.md).

## The test

`test_a_response_outlasts_a_token_that_is_renewed_late` and `test_the_ids_of_a_broken_response_name_what_the_caller_was_given` in `tests/gateway/test_recalled.py`.
