# A grammar's debt refused a resume

State: fixed

Found by: a reading of the accounts

## How it showed

In the simulator, a phone whose grammar was dear to follow was refused as asking too often when it resumed after its seat had been freed. So was one whose request had taken a second to vet, when it only changed links.

## What caused it

The debt for following a grammar held back every session that needed prefill, new or not. The time for vetting went into the phone's general debt, which holds back every request.

## The fix

Both debts hold back only new sessions (`engine/seating/account.py`).

## The tests

`test_a_dear_grammar_does_not_hold_back_a_resume_that_needs_a_new_seat` and `test_a_request_that_was_dear_to_vet_does_not_hold_back_its_own_resume` in `tests/sim/test_charges.py`.

## What it cost

A phone that leaves and resumes makes its grammar compile again, and is slowed only by its debts for requests and prefill. Vetting has an allowance of its own, of 5% of a server's time.
