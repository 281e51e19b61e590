# Servers deleted text by an edition that they knew to be outdated

State: fixed

Found by: a tester of the operator's tools, at f6f69d26

## How it showed

A cell was removed by mistake, and put back at once. Its servers were down for the second `apply`, and came back without a file that this edition named. One retention later they deleted every reply of the cell.
A longer `retention_s` in such an edition was ignored in the same way.

## What caused it

A server that cannot take an edition obeyed only its denials. What it keeps came from the old one.

## The fix

While a server knows of a later edition, it counts no time towards a removal, and keeps text for the longest `retention_s` of any edition that it knows.
Its node now asks the keeper at the start and at each probe of the store, since the keeper can find an edition by itself.

## What it cost

A removed cell's text stays for as long as its servers cannot take the latest edition, which `status` reports.

## The tests

`tests/ops/test_untaken_editions.py`, and `test_no_time_counts_while_a_later_edition_may_have_put_the_cell_back` in `tests/sim/test_removed_cells.py`. The tester's cases pass on real servers.
