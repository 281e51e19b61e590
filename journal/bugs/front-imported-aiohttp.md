# Servers opened their phone ports 0.2 s later

State: fixed

Found by: the full CI

Two tests on real servers began to fail every time, with "connection refused". They dial once, as soon as the lab says that the cell is ready.

[The fix for name lookups](one-name-stops-all-dials.md) had put aiohttp's resolver in the file that every dialler imports. So the front took 0.41 s to import, where it had taken 0.21 s, and so did each phone. That time
also counts against the 5 s after a power cut. The resolver now has its own file, and `test_phones_and_the_front_start_without_the_http_library` in `tests/ops/test_light_install.py` keeps it there.

The tests had passed only because the front was quick, so the lab now also waits for the phone ports. It cost nothing.
