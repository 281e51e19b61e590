# `notice harrow` did not find the station `Harrow`

State: fixed

Found by: a tester of a pilot's operation

Phones find a station in any case, but the command compared names exactly. Its refusal said that `status` lists them, which it does not.

Both now use `plain_name`, and the refusal lists the stations. `tests/ops/test_notice.py` shows it. It costs nothing.
