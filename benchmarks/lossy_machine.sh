#!/bin/bash
# Runs lossy_hosts.sh on one machine. Each host is a network namespace, and the servers lose 3% of each other's packets.
# Needs root, iproute2, nftables and etcd. Cores are as for taskset.
#
#   lossy_machine.sh RESULTS SECONDS LOAD_CORES SERVER_CORES SERVER_CORES SERVER_CORES
set -eu
hosts=$(dirname "$(realpath "$0")")/lossy_hosts.sh
results=$(realpath -m "$1")
cores=("${@:3}")
net=192.168.203
space=lossy$$

trap 'for name in hub 0 1 2 3; do ip netns delete $space-$name; done' EXIT
ip netns add $space-hub
ip -n $space-hub link add hub up type bridge
for n in 0 1 2 3; do
    ip netns add $space-$n
    # One segment a packet, so that a loss is of one segment.
    ip -n $space-hub link add to$n up master hub type veth peer eth0 netns $space-$n gso_max_segs 1
    ip -n $space-$n address add $net.1$n/24 dev eth0
    for link in lo eth0; do ip -n $space-$n link set $link up; done
    # On arrival, since a sender's TCP would be told of a drop on the way out.
    ((n == 0)) || ip netns exec $space-$n nft "add table loss;
        add chain loss arrivals { type filter hook input priority 0; };
        add rule loss arrivals ip saddr $net.11-$net.13 counter numgen random mod 100 < 3 counter drop"
done

bash "$hosts" stage "$results/site" "$2" $net.1{0..3}
start=$(($(date +%s) + 20))
for n in 0 1 2 3; do
    ip netns exec $space-$n taskset -c "${cores[n]}" bash "$hosts" run "$results/site" $net.1$n $start "$results/$n" &
done
wait
for n in 1 2 3; do
    ip netns exec $space-$n nft list table loss | awk '/drop/ {print "lost " $(NF - 3) " of " $6 " packets"}'
done
