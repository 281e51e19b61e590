# An end token that is not marked special showed as text

State: fixed

Found by: the review of 0.3.0

## How it showed

Many fine-tuned models name `<|im_end|>` as their end token, and do not mark it special. Every reply of such a model ended with that spelling, so a reply under a schema was
`{"city": "Paris"}<|im_end|>`, which is not JSON.

## What caused it

Only the tokenizer's `special` flag took a token's text away. End tokens come from other files, and were read afterwards.

## The fix

Every end token is a control token. It has no text, a stop string can still name it, and in an assistant's earlier turn its spelling is escaped like any other control token's.
That holds too for an end token that is ordinary text, such as a full stop, since a grammar lets it follow a finished JSON value.

## The test

`test_an_end_token_that_is_not_marked_special_has_no_text` in `tests/models/test_model_files.py`.

## What it cost

Tokens and fingerprints are unchanged, so folders open and a mixed fleet serves. Text is made on the phone, so each phone or gateway gets the fix when it is upgraded. A saved reply
that is read again has the same tokens, and the same text but for the end token's spelling.

While a fleet is mixed, a stop string that matches only a part of that spelling, such as `|`, matches on an old server and not on a new one. The reply ends at that token on both,
unless it also has `ignore_eos`. I accepted that, because a new fingerprint would have ended every session of such a fleet.

## What was not done

A plug-in supplies its own `piece`, and must give its end tokens no text itself. The JavaScript client leaves text to the app.
