# One expired token paged that every phone was being denied

State: fixed

Found by: a tester of a pilot's operation

## How it showed

One app tried its expired token every 25 s, while a new rider was served each second. A standby had the concern `denials` for over two minutes, which pages.

## What caused it

A denied phone tries the standbys too, and riders who are served at once never call them. So a standby saw nothing but denials, and one was enough while it had no links.

## The fix

The concern needs three different riders within five minutes, with no phone let in between. A rider is known by her signed name, or else by a checksum of her token. The check of a server's date still counts every denial, since it asks the other servers before it acts.

## Tests

`test_denials_are_a_concern_only_while_every_phone_meets_one` in `tests/sim/test_health.py`, and the test of denials in `tests/ops/test_concerns.py`. Both used to expect the concern from one rider.

## Cost

A station with a wrong key and fewer than three riders in five minutes does not page. `denials_total` still counts them.
