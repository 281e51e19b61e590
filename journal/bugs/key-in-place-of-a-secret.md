# A key in place of a secret stopped every server at a reload

State: fixed

Found by: the fourth tester of the operator's tools

## How it showed

`other_secret_files` named a PEM, SSH or JWK key. On SIGHUP every server stopped with an internal error. A floor of 1e-320 tokens a second, with `admit_to_floor`, stopped each new primary.

## What caused it

The library refuses such a key as a secret, with an error of its own. The floor gave an infinite number of seats, which was made an integer before it was capped.

## The fix

The file is refused by name, so the reload changes nothing. The seats are capped first.

## The tests

`test_a_public_key_in_place_of_a_secret_is_refused_by_name` in `tests/settings/test_bad_files.py`, and `test_a_tiny_floor_limits_no_seat` in `tests/control/test_floor.py`.

## What it cost

Nothing.
