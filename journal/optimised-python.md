# An optimised build of Python

Nearly all of a server's CPU is in the interpreter. This project's measurements used pyenv's 3.11.7, which is a shared library built with neither profile-guided nor link-time optimisation. conda-forge's 3.11.17 is static and has both. The two ran with the same packages and code.

| CPU on conda-forge's, as a part of that on pyenv's | |
| --- | --- |
| All of the servers' processes, in [three pairs of a small storm](bench-not-the-limit.md#a-storm-days-bench) | 0.93; 0.87; 0.84 |
| The bench's own processes, in those runs | 0.91; 0.88; 0.85 |
| One pair of simulated storms | 0.82 |
| A loop of calls and dictionaries | 0.55, and 0.68 on Debian's 3.11 |

So it gains about an eighth. The loop flatters it, since a quiet server's time goes to waking and to the kernel. Debian's build was not tried on real processes. One simulated storm on it took 1.3 times pyenv's CPU, while the machine was at its busiest, and was not repeated.

**This is no gain over a deployed 0.6.0.** The container's `python:3.11-slim` is configured with both optimisations, and the playbook takes the server's own `python3`, which Debian builds with them too. The playbook now also takes `-e python=PATH`, and the manual warns of pyenv's. Compare two versions only on the same Python.

```sh
micromamba create -y -p ~/fast -c conda-forge python=3.11
~/fast/bin/python -m venv fast && fast/bin/pip install -c constraints.txt '.[lab]'
```
