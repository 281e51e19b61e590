# In one storm day, two cells admitted nobody for over 15 s

State: open, and not traced

Found by: the bench's checker, in one run of `benchmarks/storm.py 5 88123 1.5` on 0.7.0

## What is known

No admitted rider was late. Both stations had no verifier, so it may be that [guests get only what is left](guests-get-only-what-is-left.md).

## The tests

None, since it was seen once, on real processes, and its cause is unknown.
