# Running clients never reach a station again once their cell is removed

State: fixed

Found by: a tester of the clients, at 893e1479

## How it showed

A station had cells 0 and 1, and `apply` removed 1. After 48 s its Python client, JavaScript client and gateway were still not served. New ones were.

## What caused it

All three look the station up again, but `locate` gives back only addresses, so they keep the old cell's number.

## The fix

The second look now gives the cell too, and another number is a move. It is dropped if the app has moved, or a primary has answered, meanwhile.
The gateway also points the station's name at the new cell. One that reads a fleet file takes the station's lowest cell.

It costs nothing until every known address has failed. A reply that was running in the removed cell goes with that cell, as before.

## The tests

Two in `tests/client/test_new_addresses.py`, and one in `clients/js/test/station.test.js`.
