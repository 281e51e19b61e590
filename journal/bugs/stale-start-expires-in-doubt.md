# A primary in doubt lacked the stale start of a reply

State: fixed

Found by: `chaos`, in seed 311000987 of the fleet `sited`, at 80c575f0

## How it showed

The run stopped at 26.5 s with "cell 0 listed s0, which lacks tokens shown".

## What caused it

The alarm was false. The seed was replayed with a print of each record, and of what each disk held of that reply.

1. Two of three servers went back to backups that had only the reply's admission, from the cell's first second. They recovered the cell, in doubt of the third, which had 34 tokens. The phone had been shown 29.
2. The third returned. A primary takes a copy's marks before its sessions, and those marks said that the first second had expired. So it dropped its stale copy, and went on to fetch the whole reply.
3. The record changed at that moment, and still named the doubt. The standby had yet to sync the expiry.

The judge holds a record in doubt to the longest copy within reach, which was the standby's. But it went by the age of the reply's last token, and not by the age of that copy.
With this one alarm mended, the run passes every other check of that reply.

## The fix

The judge of records now owes a stale copy for a retention from when that much of the reply was first shown (`_age_counts_from` in `lab/sim/watch.py`). The judge of what primaries serve already did. Outside a doubt nothing changes.

## What it cost

Nothing in the product.

## The tests

`tests/sim/test_stale_prefix.py` scripts the history, and judges the record at each moment of the return. A primary that lacks a token of a younger stale copy is still caught.
