# Running a scenario on separate machines

This is the method of [the metro's runs](metro.md).

Every machine needs the package, NTP, and a route to an empty etcd. Each run needs empty data folders. A cell's shaper and phones share a host, which needs two cores for 800 phones.

1. Write the fleet file, a secret and each machine's commands, and copy both results to every machine.

   ```sh
   draftcell stage fleet --servers $(cat server-hosts) --shapers $(cat load-hosts) \
       --etcd http://e1:2379 http://e2:2379 http://e3:2379 --out site > commands.tsv
   ```

2. Start the servers and shapers, and wait until `draftcell status --fleet site/fleet.toml` shows every cell served. Keep `$HISTORIES` off any disk whose power you will cut.

   ```sh
   export STORE=/var/lib/draftcell HISTORIES=$PWD/histories && mkdir -p $HISTORIES
   run() { grep -P "^$(hostname)\tdraftcell ($1) " commands.tsv | cut -f2 | while read -r c; do sh -c "exec $c" & done; }
   run 'serve|shaper'
   ```

3. Choose one Unix time, some seconds ahead. On each machine, `export START=...; run phones`.

4. Cause any faults yourself. `benchmarks/witness.py` writes down each `fault` and `repair`, without which their waits count against the 2 s.

5. When the phones have ended, `run readback`, and stop the shapers with SIGTERM. Copy the faults' history to every machine, judge each where it is, and join the parts. The slack is for comparing two machines' clocks.

   ```sh
   draftcell check site/scenario.toml $HISTORIES --start $START --clock-slack-ms 50 --part $(hostname).part
   draftcell check site/scenario.toml parts/ --out run
   ```

`benchmarks/machines.py` does all of that in one command on each machine, starts etcd, causes the scenario's kills, and gathers the whole history on the first machine. It has been tried only with three "machines" on one, at three loopback addresses.

Parts judge every promise, and all of the stand-in's rules but those that compare a batch's time with an ack's. For those, or if riders move, gather the histories and leave out `--part`.
