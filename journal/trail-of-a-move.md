# The trail of a move

## The problem

[A copy that a move left behind was served as the whole reply](bugs/copy-left-by-a-move.md). Phones of 0.5.0 cannot be changed, so the servers had to know. The hard part is that a cell which hands a reply on
cannot tell whether the other took it: the answer may be lost, or the rider turn back.

## The rules

They are in `engine/seating/trail.py`.

1. Before it answers, the old cell saves a *departure* with its copy: the other cell, and that cell's present stamp. It changes with the session's rank, so the usual merge spreads it.
2. The cell that takes the reply counts one more *move* than the departure has.
3. A request that meets a departure asks the cell that it names. A copy there with more moves is the later one.
4. With no such copy, the stamp decides. If it has not expired there, a copy would still exist, so the reply was never taken. That cell calls off its own fetches, and the copy that was left is whole again. If it has, the reply has expired, provided that [one of the two cells knows that it arrived](bugs/stale-question-ended-a-reply.md).
5. A cell in doubt can say that only of a stamp in its present line, or for a phone that vouches if no report came, or after the retention.
6. A marked copy is handed on again only to a cell that names that very departure as never taken.
7. A cell that lets a reply go on elsewhere, as never taken, first gives its own marked copy [a new rank and more moves](bugs/called-off-move-came-back.md), and points it at the reply.
8. Both cells note each move apart from its session (`engine/seating/ledger.py`), and repeat to each other what a lost message or [a restore](bugs/forgotten-move-forked-a-reply.md) may have hidden.

## The options

Only the chosen one was built. The others were weighed by reasoning.

| Option | Why not |
| --- | --- |
| Delete the old copy | It is the only one until the new cell has saved its own, and an old disk would bring it back |
| Mark it, and give an error | A rider who turns back would lose her reply |
| Rely only on the new cell's report that it took the reply | If it waits for that to be saved, every move takes a second round trip and write. If not, a lost report brings the bug back. |
| A directory of sessions for the fleet | A write in another cell for each new session, which a cut-off station cannot make |
| Look in the copies that the server holds of neighbouring cells | It finds the reply for a few stations only, and makes equal requests in two cells depend on each other |
| Order copies by rank, with no count of moves | Ranks of two cells mean nothing to each other, and lost answers can make departures point in a circle |

## What was guessed wrong

- **That a cell in doubt can use its usual test for a missing copy.** The model starved a rider whose own saved wait kept that test from ever passing. A departure now has the copy's length, and a request within it is cleared by age.
- **That a clean search of the model proved the rules.** A slip made its riders never follow a departure. Two mutants that nothing caught showed it.
