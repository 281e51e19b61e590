# A phone with no drafter lost its request if it moved before admission

State: fixed

Found by: [designing notices](../notices.md#phones-fetch-it)

## How it showed

A request that began with its station's notice ended in `unknown_notice` if the rider changed station before being admitted.

## What caused it

A phone with no drafter is not sent the notice's text, so it sends a mark, which only the old cell could fill in.

## The fix

A version is now the notice's hash and its cell's number, so neither client had to change. A notice is saved as a session is, so the new cell fetches it as it would a rider's reply. It keeps the last 32 in memory, which serves a whole train, and saves none.
The text is then the rider's own, and is prefilled as such. If the old cell does not answer in about a second, the request is refused with a time to retry. At first it got `unknown_notice`, so that the app would ask with the new station's notice. But that told the app that a notice had expired when it had not.

Putting the new station's notice in its place would have been simpler, but would change a request that the app has already made.

## The test

`tests/sim/test_notices.py` moves such a phone, and tries marks that name a rider's session or no cell.
