# Very weak phones resume late after they lose every link

State: partly fixed

Found by: the review of 0.3.0

## How it shows

The radio goes down under 30 phones on 1 Mbit/s, and comes back with a channel of 0.01. Some resume after more than 5 s.

## Why no fix is possible

A phone must send 356 bytes to open a link and resume, or 900 with TLS. Those 30 need 10,700 bytes, and the whole uplink then carries 1,250 a second. That is 8.5 s, however it is shared.

A cell seats only as many phones as could dial in time at the signals that it has measured, and assumes a channel of 0.25 until then. A signal can fall to any level afterwards, so no reserve covers every case.
Two limits are choices. One phone gets twelve equal shares at most, since weakness can be feigned. And a phone whose handshake takes a second has no time to try two paused servers before the third.

## The test

`test_phones_resume_when_the_radio_comes_back_with_a_very_weak_signal` in `tests/sim/test_limits_of_time.py` is expected to fail.

## A second reading

A smaller handshake would only move the limit. In 5 s that uplink carries 6,250 bytes, or 208 a phone. Even a protocol that sent one bare UDP packet with a session's id, 40 bytes, would fail at a channel of 0.0019.
The server cannot send unasked, since the phones' links and perhaps their addresses are gone. Admission cannot help either: until the radio drops, a run in which it comes back strong is the same as one in which it does not.

## Left to try

A review found that the argument does not cover all that is left. The arithmetic stands for the test's crowd, but not for the two limits that are choices.
A lone weak phone could have more than twelve shares while it dials, out of what nobody is owed. A phone that dials slowly could try its servers together.
