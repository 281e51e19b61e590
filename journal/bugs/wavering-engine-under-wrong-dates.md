# With an engine that wavers, a forgotten copy can replace shown text

State: fixed for a phone that remembers its reply; the rest is merged into [a copy that a move left](copy-left-by-a-move.md)

Found by: the model of saved state, and `chaos`

## How it shows

It needs an engine that gives two texts for one request, and has been seen only in the simulator and the model.

1. A reply is saved on X. The store and all other disks are restored from before it, and the rider is shown another text. X returns with later dates, which are wrong, and its text wins. The phone gets `text_differs`.
2. Folders of a release before 0.5.0 hold two texts from one epoch, and are upgraded.

A third case was listed: a second power cut during a recovery. Ranks ended that, since a stale tail keeps the rank of its own request. A test now cuts the power at six moments of a recovery.

## Why no server can choose

For the first, [two histories](../histories-that-never-met.md#what-no-design-can-do) leave the same bytes on every disk but for the dates, and the phone holds X's text in one of them only.
In the second, the folders do not say which text was shown, and are the same if it was the other.

## The fix

The phone can choose, by its resume's hash. A text that loses a merge is now saved as a session of its own, under an id with one more byte (`sessions/other_texts.py`). So it is copied, erased and expired like any other.
If a resume matches it and not the winner, the two change places. Up to four are kept for one reply. With a sound engine there are none, so it costs nothing.

I first saved them inside the catch-up, which broke the test that a catch-up yields exactly the merge. A tester of recoveries then saw a loser expire while its phone waited in a doubt, so that wait now keeps both texts.

## What is left

A phone that sends no hash, or resumes from before the texts part, says the same in both histories, so the dates still choose for it.
No wait would tell it more, and a refusal would lose the reply in both. So both clients now [send the hash whenever they ask again](../remembered-replies.md), even after a restart.

Two texts of a reply that has moved now change places too, if they have moved equally often. Otherwise a move may have replaced one, and a late message could name the text that the rider gave up.
So that phone must repeat its request, as for a contested seat. One that has just moved on again repeats it to its new cell, which says so in its `Fetch`. A copy that has been handed on keeps no loser either.

## The tests

`test_whichever_the_dates_choose_a_phone_goes_on_with_the_text_that_it_has` in `tests/sim/test_two_histories.py`, the two after it, and the last in `tests/sim/test_restarted_apps.py`. The upgrade takes the same path, and has no test of its own.
`tests/sim/test_two_texts_of_a_move.py` has the moves.
