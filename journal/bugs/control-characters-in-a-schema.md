# A control character in a schema was left out of the reply

State: fixed

Found by: the third tester of the clients

## How it showed

With `enum: ["a\u001fb"]` the reply was `"ab"`, and it ended with `stop`. A `const` and a `pattern` did the same.

## What caused it

Grammars allow no `\u` escape, so that a key has only one spelling. llguidance turns a single character that needs one into the empty string. A class of several such characters matches nothing, so that a reply comes to a dead end.

## The fix

A schema whose `enum`, `const` or pattern needs such a character is refused by its field's name, and a best-effort tool skips that keyword. A class that also has other characters is kept.

## What failed

The first version compiled each class as written, and tried it on Latin-1, as the tester of this fix found. A schema of 1,200 wide classes then held up the gateway's other new requests for 9 s.
It also refused `[\x1f\u4e00]`, missed `\U0000001f`, and gave a 500 for `\Uffffffff`. Wide characters are now folded into two of Latin-1 first.

## The test

Ten more cases of `test_what_would_be_misread_is_refused_by_name_or_skipped_in_a_best_effort_tool` in `tests/models/test_schemas.py`, and the two tests after it.

## What it cost

A pattern is refused even where the character is optional, as in `a\x1d?`.
