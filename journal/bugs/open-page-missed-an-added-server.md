# An open live page lost a cell that moved to a new server

State: fixed

Found by: a tester of the operator's tools, at 62173ff9. 8abbf692 has it too.

## How it showed

The page said "no primary in sight" of a cell that was served.

## What caused it

Its content security policy lists the servers of the time at which it was loaded.

## The fix

When the browser blocks a call that the server's present policy allows, the page reloads, once for each policy. Allowing every address would have let injected script send the token anywhere.

## What it cost

One reload, which keeps the page's history. It waits until the page's own server answers.

## The test

`test_an_open_page_follows_its_cell_to_a_server_that_was_added_since` in `tests/ops/test_live_page.py`.
