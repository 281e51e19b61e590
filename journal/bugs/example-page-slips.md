# Four slips of the example page

State: fixed

Found by: a tester of the pages, in Chromium at efa200ca

## How it showed

The page refused a pasted token with spaces round it, and laid Hebrew out from the left. It pulled a reader who had scrolled up back to the end. While it was reconnecting, a double tap of Stop dropped it to its form.

## What caused it

It took the form's values as typed, set no `dir`, and scrolled at every change. Stop's first tap ends the reply, and its second ends the attempt to connect.

## The fix

It trims the values, and gives each message and the question `dir="auto"`. It follows the end only if the reader is there. Whichever button a tap puts under the finger rests for half a second.

## The tests

Those on a pasted token and on a double tap of Stop in `tests/js/test_trip_help.py`.

## What it cost

Nothing.
