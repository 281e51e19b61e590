# One schema's pattern froze the gateway

State: fixed

Found by: the last tester of the clients

## How it showed

A `pattern` of `\p{` 60,000 times got its 400 after 33 s. Meanwhile other callers' streams, and `/health`, stood still for up to 26 s. Version 0.3.0 did not read patterns.
A schema of 900 kB of small classes took 7.3 s, and held up other long bodies.

## What caused it

The expression that finds an escape looked for the closing brace to the end of the pattern, from each open one. `re` keeps the interpreter's lock while it does so, so a thread for reading did not help.
Schemas were also read in full before anything looked at their size.

## The fix

The search stops at the next open brace, so its time is linear. Schemas of over 131,072 characters in all are refused before they are read. A prompt, which lists the tools, and its grammar may have no more bytes than that.

## The tests

`test_a_pattern_is_not_read_to_its_end_for_each_open_brace` and `test_schemas_that_no_request_could_hold_are_refused_before_their_patterns_are_read` in `tests/gateway/test_tools.py`.

## What it cost

`json_grammar` and `tool_grammar` raise for such schemas too. An app that offers best-effort tools of that size, and leaves them out of its prompt, must trim them.
