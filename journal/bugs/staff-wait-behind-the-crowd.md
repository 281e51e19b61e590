# Staff are refused behind the crowd at a station with no verifier

State: open

Found by: a tester of a pilot's operation

## How it shows

Four stations share two verifiers, which prefill 1,000 tokens a second. Two of the staff ask now and then, so seats are kept for them. Eighty riders then come.
On 0.7.0 the staff were refused again and again, and waited for up to 20 s, which was longer than the riders did.

## What causes it

The limit that binds is the room for a verifier's loss, and none of that is kept for staff (`engine/lending/guard.py`). That comes from reading, and no fix has been tried.

## The test

`test_staff_who_asked_before_a_crowd_came_are_not_refused_at_a_station_with_no_verifier` in `tests/sim/test_open_crowds.py` is expected to fail.
