# JavaScript could cut a chat in the middle of an emoji

State: fixed

Found by: a tester of the clients, at f6f69d26

## How it showed

The tester read it in the code, and a unit test then showed a block that ended in half of a character. It was not seen with a real model.

## What caused it

Where each turn ends is kept from the last chat. If the app edits an earlier reply, other text can stand at that place.

## The fix

A cut that would split a character moves back by one unit. Python cuts by whole characters.

## What it cost

Nothing.

## The tests

"a cut that is kept from the last chat" in `clients/js/test/station.test.js`.
