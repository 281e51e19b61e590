# A change of authority cut off every new rider at a gateway

State: fixed

Found by: a tester of outside services

## How it showed

The operator changed the fleet's authority by the manual's three steps. New riders then failed, while `/health` was 200 on an old link. A gateway also could not start if phones came through a proxy with a public certificate.

## What caused it

The file was read once, at the start, and nothing else was trusted.

## The fix

Each dial looks at the file, and makes a new context if it has changed. Loading into the old one would have kept a withdrawn authority. If the authority is the fleet file's, and phones have a URL of their own, the system's are trusted too.

## The test

The two tests of authorities in `tests/gateway/test_links_to_the_cell.py`.

## What it cost

A read of a small file for each dial.
