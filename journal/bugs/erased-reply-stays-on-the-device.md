# Both clients stored a reply's record just after hearing that it was erased

State: fixed

Found by: a tester of the clients, on real processes at efa200ca

## How it showed

A rider was erased in mid-reply. Her client raised the error, and her device then had a fresh record of that reply.

## What caused it

Every end of a session stored its place. The error names no erasure, and records went only when an admission named one, or in Python's `forget_erased`.

## The fix

`unknown_session` drops that reply's record. If it says that the phone was erased, every record goes that no later erasure had spared. The erasure of one user of a gateway takes only her reply.
Both clients also obey the erasures in every `Kept`, which JavaScript had ignored.

## The tests

Those on erasures in `tests/vectors/places.json`.

## What it cost

Nothing.
