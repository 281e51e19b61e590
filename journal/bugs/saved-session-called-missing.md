# A saved session was called missing

State: fixed

Found by: the review of 0.3.0

## How it showed

A resume got `unknown_session` or `position_not_saved` while a paused server had the tokens. Those errors are final, so real clients gave their replies up.

## What caused it

A primary that might lack sessions surveyed the other servers before it gave such an error. The survey passed over one silent server, on the ground that every token is on two disks, which a wiped
disk makes false. It also gave up on a silent disk after `retention_s` of a clock that came from an old disk.

## The fix

None of its own. A primary now [serves only once it has everything](serving-from-a-short-copy.md), and [only one can](two-primaries-after-a-restore.md), so the survey was deleted. Until then the phone waits.

## The tests

`test_old_disks_after_a_power_cut_wait_for_the_whole_copy_and_give_no_error` in `tests/sim/test_doubt.py`, and `test_a_resume_gets_no_error_until_a_lost_disk_is_given_up` in `test_restored.py`.

## What it cost

New sessions wait too, where such a cell used to take them. An error for a session that never was no longer needs a round of questions.
