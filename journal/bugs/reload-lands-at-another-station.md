# A reload put the rider at another station

State: fixed

Found by: a tester of the clients, at 893e1479

## How it showed

An app named no station, and gave `knownServers`. While its URL's server was down or slow, a reload got another station, and that station's notice.

## What caused it

The empty name went to every known server, and each answered with its own station.

## The fix

With no name, only `url` is asked. Servers that it names as better are asked for the station that it gave. The example page stores the station that it found, and the manual says to do so.
Putting the name inside `knownServers` lost, since that would no longer be a list of addresses.

## The tests

`clients/js/test/station.test.js`.

## What it cost

An app that stores no station needs an answer from `url`, as in 0.5.0.
