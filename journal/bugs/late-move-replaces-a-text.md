# A move's resume that arrived late replaced a reply that had been shown

State: fixed

Found by: the second tester of the core

## How it showed

The engine was not deterministic, and TCP delivered two resumes late. The first made the old cell go on from position 10 with nobody reading. The second made the new cell fetch that text and put it in place of its own, of which the phone had all 150 tokens.

## What caused it

The late resume's hash fitted both texts. The old cell then won unless the seat showed that this move had been taken already, and a seat forgets that at any `Leave` or failover.

## The fix

Where the hash fits both, a text is replaced only for a request that is known to be current. The link is pinged and refused, as when it contests a seat, and the resume that follows its answer is acted on. A link that was given up never answers.

The tester of this fix delayed that second resume too. So a challenge now lapses when any link of the phone takes its seat.

## The tests

`test_a_move_that_tcp_delivers_late_replaces_no_text` in `tests/sim/test_moves_between_cells.py`. Two tests of a cell that gives way to a returning rider now resume a second time, as a client does.

## What it cost

Such a move takes 0.3 s longer. With a deterministic engine texts never differ, so it costs nothing.
