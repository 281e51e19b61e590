# An ask that crossed another under moderation was never answered

State: fixed

Found by: a tester of saved state and the rules

## How it showed

A rider asked on a second link while her first ask was being moderated. The first got no answer. Her erasure, 20 s later, started it, so its prompt was saved after `erase` had ended.

## What caused it

A rider's call kept one waiting request, and the second took the first's place. The first stayed in vetting, and an erasure starts all of those again.

## The fix

A call keeps every request that waits for it, and takes them up in order. The phone's rate of requests and the call's timeout bound that list.

## The tests

The last two of `tests/rules/test_raw_phone.py`.
