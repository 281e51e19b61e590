#!/bin/bash
# Real Python phones and a real three-server cell in two network namespaces, joined by a radio that delays and drops packets.
#
#   blackouts.sh BIN [blackout|loss|address]      as root; needs iproute2, openssl and /dev/net/tun; takes about 80 s on three cores
#
# BIN holds draftcell and its python. Settings, with defaults: PHONES=120 RUN_S=60 RTT_MS=40 LOSS=0 (percent each way) SEED=1 TLS=1
# DARK_S="0.5 1 2 4 8" (each varied by 20%, so that no timer is in step with it).
# The last line is the delay from a blackout's end, or an address change, to the phone's next new token.
# It exits with 1 on a wrong token, and 2 if the cell changed its primary, which voids the trial.
# BROWSER=/usr/bin/chromium PHONES=8 RUN_S=300 measures the JavaScript client instead, after `npm ci` in clients/js.
set -eu
export BIN=$(cd "$1" && pwd) TRIAL=${2:-blackout} CELL=radio-cell-$$ HERE=$(cd "$(dirname "$0")" && pwd) PYTHONDONTWRITEBYTECODE=1
work=$(mktemp -d) riders=radio-phones-$$
clean() {
    for space in $CELL $riders; do
        kill -9 $(ip netns pids $space 2> /dev/null) 2> /dev/null || true
        ip netns delete $space 2> /dev/null || true
    done
    rm -rf "$work"
}
trap clean EXIT
trap 'exit 130' INT TERM
for space in $CELL $riders; do
    ip netns add $space
    ip -n $space link set lo up
done
cd "$work"
"$BIN/draftcell" secret secret > /dev/null
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=cell -addext subjectAltName=IP:10.91.0.1 \
    -keyout key.pem -out cert.pem 2> /dev/null
ip netns exec $riders timeout $((${RUN_S:-60} + 150)) "$BIN/python" -P "$HERE/blackouts.py" &
wait $! || { tail -n 5 ./*.log >&2; exit 1; }
[ "$(cat ./*.log | grep -c 'primary in epoch')" = 1 ] || { echo "void: the cell changed its primary during the trial" >&2; exit 2; }
