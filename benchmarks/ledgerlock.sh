#!/usr/bin/env bash
# Usage: ledgerlock.sh RATE [flags of "ledgerlock bench"]
#
# Measures one point on a fresh, pinned cluster, and removes the cluster. A RATE of 0 is saturation,
# and "-" offers no commits (for --read-rate). The server CPU is that of all nodes and anchors.
#
#   LEDGERLOCK    the binary (default: ledgerlock, from PATH)
#   SERVER_CPUS   cores of all nodes and anchors (0-11)
#   LOAD_CPUS     cores of the load (12-23)
#   NODES, ANCHORS, SHARDS, ROTATE_EVERY (5s), BASE_PORT (22000)   as for "ledgerlock init"
#   DATA_DIR      holds the cluster, and must be on a real disk (the temporary directory)
#   STATE_DIR     holds the clients' intents (/dev/shm)
#   PARTS         how many processes share the load (1)
#   SETUP_S       seconds that several parts get to create their objects (15)
#   LOG_DIR       where to keep the servers' logs and process IDs (not kept)
set -euo pipefail

if (($# == 0)) || [[ $1 == -?* ]]; then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
rate=(--rate "$1")
[[ $1 != - ]] || rate=()
shift

ledgerlock=${LEDGERLOCK:-ledgerlock}
parts=${PARTS:-1}
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
logs=${LOG_DIR:-$work}
mkdir -p "$logs"

"$ledgerlock" init --dir "$work/cluster" --rotate-every "${ROTATE_EVERY:-5s}" --base-port "${BASE_PORT:-22000}" \
	${NODES:+--nodes "$NODES"} ${ANCHORS:+--anchors "$ANCHORS"} ${SHARDS:+--shards "$SHARDS"} >/dev/null
servers=()
for machine in "$work"/cluster/{anchor,node}-*; do
	taskset --cpu-list "${SERVER_CPUS:-0-11}" "$ledgerlock" serve "$machine" >"$logs/${machine##*/}.log" 2>&1 &
	echo $! >"$logs/${machine##*/}.pid"
	servers+=(--server-pid $!)
done

fail() {
	tail -n 5 "$logs"/*.log >&2
	exit 1
}
client=(--profile "$work/cluster/admin.toml" --state "$state")
"$ledgerlock" status "${client[@]}" --wait 30s >"$logs/status.log" 2>&1 || fail

bench=(taskset --cpu-list "${LOAD_CPUS:-12-23}" "$ledgerlock" bench "${client[@]}" "${servers[@]}" "${rate[@]}" --duration 15s "$@")
if ((parts == 1)); then
	"${bench[@]}" &
	wait $! || fail
	exit
fi

start=$(date --utc --date "+${SETUP_S:-15} seconds" +%FT%TZ)
loads=()
for ((part = 1; part <= parts; part++)); do
	"${bench[@]}" --part "$part/$parts" --start "$start" --json >"$work/part-$part.json" &
	loads+=($!)
done
for pid in "${loads[@]}"; do wait "$pid" || true; done # the merge fails for a part that did
format=()
[[ " $* " != *" --json "* ]] || format=(--json)
"$ledgerlock" bench merge "${format[@]}" "$work"/part-*.json || fail
