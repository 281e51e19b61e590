# What the fixes to waits cost

State: fixed

Simulated runs of the packaged scenarios with their own seeds, by `draftcell simulate NAME`.
