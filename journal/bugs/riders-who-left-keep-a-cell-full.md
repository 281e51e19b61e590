# Riders who had left kept an empty cell full

State: fixed

Found by: the tester of the seats

## How it showed

A train took all 1,000 riders out of a cell, and closed no link. Another brought 300 in mid-reply 25 s later. The cell still held 980 shares.
Of those resumes, 80 were refused for 5 s, about 220 had no share for up to 4.5 s, and the longest wait was 4.7 s.

## What caused it

[An earlier fix](admitted-phones-lose-their-place.md) stops the seats' clock while a whole crowd is silent, so that newcomers cannot take the seats after a radio outage.
A crowd that has left is just as silent. Its last seconds began only when the next train spoke, and its seats were held against resumes as well as against newcomers.

## The fix

`Seats` counts the time that the stopped clock has given each seat. A seat that would be gone without that time yields to a resume that would otherwise lack a seat, a share or room in the cache.
It still does not yield to a new session. In the same run, no resume was refused and the longest wait was 1.3 s.

## The test

`test_a_silent_crowd_yields_to_a_rider_in_mid_reply_once_its_usual_time_is_up`, in `tests/sim/test_kept_seats.py`.

## What it cost

After a radio outage of over 10 s in a full cell, a rider from another cell can take the seat of a phone that is not back yet. That phone then resumes like any other that has no seat.
New sessions may still be refused for 7 s after a full cell's crowd has vanished.
