# A backup that was copied over a running server's folder kept erased text

State: fixed

Found by: a tester of the operator's tools, at 8abbf692

## How it showed

The server moved the backup's files to `corrupt-replaced-*`, where an erased prompt stayed for the whole retention.

## What caused it

Files are set aside unread, and only a new erasure deleted them.

## The fix

A server that knows of any erasure deletes such files at its next sweep, within 5 s.

## An option that lost

Reading the files for erased owners would keep more. But they may be damaged or of any format, and those are the ones that could not be shown clean.

## What it cost

In a fleet that has ever had an erasure, an operator has no time to look at suspect files, or to take back ones that were moved into a running server's folder. No server reads them.

## The test

The last test of `tests/disk/test_sick_folder.py`.
