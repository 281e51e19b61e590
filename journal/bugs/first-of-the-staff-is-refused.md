# The first of the staff to reach a full cell must wait for a seat

State: open

Found by: [simulating `overload-staff`](../staff.md)

## How it shows

That phone is refused until some reply ends. Where replies are short, that is once. Among simulated replies of 1,000 tokens, it was refused over a dozen times.

## What causes it

A primary keeps seats for staff only once it has seen one, so that other cells pay nothing. A new primary learns them afresh.

## What was tried

In 0.5.0 staff could go 1% over the limit for new sessions, into the seats that are kept for those that resume. That [was removed](../one-rule-for-admission.md), since those seats are owed.
The first of the staff gets the next seat to come free. Keeping one for ever would make every cell pay.

## The test

`test_the_first_of_the_staff_to_reach_a_full_cell_is_never_refused` in `tests/sim/test_staff.py` is expected to fail.
