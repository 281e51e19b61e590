# Replies resume late after several neighbours lose power

State: open

Found by: [the metro of 40 stations](../metro.md)

## How it shows

Four neighbours lost power together. Two of their cells took 5.1 and 7.0 s from the repair, and 41 replies were late. A cell that lost both of its standbys had eleven waits of up to 2.18 s.
On one busy machine, `district-power-cut` [resumed after 7.5 and 12.1 s](../site-disk.md#how-it-was-checked).

## What is known of the cause

One candidate was dead, so both cells needed a server whose host withheld 40% of its CPU. It answered after 3.5 s, and took three healthy cells' copies while it claimed its own.

## The test

None. The simulator resumes `district-power-cut` in 2.1 s.
