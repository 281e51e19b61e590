# `enforce` confirmed shares that its rules did not keep

State: fixed

Found by: the tester of the clients

## How it showed

- The phones' device was deleted and made again. A phone then sent 85 Mbit/s in a cell of 4, and the servers did not pace it, since its share was confirmed.
- After `capacity_mbit_s` was cut from 40 to 4 and reloaded, a phone sent 37 Mbit/s.

## What caused it

The filters die with the device, but the classes are on another one, so no later command failed. A reload read only the servers and the secrets.

## The fix

The enforcer looks for its filters every second, and sets everything up again if they are gone. Until that succeeds it refuses shares. A reload takes the cell's capacity and home, and refuses a new `shaper` address by name.

## The tests

`test_the_rules_come_back_with_a_device_that_is_made_anew` and `test_a_reload_takes_a_new_capacity_and_refuses_a_new_address` in `tests/uplink/test_enforcer.py`.

## What it cost

One run of `tc` a second. Phones are unshaped for that second, and while the rules are set up again.
