# A second loop skipped text, and chat cut replies short

State: fixed

Found by: the review of 0.3.0

## How it showed

- An app left its loop over `reply.text()` and began another. The characters that were held back, as the start of a stop string or of a character, were lost.
- In a long conversation, `draftcell chat` cut 23 of 40 replies short, with no sign in a pipe.

## What caused it

Each loop had its own held text, while the reply kept the position. `chat` dropped old exchanges only until the prompt fitted, which left any room from one token up.

## The fix

The reply owns the held text. `chat` drops exchanges until the prompt and `--max-tokens` fit. No message tells a phone the model's context, so it learns that from the first reply that
fills it, and continues that reply from a shorter history. If the question alone leaves too little room, it says so on standard error.

The tester of the clients saw that the continued text went into the prompt as it was, so a reply that spelled a control token would have ended its own turn. It is now escaped as the
template escapes a turn (`test_a_reply_that_chat_continues_stays_text`).

## The tests

`test_a_second_loop_gets_the_text_that_the_first_held_back` in `tests/client/test_api.py`, and `test_every_reply_has_room_for_its_limit_unless_its_question_fills_the_model` in `tests/client/test_chat.py`.

## What it cost

A long conversation forgets a little sooner, and one of its replies takes two requests.
