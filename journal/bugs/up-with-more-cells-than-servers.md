# `up --cells 4 --phones 40` ended in a traceback

State: fixed

Found by: a tester who followed the README, at 8abbf692

## How it showed

The servers started, and the crowd's scenario was refused.

## What caused it

It did not say that the cells were a hub's, so only three had a home.

## The fix

It says so.

## What it cost

Nothing.

## The test

`test_up_has_a_crowd_for_more_cells_than_servers` in `tests/ops/test_true_reports.py`.
