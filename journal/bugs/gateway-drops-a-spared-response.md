# After a late erasure, a gateway dropped a later response that the cell had kept

State: fixed

Found by: the twentieth check of the promises, at 9d4eb4f2

## How it showed

A user was erased while her station was cut off, and then began a conversation through its gateway. When the link returned, the cell kept her first reply, but the gateway answered 404 for it.
By reading, the cell also deleted her later turns, and any choice after the first of one request.

## What caused it

The gateway knew only that the user's mark had changed since the admission. The cell knew only that some text came from a gateway's memory, and took that for old.

## The fix

`Admit` gives the gateway the session's birth, and a request from memory gives the oldest back. Both sides then apply [the same rule](../saved-dates.md).

- A phone's erasures come with their ids, which hold their dates. Its client keeps the earlier sealing keys for as long as it keeps the present one.
- A mark must not show whether a user was ever erased. So the cell gives the date only for a mark that she once had, to a phone that could have seen it change anyway.

Asking the cell whether it still has each session would need no dates at the gateway. But it reads the disk, and a long conversation's first sessions expire before its last.

It costs 11 bytes in a gateway's `Admit`, and its marks in each enquiry. A gateway of 0.7.0 works as before.

## The tests

`tests/gateway/test_late_erasure.py` has a user on real servers, and a phone at a stand-in cell. `tests/sim/test_later_replies.py` has the cell's side.
