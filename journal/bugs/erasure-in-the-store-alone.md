# `erase` exited with 3 though only etcd had the erasure

State: fixed

Found by: a tester of the operator's tools

## How it showed

`erase` was run while every server was down, and exited with 3: each server would erase the text on its return. etcd then came back empty, and the text was served again.

## What caused it

The manual says that etcd needs no backup, since servers put back what it lacks. That holds only once some server has the erasure.

## The fix

The command exits with 1 unless at least one server has saved it. It still records the erasure, and prints the id with which to finish.

## The test

`tests/ops/test_erase_dates.py` has it.
