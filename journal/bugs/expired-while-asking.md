# A reply expired while its phone was asking for it

State: partly fixed; the old cell cannot hear a phone from across a cut

Found by: testers of the core and of moves, on real processes at 8abbf692

## How it showed

- After a power cut one server stayed off. A restarted app kept asking for its saved reply, which expired during the doubt, and started over with no error.
- With no fault, a rider waited at a full new cell for longer than `retention_s`, and got `unknown_session`.

## What caused it

Only a seat or a saved wait kept a session. No wait was saved at position 0, or outside a doubt.

## The fix

- A request that gets no seat stamps its session. If that copy may be short, it saves a wait instead, at any position.
- The old cell does the same whenever another cell asks for the session, and the new cell saves a wait when no answer comes.
- A wait at position 0 names no text, so it never prolongs a doubt. Those waits have room of their own, or newcomers could crowd out running replies.

## The tests

`tests/sim/test_asking_keeps.py`, and the model's mutant `ask-unsaved`.

## What it cost

A small piece for each waiting reply, at most once a second. The copy that a move leaves behind now expires a retention after the move, and not after its last token.
A cell in doubt saves up to 8,000 more waits, and each request that waits goes through the list. That was not timed.

Stamping every copy that is asked for would have been simpler. But a short copy would then outlive the doubt and pass for whole, as the mutant `wait-restamps` shows.

## What is left

If no message from the new cell reaches the old one for `retention_s`, the reply still expires. The old cell receives exactly what it would if the rider had gone home, and must then delete the text.

## A second reading

It stands if nothing at all reaches the old cell. But the reply also expires if only the two cells are cut apart. The record store, a third server or the phone itself could then carry the wait. That is left to try.

The model has one more case, in its seed 1163, which its excuse for a reply that expired where it moved to had hidden. A rider turns back before she hears that the new cell took her reply. Her own cell's disks are then restored, but for one that is away.
She asks each second, and is told to wait. Her cell has forgotten where the reply went, so it expires in the other, and she gets an error when the missing server returns with all that she was shown.
The phone knows which cell it tried, and could say so. `tests/model/test_model.py` has this as an expected failure. It was not tried on the servers' own code.
