# A gateway's stream ends in a rolling restart if its rider's token has expired

State: a stated limit

Found by: a tester of the clients and connectors

## How it shows

A rider's token expired 4 s into a long stream at a station's gateway. The stream outlasted one server's restart. During `draftcell restart` it ended with "the token has expired", after about 1,600 of 2,500 tokens. That was so in both runs, and not with a token of an hour.

## Why it is left

A token is checked at each connection. A restart of every server closes every link, and the gateway has only the token that her request came with. To go on, a server would have to take an expired token.
The reply is saved, and she can continue it with a new token.

## The tests

None is expected to fail, since the refusal is right.
