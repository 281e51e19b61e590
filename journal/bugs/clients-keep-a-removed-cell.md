# Running clients never reach a station again once their cell is removed

State: open

Found by: a tester of the clients, at 893e1479

## How it showed

A station had cells 0 and 1, and `apply` removed 1. After 48 s its Python client, JavaScript client and gateway were still not served. New ones were.

## What caused it

All three look the station up again, but `locate` gives back only addresses, so they keep the old cell's number.

## Why it is open

No fix was built, since none was small enough to be tested before the release. A new number has to become a move, which must not undo one that the app has made meanwhile. The gateway also keeps its stations, models and names by cell.

## The tests

`tests/client/test_new_addresses.py` has an expected failure.
