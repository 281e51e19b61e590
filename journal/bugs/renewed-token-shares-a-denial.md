# A renewed token shared the old one's denial at a station's gateway

State: fixed

Found by: a tester of saved state and the rules

## How it showed

Of some hundreds of riders who came back with a new token, one got a 502 that said that it had expired.

## What caused it

The gateway keeps the phone of a rider with stored responses, and dials with her last token to ask about erasures. A phone gives up once every server has denied it, and did not note which token each had denied. A request that came during such a search ended with it.

## The fix

When a request brings another token, the gateway tells her phone. That forgets the denials so far, and ignores any on links that were dialled before. Closing those links would be simpler, but two devices that took turns could then keep her phone from ever linking.

An app's token function has no such signal, and needs none unless it gives an expired token to one call while another is under way.

## The tests

`test_a_renewed_token_does_not_share_the_denial_of_the_old_one` in `tests/gateway/test_riders.py`.
