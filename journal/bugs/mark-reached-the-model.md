# A notice's placeholder reached the model

State: fixed

Found by: testers of the clients and of the core, at 8abbf692

## How it showed

A phone with no drafter sends a mark in place of the notice. The model got the mark itself, with no error, if it stood in a second system message, or if `apply` had edited the named prefix before it.
A request that had been answered then got another session and another reply.

## What caused it

The cell looked for one mark, in the first block or in the one after a block that equalled a present named prefix. That was to keep a mark that a rider typed as text. So a request's meaning depended on its cuts and on the settings.

## The fix

The cell fills in every mark, in any block. It refuses over eight, or one that a cut divides. Only a client knows which words are the rider's, so both clients refuse a mark outside a system message.
A notice may not contain a mark, since a later turn that quotes the filled text would fill that one too.

## A wrong guess

The first fix sought marks in the joined text, and moved any cut that fell inside one. But a phone quotes its earlier blocks by number, as it cut them. A quote of the first half would have brought the whole notice, followed by the rest of the mark. A refusal has no such case.

A tester of this fix found that a request with marks of two other cells always got `unknown_notice`, since the cell fetched only one. It now fetches each, and keeps the first while it fetches the rest, which another tester found to matter among distant stations.

## What it cost

A chat in which a rider types U+FDD2 and 24 hex digits is refused, where it was passed on. From a phone of 0.5.0 it is filled in with a notice, which any rider may read. Each request's text is searched once more, which was not timed.

## The test

`tests/sim/test_notice_marks.py`, and `test_a_mark_that_a_rider_types_is_never_filled_in` in `tests/sim/test_notices.py`. Two of these first passed without the fix, because the phone quoted its earlier session and sent no mark.
