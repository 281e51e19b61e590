# A restarted app waits out each paused server

State: open

Found by: a tester of the servers' timing

## How it shows

The primary and one standby are paused, and an app restarts in mid-reply and asks again. On real processes its reply went on after 5.4 s, or 8.3 s with TLS. With the two servers killed instead, it took 0.5 s.

## What causes it

A phone gives each opening link the uplink to itself, for as long as the weakest phone's handshake may take: 2.5 s, or 4 s with TLS. Once it has made one handshake in a cell it knows its own speed, and waits only about a second for a server that it has merely guessed.
A phone that has just started has made none, so it waits out both.

## The test

`test_an_app_that_restarts_beside_two_paused_servers_goes_on_within_5_s` in `tests/sim/test_restarted_apps.py` is expected to fail.

## What could mend it

Both clients could keep the time of their last handshake beside the reply that they remember. To dial sooner without that would make a weak phone's handshakes share its uplink. Neither was tried.
