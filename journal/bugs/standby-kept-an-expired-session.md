# A standby kept an expired session, and served it after a handover

State: fixed

Found by: `chaos`, seed 700092 at 906c325

## How it showed

A cell was out of the fleet file for longer than the retention, while its primary was down. After both came back and the cell had gone home, a session that had expired could be resumed.

## What caused it

The standby had dropped its copy and moved its mark. The returning primary had an earlier mark, filled the standby with its old sessions, and only then took the standby's mark and expired its own.
A table expired sessions only when its mark rose, and the standby's had risen already.

## The fix

A table notes that it was given a session below its mark, and expires it as soon as its primary's mark has caught up (`sessions/table.py`).

## The test

`tests/sim/test_expiry_on_standbys.py`. A dropped copy [no longer leaves a mark](copies-that-nobody-expired.md), so the test now sets the standby's mark itself.

## What it cost

One comparison for each piece that is merged.
