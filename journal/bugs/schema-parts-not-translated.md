# Two kinds of schema let invalid values through

State: fixed

Found by: the tester of the clients

## How it showed

- Of two `patternProperties` that spell one pattern differently, such as with `.` and with the class that it stands for, only one was enforced.
- A `$ref` into a `default` allowed 29 February in any year.

## What caused it

Patterns are translated from JavaScript's meaning, and the two became one key. Values such as `default` are rightly left as they are, but llguidance follows a `$ref` into them,
and there finds a schema that was neither checked nor translated.

## The fix

Both are refused by the field's name. So is any `$ref` to a place that is not read as a schema: under `const`, `enum`, `default`, `example` or `examples`, or a whole table of names such as `#/$defs`.

## The tests

`test_two_spellings_of_one_key_pattern_are_refused` and `test_a_reference_to_what_is_not_read_as_a_schema_is_refused` in `tests/models/test_schemas.py`.

## What it cost

A target with a keyword's name outside `$defs`, `definitions` and `properties`, such as `#/components/example`, is refused even if it needed no translation. The error says to move it to `$defs`.
