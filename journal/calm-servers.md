# Calm servers: wake-ups that follow the work

## The problem

With five GPUs, the storm day collapsed for lack of CPU, and most of that went to stations that had next to no riders. A station with 48 tokens a second took 17% of a core in its main process, and one with 1,900 took 33%.

The profile was flat, and no function looked slow. The simulator showed why: it runs the same code for a whole fleet in one process, and needs about a quarter of the CPU. A real server sleeps between events and wakes with cold caches.
On this virtual machine a wake-up that does nothing costs about 0.2 ms. A tick cost 1.7 ms, and a review of the pool 6 ms. So the thing to cut was the number of wake-ups, and not the work in each.
