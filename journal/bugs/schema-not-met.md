# A reply did not meet its schema

State: fixed

Found by: the review of 0.3.0, and the tester of the clients

## How it showed

- The enum value 1234567890123456789 came out as 1234567890123456768, and `minimum: 9007199254740993` let 9007199254740992 through.
- `format: date` gave 2027-02-29, and a time could have second 60 in any minute.
- The pattern `^[^"]+$` let a quote through, and `^[^\\/]+$` a backslash. `.`, `\s` and `[[:alpha:]]` had Rust's meanings, not JavaScript's.

## What caused it

Whatever llguidance compiled was taken to be enforced. It holds numbers as doubles, has loose patterns for dates, and gives every JSON escape to a class that has all the control characters.

## The fix

`models/schemas.py` and `models/patterns.py` restate a schema in terms that the library keeps to: bounds move inwards, dates and times become exact patterns, and classes are spelled out.
What cannot be restated is refused by its field's name, or skipped in a best-effort tool. That also covers schemas that a `$ref` finds under an unknown keyword.

Checking the finished reply was the other way. It would help only the gateway's callers, and only after a stream had shown the text.

## The tests

`tests/models/test_schemas.py`. Besides, random walks through the grammars of about 2,400 schemas were checked with the `jsonschema` package. What still differed was `\s` and `\W`, which it reads as Python does.

The tester of the edges then found that `\P{P}`, `\p{C}` and `[\u{0}-\u{21}]` still let a quote through, since the fix had a list of the classes that can leak. The list now names those that
cannot, and every other class or escape is treated. `test_generated_patterns_take_what_javascript_takes` compares over a thousand patterns with Node's engine, in both directions.

## What was not reproduced

The review also reported that `multipleOf: 1.5` lets other numbers through. With llguidance 1.11.0 none passed: not among all texts of up to four characters, nor among thousands of longer ones, alone or in
an object. `test_only_multiples_pass` now watches for that, and passes without this fix too.

## What it cost

A schema with a 64-bit id in an enum is now refused, and must spell it as a string. Each date takes about 250 bytes of a grammar's 32 kB. The grammars of such schemas have new text, so asking again after an
upgrade of the gateway starts a new session.
