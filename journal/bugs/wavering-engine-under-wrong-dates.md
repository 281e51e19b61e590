# With an engine that wavers, a forgotten copy can replace shown text

State: open

Found by: the model of saved state, and `chaos`

## How it shows

It needs an engine that gives two texts for one request, and has been seen only in the simulator and the model.

1. A reply is saved on X. The store and all other disks are restored from before it, and the rider is shown another text. X returns with later dates, which are wrong, and its text wins. The phone gets `text_differs`.
2. Folders of a release before 0.5.0 hold two texts from one epoch, and are upgraded.

A third case was listed: a second power cut during a recovery. Ranks ended that, since a stale tail keeps the rank of its own request. A test now cuts the power at six moments of a recovery.

## Why nothing mends it

For the first, [two histories](../histories-that-never-met.md#what-no-design-can-do) leave the same bytes on every disk but for the dates, and the phone holds X's text in one of them only.
In the second, the folders do not say which text was shown, and are the same if it was the other.

No server can choose, but the phone could, by its hash. That means keeping both texts until it asks. It was not built: every merge, checksum and file would need several texts for one session.

## The test

`test_a_forgotten_copy_of_another_text_does_not_replace_the_one_that_was_shown_last` in `tests/sim/test_two_histories.py` is expected to fail under wrong dates.

## A second reading

The argument shows only that servers cannot choose alone. A resume has the hash of the phone's text, so a fix is left to try: keep the text that loses a merge for one retention, and give it to the phone that names it.
Saving it as a session under a derived id might spare merges and files a second text. For a phone that asks from position 0, or sends no hash, the argument stands.
