# `drain --erase` could delete the last copy of a removed cell

State: fixed

Found by: `chaos`, which was then changed to spare that copy

## How it showed

A cell was out of a server's fleet file, and its other disks had been rolled back. `drain --erase` called the server safe to stop, and deleted the copy. The cell was put back within `retention_s`, without its replies.

## What caused it

A drain waits until another server has taken its place in each cell of its fleet file. It did not look at the other copies.

The command does say that it deletes every session. But it otherwise never loses one, and the manual says that one wrong fleet file deletes nothing, so this was judged a loss that nobody would expect.

## The fix

The server refuses, and deletes nothing, while it holds sessions of such a cell and the newest record that it has heard of counts on it. The storm no longer spares that copy.

## What it costs

An operator who removes a cell and then erases its servers waits `retention_s`. If the neighbours never agree that the cell is gone, the folder must be deleted by hand.

## The test

`test_it_keeps_a_removed_cells_copy_for_as_long_as_that_could_be_put_back` in `tests/sim/test_emptied_server.py`.
