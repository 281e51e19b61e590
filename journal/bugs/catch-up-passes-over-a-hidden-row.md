# A catch-up passed as whole though a damaged index hid a session from it

State: fixed

Found by: the tester of the data folder

## How it showed

One bit of a row's `touched` flipped in the running primary's `entries.sqlite`, and the file's time stayed. The standbys' disks were then replaced, one at a time, with no alarm.
Neither got the session. The primary found the damage at its next start, and a confirmed reply was then unknown everywhere.

## What caused it

[The sums of ids](damaged-index-hides-a-session.md) guard a search for one session. A catch-up lists sessions by the second in which they were last touched, and nothing checked that list.

## The fix

Memory already counts the archived sessions of each second. Every read by seconds must now find that many, on disk or in memory, or it reports damage (`Table._confirm_complete`).
The server then sets its files aside and catches up from the others, before any copy counts as whole on its word.

Only too few rows count as damage. A session leaves memory only once it is on disk, so a write under way can explain only a row too many. The check therefore never has to be skipped.

## The tests

`test_a_row_that_is_hidden_from_a_catch_up_is_missed` and `test_listings_during_writes_erasures_and_expiry_show_no_damage` in `tests/storage/test_damaged_index.py`.
The simulator's disk fails any run in which a sound archive is accused.

## What it cost

Each such read counts its rows and the sessions in memory. It reads nothing more from the disk. The time was not measured.

The folder has since [left SQLite](../frames.md#the-tests). That page says where this fault is tested now.
