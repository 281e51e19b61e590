# A cell that was given another home took riders of that home's station

State: fixed

Found by: a tester of the apps

## How it showed

To remove a server, the manual says to give its cell another `home`. After that nobody could find the cell's station, and 18 of 40 riders of the new home's station were sent to it. `apply` and `status` said nothing.

## What caused it

A cell with no `station` was named after its present home, and cells of one name count as a hub.

## The fix

A name changes only when the file gives another. Each edition lists the cells that keep a name which its settings no longer give, `apply` says so, and `draftcell settings` prints it.

I weighed two other fixes and built neither. Refusing the edit would break every script that follows the manual. Writing the name into the operator's file needs a TOML editor that keeps comments, and would miss other copies of the file.

## What it cost

Deleting a cell's `station` no longer renames it after its home. Before a fleet's first `apply`, each server remembers the name by itself, so one that joins after the move goes by the home's.
A `[pilot]` that names such a station is refused until the cell has its `station`.

## The test

`tests/settings/test_station_names.py`, for `apply`, a reload and a start.
