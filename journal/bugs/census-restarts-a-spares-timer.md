# Each census kept a spare's expired text for another retention

State: fixed

Found by: the fourth tester of the core

## How it showed

In a fleet of five that was restarted every 12 s, a spare still had a prompt on its disk after 92 s of service, with a retention of 20 s.

## What caused it

A spare measured its copy's age by that copy's clock. A census merges the spare, and sets its clock.

## The fix

The age is that of the copy's latest session (`Table.expired_by`). A copy of a cell that is not in the server's fleet file had the same fault.

## The test

`test_a_spare_drops_its_text_although_each_census_sets_its_clock` in `tests/sim/test_expiry_by_line.py`.

## What it cost

Nothing.
