# A full hub on two cores is late, and its cells move

**How it shows.** `benchmarks/hub.py --server-cores 2` ran `hub` for 17 s, with all 8,000 riders joining in 6 s. It gave 44,004 tokens/s, but three waits passed 2 s, the longest 2.07 s, and cells were handed over seven times.
As one process it gave 12,117, with 3,659 late waits. Before admission counted CPU, a longer run with workers had waits of 4.9 s.

**The likely cause.** Two workers, a front and the station share the two cores. A process counts time in which it was not run as its machine's lag, even when its own siblings took that time.
So an idle standby looks better, though it will be as short of cores. This has not been confirmed.

**Not fixed.** No test shows it, since the simulator's workers do not compete for cores. A full hub took 4.4 cores.
