# A request stalls in a change of model, at a station with no verifier

State: open

Found by: the full CI

## How it shows

A station with no verifier has three helpers, and `switch-model` gives them a real model with another tokenizer. One app asks without pause. It gets no token and no refusal for 30 s, and gives up. That happened in both runs of b862b497, and the test passed in 0.6.0.

## What causes it

It was not traced. By the times in one run's logs, the stall began no later than the second helper's drain. The first then had the new model, and the third still had the old one.
It is not known whether the request had been admitted. The new placement, the door and [runs on helpers](../runs-on-helpers.md) are the suspects.

## The test

`test_an_app_that_connects_again_when_denied_gets_each_reply_whole_in_its_own_tokenizer` in `tests/models/test_real_switch.py` is expected to fail. It runs in real time, so that mark is not strict.
