# A client waited for ever, or gave up on one server's word

State: fixed

Found by: the review of 0.3.0

## How it showed

- An app's drafter raised in mid-reply, and its loop waited for ever, whatever its `patience_s`.
- On Node, a phone took 9 s to resume after its servers restarted.
- One server booted with a date in 2015. Phones with good tokens got `DeniedError`, while the other two served the cell.

## What caused it

- Giving up stops the drafter first. That raised too, so the reader was never told.
- The JavaScript phone expected a close after each error. Node reports a refused connection with none, so the dial was waited out.
- Both clients took the first denial as final.

## The fix

- A Python drafter that raises is logged, and the reply goes on without it. In JavaScript, a `decode` that throws costs only the quotation; it too left an ask unsent for ever.
- An error ends a link if no close follows it.
- A denial is final once every server that the phone knows has given it. Otherwise, and if it rests on a date and the reply has begun, it is reported when patience runs out.
- A server whose clock is before 2025 knows that it is wrong. It closes the link with that reason and no denial, so phones of 0.3.0 dial again too.

A primary that has been serving the phone is still believed when it denies a new ask with a fixed token. That is how an expired token shows on open links, and no other server could serve the ask.

## The tests

`test_a_drafter_that_raises_costs_only_its_drafts` and `test_a_server_that_alone_denies_the_phone_is_passed_over` in `tests/client/test_api.py`, the last three in `clients/js/test/phone.test.js`, and
four scripts in `tests/vectors/acks.json` that both clients play. The script "a denial is final" required the bug, and now requires the same after every server's denial.
`test_a_server_whose_date_is_too_early_to_be_true_denies_no_good_token` is in `tests/core/test_wrong_date.py`.

## What it cost

A phone with a bad token makes a handshake with each server before it is told, where it made one. If a server is down, or its token expired during a reply, it is told after `patience_s`, or 30 s in JavaScript.

## What failed

The first fix took two denials as final if no other server answered. The last check of the promises then found that two servers whose dates were wrong after a power cut ended a good reply,
if the third was not yet listening.
To let no denial at all end a begun reply made a revoked phone wait 30 s for its error.
