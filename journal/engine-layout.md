# The engine's layout

## The problem

At 860d88a one token passed through ten files. `_plan` had three callers, lent turns were committed and saved by a method of
their own, a getter replanned the controller, and a seat's state was implied by five fields that two classes changed. The names were
metaphors (desk, reception, premises, crew), and `Station` meant both the batch loop and a railway station.

## What was done

Two commits, neither of which changes behaviour:

- a62fc29 moves and renames, by script. Folders now show layers, and import-linter holds them to it.
- aaf559c puts the steps in `engine/loop.py`, splits the planning of a batch and its running out of it, gives a seat five states in one table,
  makes the outbox's lists private, and makes `plan` a call of its own.

**The check.** Each commit and its parent ran 60 chaos seeds and six scenario runs (`match-day`, `rush-hour` under three policies,
`heavy-drafts` and `faults`). The SHA-256 of every history was equal in all 66.

## Choices

- **Connections and migration are under `engine/seating/`,** not under `cell/`. The scheduler and the outbox need a connection, and
  `cell/` imports the engine, so the other way round made a cycle.
- **A seat changes itself.** The other option was for `Seats` to own the transitions. Two of them happen at every turn, where the scheduler
  has the seat in hand, so that would have added a call on the hottest path for no more safety.
- **Lent turns save only their own cell,** and do not wake the verifier. One function for both kinds of turn would have been shorter, but it
  would have sent other cells' writes at other times, and the histories would no longer have proved that nothing changed.
- **`PreVote` keeps the tag `Canvass` on the wire,** so that servers of two releases understand each other.

## A wrong guess

I expected `omit_defaults` to leave a new, empty field out of a request, since the class has always declared it. The encoder writes every
field of an array-like struct, so adding `prefix` changed every ask by a byte. The wire vectors caught it, and asks are now trimmed by hand.
