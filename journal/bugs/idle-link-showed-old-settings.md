# After a cell moved, `status` said that servers' settings differed

State: fixed

Found by: a tester of the operator's tools, at 62173ff9

## How it showed

It advised "reload both" 20 s after every server had the edition.

## What caused it

A server learns another's settings from echoes, and a link that the edit had left idle kept its last echo for 30 s.

## The fix

Only a link that has had an echo in the last 3 s counts.

## What it cost

A real difference shows only between servers that are in touch. `status` compares every server's edition anyway.

## The test

`test_a_link_that_has_gone_idle_since_an_edit_shows_no_difference_of_settings` in `tests/sim/test_health.py`.
