# A standby that missed an edit gives phones the old system prompt

State: fixed

Found by: a tester of the clients, at 8abbf692

## How it showed

A standby was paused during `apply`. When it woke, a gateway went back to the old named prefix, and kept it once that standby was killed: 106 of the next 119 answers were made from it.

## What caused it

A phone took `Prefixes` from any link. The standby answered the hellos that had queued during its pause, before it had the edit. The primary had already sent its own on its link, and never repeats them.

## The fix

Each server knows what it has told one link, so the phone now keeps the prefixes by link too, and uses those of the primary's. A standby's count once it leads.

A relayed link carries the standby's prefixes. So the primary's `Status` on it names their version, in a new last field, and `prefixes()` waits until some link has brought that version. Earlier phones ignore the field.

| Option | Why not |
| --- | --- |
| Drop `Prefixes` from spare links | They are sent once, so after a failover the phone would lack the new primary's. |
| Never return to a version that was left | A version is a hash, and an operator may take an edit back. |
| Send the edition's number with them | A fleet that uses only `reload` has none, and a server sends nothing if the texts are the same. |
| Let the primary send them through the relay | The standby passes messages on unread, and would no longer know what the phone has. |

## What it cost

Up to 11 bytes in a relayed `Status`, and one more `Status` on each link after an edit of the prefixes. A relayed phone that has never had the primary's version waits for a standby to catch up.
A phone trusts whichever server leads, so it is for the servers to keep one that is behind from leading.

The first version broke JavaScript's drafters in browsers. It made `quoting.js` import `links.js`, and so a package, which a worker cannot resolve. Only the tests in Chromium showed that.

## The tests

`test_standbys_that_are_behind_give_a_phone_no_old_prefix`, and the scripts about prefixes in `tests/vectors/shared.json`.
