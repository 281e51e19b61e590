# Riders got another station's notice after a cell had moved

State: fixed

Found by: a tester of the operator's tools

## How it showed

To remove a server, the manual says to give its cell another home. After that, an app or a gateway that named no station at the new home got the moved station's notice.
With etcd down, `draftcell notice wembley` replaced the notice of the cell that had moved to the server `wembley`, and `notice pinner` found no station.

## What caused it

Both were guesses at a name that only the history of edits has.

- A server's own station was the first cell in the file whose home it was. One whose cell had left took the file's first cell.
- A cell that names no station keeps the name of its first home, and only the edition records that. With no record store, commands went by the operator's file, in which the cell has its new home's name.

## The fix

Each edition carries over every server's own station, as it does the cells' names (`kept_own_stations`). It follows the cell's id, so a renamed station stays the server's own. `draftcell settings` prints it as the server's `station`, and an operator may give another there.
A server that was never a home still gives the first cell's. Refusing was tried, and undone: phones name no station when they fetch a model's files from such a server. An edition of 0.7.0 has no such history, so a station that has the server's name goes first, and then the file's order.

`notice` asks the servers for their edition if the store has none to give and some cell has no `station`. If none answers either, it refuses. `apply` checks `pilot.stations` against the kept names too, which it used to refuse.

Sorting the cells by seniority in the edition would have needed no new key. It was dropped because a hub's candidates are dealt in the file's order, so cells would have changed standbys.

## Tests

`test_a_server_keeps_its_own_station_when_cells_move` in `tests/settings/test_station_names.py`, and the first test of `tests/ops/test_moved_cells.py`.

## Cost

`notice` takes up to 2 s longer while etcd and a server are both down.
