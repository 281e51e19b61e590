# The first of the staff to reach a full cell must wait for a seat

State: partly fixed

Found by: [simulating `overload-staff`](../staff.md)

## How it shows

That phone is refused until some reply ends. Where replies are short, that is once. Among simulated replies of 1,000 tokens, it was refused over a dozen times.

## What causes it

A primary keeps seats for staff only once it has seen one, so that other cells pay nothing. A new primary learns them afresh.

## The fix

Staff may go 1% over the limit for new sessions, into the seats that are kept for those that resume. Nothing stands empty for that, so a cell with no staff still pays nothing.

They never go over the 1,000 shares, or over what the verifier could carry. A fleet of several cells keeps 20 shares back anyway. A fleet's only cell gives all 1,000 to riders, so there the first of the staff still gets the next seat to come free.
Keeping one for ever would have made every such cell one of 999.

## The test

`tests/sim/test_staff.py` has both cases, and a crash while a seat is borrowed. The one in which riders hold every share is expected to fail.
