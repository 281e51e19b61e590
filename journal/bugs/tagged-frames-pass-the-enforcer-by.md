# Frames with a VLAN tag passed the enforcer by

State: fixed

Found by: the tester of the gateway and the enforcer

## How it showed

A phone whose frames had a priority tag (VLAN 0) sent 99.8 Mbit/s in a cell of 4. Its share was confirmed, so the server did not pace it. With the fix it sends 3.8 Mbit/s.

## What caused it

Every filter was for the protocol `ip`. To `tc`, a tagged frame's protocol is the kind of its tag. Linux strips any number of VLAN 0 tags after the filters have run, and delivers the packet.

## The fix

The phones' device has the same filters for 802.1Q and 802.1ad, and the classes' filters take any protocol. A frame with a second tag has its IP header at no fixed place.
All such frames go to one queue of the joining phones, whatever they hold.

Dropping tagged frames was considered and not built. It would cut off phones behind a bridge that marks priorities, and needs another kernel module.

## The test

`test_no_vlan_tag_takes_a_packet_past_the_classes` in `tests/uplink/test_enforcer.py`. It uses veth devices and a bridge. No radio, and no VLAN device, was tried.

## What it cost

The device has three sets of filters, at the preferences 7403 to 7405, and a frame is tried against one of them. A phone that stacks tags has no share of its own.
On a trunk with stacked tags, other traffic is shaped too, so the enforcer should be given the VLAN's device.
