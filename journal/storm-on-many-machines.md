# A storm day on many machines

## The question

Can a verifier's server and etcd bear 270 primaries?

`benchmarks/storm.py 5` passes on one 32-core machine, where it takes 12.5 cores. But there a verifier has 45 stations to answer, and some of its work grows with their number and not with its riders: polls, links, and sums over all cells. The full day has 270 stations and 30 verifiers, and would take about 75 cores. One machine cannot show it, and the simulator charges nothing for computing.

The goal for `storm.py 30` is 99% of riders on time, 98% of replies whole, every promise kept, and no verifier's server above 60% of a core in its main process. About 100 cores should answer it.
