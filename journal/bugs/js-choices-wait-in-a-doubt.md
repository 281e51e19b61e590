# JavaScript's `choices` waited at a cell in doubt

State: fixed

Found by: a tester of the clients, on real processes at efa200ca

## How it showed

After a power cut that one server did not return from, `chat` was served and `choices` was not.

## What caused it

A request counts as new if the phone draws its seed. `choices` drew its seeds a step earlier, so they passed for the app's. Python's `choices` always takes the app's seed and its `new`.

## The fix

`choices` says that its requests are new if it drew their seeds.

## The test

"Choices are vouched for at a cell in doubt" in `clients/js/test/station.test.js`.

## What it cost

Nothing.
