# Two gateways fought over a rider's reply, or her second request ended her first

State: fixed

Found by: a tester of the riders' gateway

## How it showed

After a tunnel she continued at the next station, with her old connection still open. A reply of 9 s was half done after 60 s. And a second question that a balancer gave to another gateway ended her first stream with an error.

## What caused it

A cell tells a phone whose reply is taken to resume if it is still there, and a gateway's phone always is. A cell also gives the seat to a phone's newest link, and each gateway's link was hers.

## The fix

A gateway's phone says that it is a proxy. Its stream ends when she continues elsewhere, and its request waits while another proxy has her seat. [The design](../riders-who-travel.md) has the rule.

## The test

`test_the_old_stream_ends_and_stays_ended` and `test_a_second_request_waits_for_the_first_and_its_holder_is_told` in `tests/sim/test_proxies.py`. `tests/gateway/test_journeys.py` takes riders through three stations on real processes.

## What it cost

Three new messages in the protocol. A request that waits at another gateway starts up to half a second after the first has ended. Waiting requests at different gateways have no order among them.
