# Small faults in the lab's commands and the install

State: fixed

Found by: testers of the operator's tools and of outside services

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| `measure > costs.toml` gave a file that began with an engine's own output | Only Python's `sys.stdout` was redirected, and only during the trials. Now the descriptor is, for the engine's process too. | `tests/plugin/test_measure.py` |
| The playbook's gateway never started on port 443 | Its unit had no capabilities. It now has the one for low ports. | `tests/ops/test_deploy.py` |
| `bench` crashed if a hung verifier's repair came after its server's kill | It wrote to the closed input of the dead process | `tests/lab/test_processes.py` |
| `breakdown` gave a row for each machine's phones, and printed "None cores" | A run on many machines names its processes differently, and has no one count of cores | `tests/lab/test_breakdown.py`, for the rows |
| An install without `constraints.txt` took httpcore2 2.19.1, which overflows on the hub client's timeout as 2.19.0 does | Only 2.19.0 was excluded. Now all from 2.19 are. | None |

None of the fixes costs anything.
