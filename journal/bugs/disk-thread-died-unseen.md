# A disk's thread could die without stopping its server

State: fixed

Found by: a reading of the code, at 8abbf692

## How it showed

With an error planted in a write or a sweep, the thread ended and nothing else happened. No input is known that causes one.

## What caused it

The threads caught the disk's errors, and any other went to a log or an unread future.

## The fix

Such an error is raised on the loop, which stops the server as any in the core does.

## What it cost

Nothing.

## The test

`test_an_error_on_a_disks_thread_reaches_the_loop` in `tests/disk/test_sick_folder.py`.
