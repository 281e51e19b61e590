# An upgrade with 100,000 saved replies takes over 5 s

State: open

Found by: a tester of the operator's tools, at 8abbf692

## How it shows

Two servers of 0.4.0 held 100,000 finished replies. The tester's running reply went on 7 s after the upgrade's restart. Nothing was lost. Folders of 0.5.0 and later need no conversion.

## What causes it

`Binding.start` rewrites every session in the new format before the folder is opened.

## Options

Neither was built.

- Convert the running replies first, and the rest while serving. A copy would then be whole while some of its sessions are unread, so comparisons, erasures and expiry would each need to wait or read both formats.
- Convert ahead, while the old release runs. Its files change meanwhile.

## The test

`test_an_upgrade_can_serve_before_it_has_read_the_finished_replies` in `tests/ops/test_work_before_serving.py` is expected to fail.
