# Packets passed the enforcer's classes by, or were all dropped

State: fixed

Found by: the tester of the clients

## How it showed

- A phone that set an IP option on its socket sent 80 Mbit/s in a cell of 4. Its share was confirmed, so the server did not pace it. Fragments passed too.
- Nobody was shaped if phones reached a server at another address than the one that its name had on the gateway.
- One server's name that did not resolve kept `enforce` from starting or reloading.
- If `dcell0` was set down or deleted, the filters sent phones' packets to nowhere. Only a change of shares would have noticed a deleted device, and nothing noticed one that was down.

## What caused it

The filters chose packets by two guesses: that the port comes 20 bytes into the packet, and that the gateway's one lookup gives the address that phones dial. The check of each second looked only at the phones' device.

## The fix

The filters take TCP to the servers' ports at any address, so no server's name is looked up. They also take every TCP packet whose port is not in the usual place: one with options, and any fragment.
The check of each second also requires `dcell0` to be up, with its HTB root.

Looking names up again and again was considered and not built. It cannot help when phones get another answer than the gateway, or dial a second address of a server that listens on all.

## The tests

In `tests/uplink/test_enforcer.py`: `test_no_header_takes_a_packet_past_the_classes`, `test_a_server_is_shaped_at_an_address_that_the_gateway_does_not_know_it_by` and
`test_its_own_device_is_mended_though_no_share_changes`. In `tests/net/test_lookups.py`: `test_an_enforcer_starts_and_reloads_with_names_that_fail_or_hang`.

## What it cost

Phones' traffic to other hosts on a server's port is now shaped too. That matters if the port is a common one, such as 443. There are 16 more filters, and one run of `ip` a second.
