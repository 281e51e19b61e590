# A site that is cut off while another server leads its cell must prefill everything

State: open

Found by: the author of [the site disk](../site-disk.md)

## How it shows

A station's home has just returned, and its cell is still led from elsewhere. The backhaul is then cut. The home takes over with none of the text in its cache.
In the simulator, with twelve prompts of 1,600 bytes and 500 tokens of prefill a second, a rider waited 13.5 s.

## What causes it

The forecast keeps a site's text within what its home can prefill only while the home leads. No fix has been tried.

## The test

`test_replies_resume_in_time_if_a_sites_backhaul_is_cut_while_another_server_leads` in `tests/sim/test_open_stops.py` is expected to fail.
