#!/usr/bin/env bash
# Usage: grow.sh [RATE [FLAGS OF ledgerlock bench]]
#
# Fills three nodes, adds six under load, and prints what each disk then holds, with the latency of commits meanwhile.
# The load goes on writing, so the total is compared with what three nodes would have held: the bytes that a commit
# took before the change, times all commits.
#
#   LEDGERLOCK    the binary (default: ledgerlock, from PATH)
#   SERVER_CPUS   cores of all nodes and anchors (all)
#   LOAD_CPUS     cores of the load (all)
#   FILL_S (15), at FILL_RATE (60000) commits a second
#   WINDOW_S (60), for which RATE (5000) goes on from the change
#   SETTLE_S (10), for the last checkpoints after that
#   ADD (6), the nodes to add, and SETUP_S (10), for the load to find its objects
#   BASE_PORT (22000), as for "ledgerlock init"
#   DATA_DIR      holds the cluster (the temporary directory)
#   STATE_DIR     holds the clients' intents (/dev/shm)
set -euo pipefail

ledgerlock=${LEDGERLOCK:-ledgerlock}
rate=${1:-5000}
window=${WINDOW_S:-60} fill_rate=${FILL_RATE:-60000} fill_s=${FILL_S:-15}
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
export LEDGERLOCK_PROFILE=$work/admin.toml LEDGERLOCK_STATE=$state

declare -A pid
serve() {
	${SERVER_CPUS:+taskset --cpu-list "$SERVER_CPUS"} "$ledgerlock" serve "$work/$1" >"$work/$1.log" 2>&1 &
	pid[$1]=$!
}
load() { ${LOAD_CPUS:+taskset --cpu-list "$LOAD_CPUS"} "$ledgerlock" bench --server-pid "${pid[anchor-1]}" --warmup 0s "$@"; }

# report WHEN [SECONDS] prints each node's megabytes on disk and written, and its seconds of CPU. The ballast is no data.
# After some seconds of the load, it also compares the total with what three nodes would have held.
report() {
	for node in "$work"/node-*/; do
		name=$(basename "$node")
		echo "$name $(du -sm --exclude=reserve "$node/data/log" "$node/data/store" | cut -f1 | xargs)" \
			"$(awk '/^write_bytes/ {print int($2 / 2^20)}' "/proc/${pid[$name]}/io") $(awk '{print ($14 + $15) / 100}' "/proc/${pid[$name]}/stat")"
	done | awk -v when="$1" -v added="$((${2:-0} * rate))" -v filled="$((fill_rate * fill_s))" -v before="$work/before" '{ size = $2 + $3; all += size; most = size > most ? size : most; written += $4; cpu += $5; each = each " " $2 "+" $3 }
		END { printf "%s: log+store MB%s; total %d; largest/mean %.2f; written %d MB; CPU %.1f s", when, each, all, most * NR / all, written, cpu
			if (when == "before") print all >before
			if (added && getline first <before) printf "; total/three nodes %.2f", all / (first * (filled + added) / filled)
			print "" }'
}

"$ledgerlock" init --dir "$work" --nodes 3 --base-port "${BASE_PORT:-22000}" >/dev/null
for machine in "$work"/{anchor,node}-*; do serve "${machine##*/}"; done
"$ledgerlock" status --wait 30s >/dev/null
load --rate "$fill_rate" --duration "${fill_s}s"
report before

start=$(($(date +%s) + ${SETUP_S:-10}))
load --rate "$rate" --start "$(date --utc --date "@$start" +%FT%TZ)" --duration "${window}s" "${@:2}" &
measuring=$!
while (($(date +%s) < start)); do sleep 0.02; done
for n in $(seq 4 $((3 + ${ADD:-6}))); do
	"$ledgerlock" node add >/dev/null
	serve "node-$n"
done
"$ledgerlock" shard list --wait --timeout 10m >&2
report "balanced after $(($(date +%s) - start)) s"
wait "$measuring"
report "at the end of the load" "$window"
sleep "${SETTLE_S:-10}"
report after "$window"
