# A restarted app waits out each paused server

State: fixed

Found by: a tester of the servers' timing

## How it shows

The primary and one standby are paused, and an app restarts in mid-reply and asks again. On real processes its reply went on after 5.4 s, or 8.3 s with TLS. With the two servers killed instead, it took 0.5 s.

## What causes it

A phone gives each opening link the uplink to itself, for as long as the weakest phone's handshake may take: 2.5 s, or 4 s with TLS. Once it has made one handshake in a cell it knows its own speed, and waits only about a second for a server that it has merely guessed.
A phone that has just started has made none, so it waits out both.

## The fix

Both clients store that time with the reply that they remember. An app that asks for the same reply again uses it until it has made a handshake of its own.
It belongs to that reply and not to the device, since yesterday's handshake says little of today's radio. So a restarted app with a new question, or with `remember` off, still waits out each paused server.
To dial sooner with no such evidence would make a weak phone's handshakes share its uplink, and was not tried.

## The tests

`test_an_app_that_restarts_beside_two_paused_servers_goes_on_within_5_s` in `tests/sim/test_restarted_apps.py`, and two scripts in `tests/vectors/again.json`, which both clients run.

## What it cost

One more read of the stored replies, at a first dial for a request that is not new. A phone whose radio has weakened since the reply began may now open a second link while its first is still opening.
