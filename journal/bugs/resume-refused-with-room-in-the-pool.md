# Resumes were refused although the pool had room

State: fixed

Found by: the review of 0.3.0

## How it showed

- A packed cell had more text than its own cache held, and helpers checked the rest. After 15 s without radio, 23 of its 60 replies had not resumed in 30 s, with the pool half empty.
- A rider moved to a station that had nobody in it, and was refused for as long as the run lasted. A neighbour's guests had filled that cache.

## What caused it

A new session could start on a helper, but one that resumed was measured only against the home cache. Helpers were also given new sessions until their caches were full to the last part that is kept for resumes, and took over lent sessions whatever their room.

## The fix

- A resume that has no room at home goes to the verifier that still checks it, if its rider has moved, or else to the helper with the most room (`Placement.find_refuge`).
- A helper gets new and lent sessions only while it has more room than is kept for resumes.

## The tests

`test_replies_that_have_lost_their_seats_resume_on_helpers_when_their_own_cache_is_full` and `test_a_rider_who_moves_to_a_cache_that_is_full_of_guests_is_checked_where_it_was` in `tests/sim/test_waits.py`.

## What it cost

A packed cell may use 90% of a helper's cache, where it was 97%. See [the costs of the fixes to waits](costs-of-fixing-waits.md).
