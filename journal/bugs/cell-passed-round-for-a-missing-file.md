# Servers that all lacked a file handed their cell round without end

State: fixed

Found by: a tester of [the rule on editions](../serving-on-the-latest-denials.md), at a80451e8. That change caused it.

## How it showed

Only a site's disk, which needs no published file, could take an edition. The cell changed hands 20 times in 40 s.

## What caused it

A server counted as behind only while it heard one that was ahead, and only the primary heard the disk. So each standby passed for fit until it led.

## The fix

A server that holds a later edition and cannot take it stays unfit.

## What it cost

It tries that edition every 2 s until it can take it.

## The test

`tests/settings/test_keeping_up.py`.
