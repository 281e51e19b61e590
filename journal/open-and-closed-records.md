# A device's record of a reply is opened and closed

## The problem

[A phone resumes every reply that it remembers by its hash](remembered-replies.md). A tester showed three ways in which [the stored hash was not that of all that was shown](bugs/killed-app-is-shown-another-text.md):
the app had been killed, another app had gone on with the reply, or a write had failed. The record needed to say what it covers, and whose it is.

## What a killed app may do

These were settled by reasoning, and only the last was built.

| Option | Result |
| --- | --- |
| Store the hash at every ack | A write in the background still lags what was shown. One that comes first makes each token wait for the device's disk. |
| Never start over unless the record is closed | Sound, but it refuses a rider whose engine would certainly repeat the reply, and that is the usual engine. |
| Start over if the new cell's engine is exact | The first cell may have given another model, whose reply opens alike. |
| **Start over if the record is closed, or if one exact engine makes both replies** | It needs the engine in `Admit`. |

The record is opened at the admission, and not at the first token. A write in the background could otherwise lose the race with a kill at that token.

## Whose record it is

Two apps of one rider take each other's seat. The one that loses it ends just after the other has been admitted, so "the last write wins" would close a record that is in use.
A session's first ack brings all that is saved. So the run that opened a reply last has all that any other was shown, and only that run may change the record. An opening has the device's date, or a millisecond more than the last if the date has gone back.

An id for each run was the first plan. It fails when the opening could not be written, since the record then names another run for good. With dates, each change stands alone and can be made twice, which the next part needs.

## Two writers

Python takes `flock` on the folder, and Node.js makes a folder as its lock. Each gives up waiting after 2 s, so that a suspended process cannot keep another from exiting.
A browser has no lock that covers `localStorage`, whose copies reach other tabs late. An item for each reply would need none, but an app's own storage has only `getItem` and `setItem`, so an erasure could not find those items.
So a page makes each change again half a second later, unless the app has cleared the item.

## What is left

A page that is closed within that half second can still lose its last change to another tab. The record then stays open, or keeps an earlier change.
Nothing is synced. After the device's power fails, a record can be closed although a later reading had been shown more.
