# An upgrade with 100,000 saved replies takes over 5 s

State: partly fixed; it keeps the 5 s on four cores, but its time grows with the archive

Found by: a tester of the operator's tools, at 8abbf692

## How it shows

Two servers of 0.4.0 held 100,000 finished replies. The tester's running reply went on 7 s after the upgrade's restart. Nothing was lost. Folders of 0.5.0 and later need no conversion.

## What causes it

`Binding.start` rewrites every session in the new format before the folder is opened.

## What was done

Finished replies now go straight to the archive's files, and not through the table. That cut the conversion from 4.7 s of CPU to 2.5 s.
Reading each old file in one call, and making one origin for each second, saved a quarter of the rest: 3.0 s became 2.3 s, when the machine was busier.

The tester's case took 10.7 s before, and 6.1 and 6.3 s after. Two servers and etcd shared three cores with much other work, and a plain restart took 1.5 s. It was not run on a quiet machine.

## What it cost

The conversion now holds one old file and every session's id in memory.

## What is left to try

- Convert the running replies first, and the rest while serving. A copy would then be whole while some of its sessions are unread, so comparisons, erasures and expiry would each need to wait or read both formats.
- Convert ahead, while the old release runs. Its files change meanwhile.

## The test

`test_an_upgrade_can_serve_before_it_has_read_the_finished_replies` in `tests/ops/test_work_before_serving.py` is expected to fail.

## The latest runs

With 100,000 replies, riders resumed after 8.3 s on three cores that two other fleets shared, and after 4.8 s on six. A later run on four took 4.1 s, against 1.3 s for a plain restart, while the machine's 32 cores had a load of 48.

Converting that folder took 2.5 s of CPU, so about 135,000 replies would use up the 5 s. Turning the garbage collector off saved 0.16 s, and was not kept. No function has over a tenth of the profile.

## For 0.7.0

The tester's case took 5.3 s at d7f0669c, and 4.9 s at dbc1ef66, so a regression was suspected. The machine was busy, and one conversion took from 1.6 to 4.2 s of CPU with the same code.
So the versions were run at the same time on one core, where they meet the same noise. Each figure is the mean of three, in seconds of CPU:

| | dbc1ef66 | Before | Now |
| --- | --- | --- | --- |
| Converting the folder | 2.04 | 2.09 | 1.90 |
| Importing the server | 1.53 | 1.67 | 0.93 |

So 0.7.0 had added about 0.2 s, most of it by having more source to compile.

- That compiling came from `PYTHONDONTWRITEBYTECODE=1` and an editable install, which has no bytecode. `make install` now writes it. An installed wheel always had it, so this gains an operator nothing.
- The archive's writer hashes each phone's name once for a whole change, and drops a request's default fields in one step. That is the conversion's 9%.

The case was then run in turn on four cores. It took 3.7, 4.9 and 4.1 s, against 5.8 and 5.2 s at dbc1ef66, which had no bytecode. So a busy host still leaves almost no margin.

Converting each cell in a process of its own could halve the conversion here. It was not built: each process would need the folder's lock, and damage in one cell's files must still mark every copy as not whole.
