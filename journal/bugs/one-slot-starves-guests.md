# Prefill, guests and a helper's own riders starved each other

State: fixed

Found by: the review of 0.3.0

## How it showed

With no fault, on verifiers with one slot and a cache, admitted phones waited 16 to 41 s. Under `lockstep`, the only rider of a quiet server that helped packed neighbours waited 7.6 s.

## What caused it

The planner divides a batch's slots between prefill, the due turns at home and the due guests, and took for granted that each part is at least one.

- With one slot, that slot was set aside for prefill whenever a text waited, so no guest had it. A due turn at home then took it back, so prefill had none either.
- Loans are taken whole, and could fill the slots that had been counted for the due turns at home, batch after batch.

## The fix

- With one slot, prefill takes whole batches: those that every waiting turn can sit out, and otherwise one in eleven, or one in three while a phone waits for it (`BatchPlanner._prefill_alone`).
  Admission keeps a batch of each round for that, as it keeps a slot of each batch on a larger verifier.
- Guests leave the due turns at home their slots, up to half of the batch. A loan is half of a batch at most, so one always fits.

## The tests

`test_with_one_slot_prefill_and_due_guests_both_have_batches` and `test_whole_loans_leave_slots_for_a_helpers_own_due_turns` in `tests/sim/test_progress.py`.

## What it cost

A verifier with one slot and a cache seats one session fewer. See [the costs of the fixes to waits](costs-of-fixing-waits.md).
