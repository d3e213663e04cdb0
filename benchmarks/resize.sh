#!/usr/bin/env bash
# Usage: resize.sh (none | add | remove | remove-dead | split) [RATE]
#
# Measures the latency of commits through one change of a fresh cluster, and removes the cluster. The load runs for
# FILL_S seconds first, so that there is something to copy. The measurement starts with the change, and lasts WINDOW_S.
# A cluster that is to lose a node starts with four, and any other with three.
#
#   LEDGERLOCK    the binary (default: ledgerlock, from PATH)
#   SERVER_CPUS   cores of all nodes and anchors (all)
#   LOAD_CPUS     cores of the load (all)
#   FILL_S (15), WINDOW_S (10), SETUP_S (10, for the load to create its objects)
#   DATA_DIR      holds the cluster (the temporary directory)
#   STATE_DIR     holds the clients' intents (/dev/shm)
set -euo pipefail

case ${1:-} in
none | add | split) nodes=3 ;;
remove | remove-dead) nodes=4 ;;
*)
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
	;;
esac
ledgerlock=${LEDGERLOCK:-ledgerlock}
fill=${FILL_S:-15}
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
export LEDGERLOCK_PROFILE=$work/admin.toml LEDGERLOCK_STATE=$state

declare -A pid
serve() {
	${SERVER_CPUS:+taskset --cpu-list "$SERVER_CPUS"} "$ledgerlock" serve "$work/$1" >"$work/$1.log" 2>&1 &
	pid[$1]=$!
}
"$ledgerlock" init --dir "$work" --nodes "$nodes" --rotate-every 5s >/dev/null
for machine in "$work"/{anchor,node}-*; do serve "${machine##*/}"; done
"$ledgerlock" status --wait 30s >/dev/null

start=$(($(date +%s) + ${SETUP_S:-10}))
${LOAD_CPUS:+taskset --cpu-list "$LOAD_CPUS"} "$ledgerlock" bench --rate "${2:-20000}" --json --server-pid "${pid[anchor-1]}" \
	--start "$(date --utc --date "@$start" +%FT%TZ)" --warmup "${fill}s" --duration "${WINDOW_S:-10}s" &
load=$!
while (($(date +%s) < start + fill)); do sleep 0.02; done

began=$(date +%s%3N)
case $1 in
add)
	"$ledgerlock" node add
	serve node-4
	"$ledgerlock" shard list --wait
	;;
remove) "$ledgerlock" node remove node-1 ;;
remove-dead)
	kill -KILL "${pid[node-1]}"
	"$ledgerlock" node remove node-1
	;;
split) "$ledgerlock" shard split 1 ;;
esac >&2
echo "$1 took $(($(date +%s%3N) - began)) ms" >&2
wait "$load"
