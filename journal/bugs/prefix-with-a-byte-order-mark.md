# A JavaScript phone got the reply to a text with a mark that it had not sent

State: fixed

Found by: the tester of the clients

## How it showed

A named prefix began with U+FEFF, as text from a Windows editor does. The JavaScript phone's `prefixes()` gave it without the mark. The app asked with that text, and got the tokens of the text with the mark.

## What caused it

The MessagePack library reads long strings with `TextDecoder`, which drops a leading mark. The phone then sent the prefix's name, and the cell filled in its own text.

## The fix

A prefix loses any leading marks when the fleet file is read. That mends the last release's phones too, where refusing the file would have stopped an upgrade.

## The test

`tests/settings/test_prefix_marks.py`.

## What it cost

Apps that take such a prefix from the cell now ask with a text that is one character shorter.
