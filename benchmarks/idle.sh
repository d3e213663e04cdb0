#!/usr/bin/env bash
# Usage: idle.sh SHARDS
#
# Prints the cores that the nodes and anchors of a fresh, idle cluster keep busy, over 10 s after its first checkpoints.
# LEDGERLOCK, SERVER_CPUS, NODES, BASE_PORT and DATA_DIR are as for ledgerlock.sh.
set -euo pipefail

if (($# != 1)) || [[ $1 == -* ]]; then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
ledgerlock=${LEDGERLOCK:-ledgerlock}
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
fail() {
	tail -n 5 "$work"/*.log >&2
	exit 1
}

"$ledgerlock" init --dir "$work/cluster" --base-port "${BASE_PORT:-22000}" --shards "$1" ${NODES:+--nodes "$NODES"} >"$work/init.log" 2>&1 || fail
stats=()
for machine in "$work"/cluster/{anchor,node}-*; do
	taskset --cpu-list "${SERVER_CPUS:-0-11}" "$ledgerlock" serve "$machine" >"$work/${machine##*/}.log" 2>&1 &
	stats+=("/proc/$!/stat")
done
"$ledgerlock" status --profile "$work/cluster/admin.toml" --state "$state" --wait 60s >"$work/status.log" 2>&1 || fail

ticks() { awk '{ sum += $14 + $15 } END { print sum }' "${stats[@]}"; }
sleep 21
before=$(ticks)
sleep 10
awk -v used=$(($(ticks) - before)) -v second="$(getconf CLK_TCK)" 'BEGIN { printf "%.2f cores\n", used / (10 * second) }'
