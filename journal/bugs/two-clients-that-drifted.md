# Rules that only one of the two clients had

State: fixed

Found by: reading the two clients side by side, module by module, at 8abbf692

Fixes had been made to one client, with a test in its own language. Only the shared vectors hold both to a rule, so each rule below that a script can show now has one.

| Client | What it did |
| --- | --- |
| JavaScript | Called a reply whole if the cell ended it before tokens that were final, or that a page had saved |
| JavaScript | Dropped an ask that was waiting for the share when the app called `notice()`, and repeated it only after 3 s |
| JavaScript | Waited out a refusal that an admission had overtaken, and asked again with no pause after one of 0 ms |
| JavaScript | Asked again at a failover although it had been refused, among the resumes |
| JavaScript | Did not resume after a freeze as long as a seat is kept, and sent no sign of life during a prefill |
| JavaScript | Left a long ask going up to the last primary, and dialled spares while a resume was unanswered |
| JavaScript | Kept links to former members for ever, and took any number of members |
| JavaScript | Let eight turns of one conversation push every other out of its quotes |
| JavaScript | Dialled for ever with a token that was too long, and for 30 s with such a station's name |
| Python | Kept its seat after a contradiction |
| Python | Downloaded a published file only from the server that had named it |

These differences stay. The protocol allows each, and none changes a text.

- A browser cannot tell whether a dial has reached its machine, so only Python passes over a dead one early.
- JavaScript leaves at once after a reply, where Python waits 0.2 s for another ask.
- JavaScript resumes after a gap on any link, and Python only after one on the primary's.
- Python opens its first spares sooner after a move.
- Only Python has a patience for replies, circles and `forget_erased`.

No cost was measured. The tests are `tests/vectors/seats.json`, the last in `clients/js/test/phone.test.js`, and `test_a_file_comes_from_another_server_if_the_one_that_named_it_has_gone`.
