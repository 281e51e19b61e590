# A question that one fleet had answered could not be asked of another

State: fixed

Found by: a tester of the clients, on real processes at efa200ca

## How it showed

A script asked at cell 1 of a trial fleet, and was then pointed at a fleet with only cell 0. It waited for cell 1, and then failed because the text differed.

## What caused it

Records were kept by rider alone. A phone could not tell two fleets apart.

## The fix

A serving primary's `Status` has a number for its fleet, which is a hash of the fleet's id. Records and erasures count only within that fleet.
A URL would not do, since each station has its own servers. Nor would a token's issuer, which a trial may share or lack.

## The tests

"Each fleet has its own places and erasures" in `tests/vectors/places.json`, and the one on two fleets in `tests/sim/test_restarted_apps.py`.

## What it cost

A primary's `Status` is about a dozen bytes longer, on the downlink. A record of 0.7.0 counts for any fleet until it goes, within a day.
