# A phone resumes every reply that it remembers by its hash

[Its records are now opened and closed](open-and-closed-records.md), and [kept by fleet](bugs/another-fleets-record-blocks-a-question.md). The rest still holds.

## The problem

Three known bugs gave a rider who asked again another text than she had been shown, if the engine was not deterministic:

- [A restarted app](bugs/copy-left-by-a-move.md) asked at a cell that had no trace of the reply, which began a second one.
- [A move that restored disks forgot](bugs/forgotten-move-forked-a-reply.md) left a short copy that passed for whole.
- [Wrong dates](bugs/wavering-engine-under-wrong-dates.md) made a forgotten copy win, and a plain `Ask` does not say which text its phone has.

Each file shows that no server can tell its case from a history in which it must serve. But the phone can. It already kept each reply's cell, length and hash. It used the hash only after a refusal in a doubt, and lost all three when the app ended.

## The options

| Option | Result |
| --- | --- |
| Ask the whole fleet before each new session | Not built. It costs a write at every cell for each such ask, and fails while any cell is cut off. |
| Have a phone that turns back name the cell that it tried | Not built. It mends only the second case. |
| Always resume by the hash, from memory only | Tried. A running app then gets its own of two texts. A restarted one still fails all three cases. |
| **That, with the memory on disk** | All three cases in `tests/sim/test_restarted_apps.py` pass, and each fails with the disk taken away. |

The rule replaced the code that began a proof after a refusal, in both clients. Whether a session is proving now follows from its place, and is no longer a state.

## What goes on the disk

For each of a rider's last 256 requests: a digest of the request, the session's id, its cell, the date, the length and CRC-32 of what was shown, its room in a cache, and the erasures that came before it.
It is written at the first tokens, after a move, and at the end. Nothing waits for a sync.

- **It never vouches.** An app that is killed in mid-reply was shown more than the disk says. So in a doubt that request waits, as it did before.
- **It is kept by rider,** under a digest of the token's `sub`. Keeping it by the token itself would lose it at each renewal. One file for the device would make riders with the same question resume each other's sessions.
- **A request that the app calls new does not read it.** A phone cannot tell two fleets apart before it asks, so a developer's earlier fleet could otherwise make a new request wait in a doubt.
- **It obeys erasures** as the phone hears of them: in an admission, in the answer to an enquiry, or by `unknown_session`. Entries go after a day, which is the longest retention.
- **The gateway keeps none.** Its session ids depend on a secret of its process, so no later run can repeat a request.

A first version read the token with PyJWT, whose import took 108 ms on the loop of a first request. It now decodes the claims itself.

## What it cost

A repeated request takes two round trips where it took one, since the proof's first ack lies beyond an empty text. One whose reply has expired also takes two. At a full cell it now waits as any resume does, and is not refused.
A restarted app whose reply's cell is silent waits up to `retention_s`, as a running one does, where it used to start over at once. None of this was timed.

## What is left

A phone that remembers nothing, such as another device or a restarted app of 0.6.0, still meets all three cases.
A cell in doubt that cannot be sure of the proof gets a plain ask, since only that keeps the reply from expiring. The phone [repeats the proof](bugs/ask-in-doubt-names-no-text.md) once that is admitted.
