# A model of saved state

## The problem

Expiry and erasure on one renumbered clock made 18 bugs in 0.4.0, and each patch made the next. The simulator takes about 7 s a seed, and the faults that were left needed four or five rare events in order.
`tests/model` holds the rules alone, and runs a history in about 7 ms. **Change it before you change a rule.**

    python -m tests.model --histories 200000     # the rules; prints how often each state and excuse was reached
    python -m tests.model all                    # each mutant, with the shortest history that catches it

CI runs 4,000 histories, and one stored history for each mutant. `test_same_rules.py` holds its merge, stamps, marks and erasures against the product's own functions.
It leaves out the notes of removed cells, primaries that wake and go on, leases, shares, swaps that time out, edits of the fleet file, lying phones, quoting, and messages that are over 2 s late. A merge and a folder's conversion are each one step, and so is a term's start, but for a takeover that merges late.

## Converting old folders

`old_cell.py` is a small 0.4.0, which leaves folders with forked clocks, moved lines, no lines, and erasures in seconds. The judge demands all that the old release had not already lost.
It was written from 0.4.0's source and does not run it, so `tests/released` checks real folders too.

| Option | First failure, in histories with an upgrade | What happened |
| --- | --- | --- |
| One id for each folder, the hash of its whole list | 400 | A rider who was erased after a recovery came back from the disk that the recovery went without |
| One id for all folders that name no line | 600 | A long-running disk's mark expired a fresh reply |
| An old erasure filters only its own folder's lines | 100 | It missed a stale folder of 0.3.0 |
| It filters every converted session, by second alone | 400 | It missed a copy whose clock had run on |
| It tests the session's present stamp | 3,850 | A census restamped two stale copies before it met the third, which had the erasure |
| The record's erasures are dropped | 600 | Only the record and a dead primary had one |
| Every old line stays open | None in 20,000; a script catches it | An erasure that 0.4.0 had forgotten was undone |
| Of two converted copies, the longer wins | 200 | A tail that nobody saw beat shown text |
| The one that was in step later wins | 4,800 | Epochs had been used twice, and a prefix won |
| A line's id is its name alone | None in 20,000 | Not chosen. One name can stand for two numberings, and the model moves a line in one step, so it cannot show half a move. |

The rules that are left are in `conversion.py`. Each option above but the last is a mutant there.

The search failed three times on faults of its own: it owed text that 0.4.0 had put in doubt by using an epoch twice; it owed erased text that a restored backup had shown again; and its 0.4.0 did not pay back the second that a new line borrows.

## What it excuses

These are counts in 200,000 histories.

| Excuse | Histories | Could a design do better? |
| --- | --- | --- |
| Every holder was spoiled or given up | 35,405 | No |
| A rider names text that only a dead server may have, and waits | 35,901 | No |
| The cell was removed for a whole retention | 11,275 | No |
| Fewer than two sound disks saved a waiting request | 9,307 | Not without a third disk |
| An erasure and a request never knew of each other | 3,489 | No; one must win |
| A short copy passes for whole after a removal | 187 | Yes. The product keeps a note of the dropped copy, which the model lacks. |
| A copy from a forgotten epoch wins, under wrong dates | 105 | Where the texts match, [yes](histories-that-never-met.md), so only those that differ are still excused |
| An old release used an epoch twice, and its engine gave two texts | 1,127 | No; the folders do not say which was shown |
| An old erasure, and a copy on unrelated lines that its second does not cover | 533 | Only by ageing one folder by another's clock, which loses text |
| A waiting rider may keep text whose old erasure was forgotten | 1,067 | Only if a wait never kept a converted session |

One excuse is not counted: a rider who waits in doubt keeps a matching copy alive even if it had expired on another disk. Only she can read it, and she has already named all of it.

**Forgotten epochs.** One attempt lets a primary rank its own session above a copy whose rank is past its own epoch. In 36,000 histories with wrong dates, 19 broke a promise with that rule and 19 without.
In the model, a disk with a higher epoch forces a new recovery, which is above both copies. The product fences by epoch and ranks by date, so there the rule does meet such copies.

## Mutants that no history of the model catches

Each is planted in the real code instead, where a script catches it (`tests/sim/test_planted_ranks.py`).

- `forgotten-wins`, as above.
- `no-new-line`: a primary's own line was closed in 189 histories, and never at one that could still commit.
- `mark-first`: the cleared mark is taken from the last primary's memory. A takeover merges two listed processes, so it seems always to have the text too.
