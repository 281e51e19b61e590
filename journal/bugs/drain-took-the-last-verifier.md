# A drain took a cell's last verifier, and called that safe

State: fixed

Found by: a tester of the operator's tools

## How it showed

Two of four servers had `absent = true`, and a third was dead. `drain` said that the fourth was safe to stop. No tokens came after that, yet `status` counted both cells as served.

## What caused it

A server was needed only for its copy of a cell. And a primary reported a missing engine only while a reply waited for it, and only as a risk.

## The fix

`drain` and `restart` leave a server alone if no other that may check one of its cells has a verifier that takes work. A primary with no verifier in reach reports an outage.

## What it cost

`restart` and `switch-model` no longer restart a fleet's only verifier. Stop and start it by hand.

## The tests

`test_the_last_verifier_in_a_cells_reach_is_not_safe_to_stop` in `tests/ops/test_true_reports.py`, and `test_a_cell_with_no_verifier_in_reach_does_not_pass_for_served` in `tests/sim/test_health.py`.
