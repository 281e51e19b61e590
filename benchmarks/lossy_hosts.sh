#!/bin/bash
# Counts needless changes of primary on separate hosts, each with twice as many busy processes as cores.
# Make the network between the three servers lose packets first, as with `tc qdisc add dev eth0 root netem loss 3%`.
#
#   lossy_hosts.sh stage SITE SECONDS LOAD_HOST SERVER_HOST SERVER_HOST SERVER_HOST    once; copy SITE to every host
#   lossy_hosts.sh run SITE HOST START RESULTS                                         on every host, at once
#
# START is one time for all, in seconds since 1970 and 20 s ahead. The load host runs etcd, the shaper and the phones.
set -eu
PORT=${PORT:-7400}
cd "$(mkdir -p "$2" && dirname "$2")"
site=$(basename "$2")

if [ "$1" = stage ]; then
    scenarios=$(python -c 'import draftcell.lab as lab; print(lab.__path__[0])')/scenarios
    sed "s/^duration_s.*/duration_s = $3/" "$scenarios/rush-hour.toml" > "$site/long.toml"
    draftcell stage "$site/long.toml" --servers "${@:5}" --shapers "$4" --etcd "http://$4:$((PORT - 2))" \
        --port "$PORT" --out "$site" > "$site/commands.tsv"
    exit
fi

host=$3
export START=$4 HISTORIES=$5 STORE=$5/data
mkdir -p "$STORE"
trap 'kill $(jobs -p) 2> /dev/null; wait' EXIT
commands() { grep -P "^$host\tdraftcell ($1) " "$site/commands.tsv" | cut -f2; }
start() { while read -r command; do sh -c "exec $command" >> "$HISTORIES/log" 2>&1 & done < <(commands "$1"); }

if [ -n "$(commands shaper)" ]; then
    clients=http://$(getent ahostsv4 "$host" | awk 'NR == 1 {print $1}'):$((PORT - 2))
    peers=http://127.0.0.1:$((PORT - 1))
    etcd --data-dir "$STORE/etcd" --listen-client-urls "$clients" --advertise-client-urls "$clients" \
        --listen-peer-urls "$peers" --initial-advertise-peer-urls "$peers" --initial-cluster "default=$peers" \
        > "$HISTORIES/etcd.log" 2>&1 &
fi
sleep 3
start 'serve|shaper'
sleep $((START - $(date +%s) - 3))
start phones
if [ -n "$(commands serve)" ]; then
    cores=$(env -u OMP_NUM_THREADS nproc)  # which it would print in their place
    for _ in $(seq $((2 * cores))); do sh -c 'while :; do :; done' & done
fi
sleep $((START + $(awk '/^duration_s/ {print int($3)}' "$site/scenario.toml") - $(date +%s)))
grep 'primary in epoch' "$HISTORIES/log" || true
echo "$host: $(grep 'primary in epoch' "$HISTORIES/log" | grep -vc 'the cell is new') changes of primary"
