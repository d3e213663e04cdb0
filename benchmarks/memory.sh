#!/usr/bin/env bash
# Usage: memory.sh [FLAGS OF ledgerlock bench]
#
# Fills a fresh cluster as fast as it goes, and prints the most that any node has on disk and has had in memory, every ten seconds.
#
#   LEDGERLOCK    the binary (default: ledgerlock, from PATH)
#   NODES (3), DURATION_S (90), and RETENTION of contents (none)
#   SERVER_CPUS   cores of all nodes and anchors (all)
#   LOAD_CPUS     cores of the load (all)
#   BASE_PORT (22000), as for "ledgerlock init"
#   DATA_DIR      holds the cluster (the temporary directory)
#   STATE_DIR     holds the clients' intents (/dev/shm)
set -euo pipefail

ledgerlock=${LEDGERLOCK:-ledgerlock}
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
export LEDGERLOCK_PROFILE=$work/admin.toml LEDGERLOCK_STATE=$state

"$ledgerlock" init --dir "$work" --nodes "${NODES:-3}" --shards 3 --base-port "${BASE_PORT:-22000}" >/dev/null 2>&1
declare -A pid
for machine in "$work"/{anchor,node}-*; do
	${SERVER_CPUS:+taskset --cpu-list "$SERVER_CPUS"} "$ledgerlock" serve "$machine" >"$machine.log" 2>&1 &
	pid[${machine##*/}]=$!
done
"$ledgerlock" status --wait 30s >/dev/null
[[ -z ${RETENTION:-} ]] || "$ledgerlock" retention --contents "$RETENTION" >/dev/null

report() {
	for node in "$work"/node-*/; do
		echo "$(du -sm "$node/data" 2>/dev/null | cut -f1)" \
			"$(awk '/^(VmHWM|VmRSS)/ {printf "%d ", $2 / 1024}' "/proc/${pid[$(basename "$node")]}/status")"
	done | awk -v at="$SECONDS" '{ for (i = 1; i <= 3; i++) most[i] = $i > most[i] ? $i : most[i] }
		END { printf "%d s: on disk %d MiB, resident %d MiB, peak %d MiB\n", at, most[1], most[3], most[2] }'
}

${LOAD_CPUS:+taskset --cpu-list "$LOAD_CPUS"} "$ledgerlock" bench --rate 0 --keep --duration "${DURATION_S:-90}s" "$@" &
load=$!
while sleep 10 && kill -0 "$load" 2>/dev/null; do report; done
wait "$load"
report
