# `chat` joined a second reply to one that had failed

State: fixed

Found by: the tester of the clients

## How it showed

On a later turn, a plug-in engine ended a reply with `bad_request` after 17 tokens. `chat` printed another reply straight after them, dropped the history, and exited with 0.

## What caused it

Every `bad_request` was taken to mean that the prompt was too long, so the oldest exchange was dropped and the question asked again.

## The fix

Only a request that was not admitted is asked again. An error after that ends the turn, and is shown.

## The test

`test_a_reply_that_fails_after_its_admission_is_not_asked_again_with_less_history` in `tests/client/test_chat.py`.

## Also found

On a terminal, a space just past the right margin was dropped, so `22 24` showed as `2224`. The screen kept the wrapped line, from which the wrap cuts such blanks. It now puts them back
(`test_a_space_just_past_the_margin_still_parts_two_words`).

## What it cost

Nothing.
