# One flipped bit kept a cell in doubt of a server that never existed

State: fixed

Found by: a tester of saved state, in a storm of disk faults on real processes

## How it showed

A bit flipped in one server's `candidates.json`, so that the name "c" read "g". After a power cut, with every server up, the cell stayed in doubt of "g", and saved replies waited. Wiping that disk did not mend it, since the record had taken the name.

## What caused it

The file had no checksum, and the damaged name was still JSON. Any name there that is no candidate counts as a former one, and a recovery must hear from those.

## The fix

The file has a checksum (`disk/checked_json.py`), and one that fails it is dropped like any unreadable one. So have `later-settings.json` and `outgoing-model`, where a flipped bit could have changed a denial or a model's setting.
The stamp and the settings had theirs already. The identity provider's kept keys have none, since a damaged key only fails to verify until the next fetch.

Ignoring names that the fleet file lacks would be simpler. But a server's settings may be old, and that name may then be the one with the last copy.

## What it cost

Files of earlier releases have no checksum, and are trusted as before. `candidates.json` gets one at the first start, and the other two at their next write.

## The test

`tests/disk/test_small_files.py` flips every bit of two of the files. `later-settings.json` takes the same path, and has no such test.
