#!/usr/bin/env bash
# Usage: ledgerlock.sh RATE [flags of "ledgerlock bench"]
#
# Measures one point on a fresh, pinned cluster, and removes the cluster. A RATE of 0 is saturation,
# and "-" offers no commits (for --read-rate). The server CPU is that of all nodes and anchors.
#
#   LEDGERLOCK    the binary (default: ledgerlock, from PATH)
#   BENCH         the binary that makes the load (default: the same)
#   SERVER_CPUS   cores of all nodes and anchors (0-11)
#   LOAD_CPUS     cores of the load (12-31)
#   NODES, ANCHORS, SHARDS, ROTATE_EVERY (5s), BASE_PORT (22000)   as for "ledgerlock init"
#   DATA_DIR      holds the cluster, and must be on a real disk (the temporary directory)
#   STATE_DIR     holds the clients' intents (/dev/shm)
#   CLIENTS       the size of a fleet (60000, with --fleet). Unless they are set, NODES and PARTS fit it to "ulimit -n".
#   PARTS         how many processes share the load, and divide its cores if they can do so evenly (1)
#   LOAD_PROFILE  each of several parts writes its CPU profile to this path, followed by its number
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
loader=${BENCH:-$ledgerlock}
objects=(--objects 60000)
[[ " $* " != *" --fleet "* ]] || : "${CLIENTS:=60000}"
if [[ -n ${CLIENTS-} ]]; then
	# A node keeps a share of its files for other things, and clients don't spread quite evenly.
	room=$(($(ulimit -Hn) * 3 / 4))
	: "${PARTS:=$(((CLIENTS + room - 1) / room))}" "${NODES:=$((CLIENTS > 3 * room ? (CLIENTS + room - 1) / room : 3))}"
	objects=(--objects "$CLIENTS")
fi
parts=${PARTS:-1}
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
logs=${LOG_DIR:-$work}
mkdir -p "$logs"
fail() {
	tail -n 5 "$logs"/*.log >&2
	exit 1
}

"$ledgerlock" init --dir "$work/cluster" --rotate-every "${ROTATE_EVERY:-5s}" --base-port "${BASE_PORT:-22000}" \
	${NODES:+--nodes "$NODES"} ${ANCHORS:+--anchors "$ANCHORS"} ${SHARDS:+--shards "$SHARDS"} >"$logs/init.log" 2>&1 || fail
servers=()
for machine in "$work"/cluster/{anchor,node}-*; do
	taskset --cpu-list "${SERVER_CPUS:-0-11}" "$ledgerlock" serve "$machine" >"$logs/${machine##*/}.log" 2>&1 &
	echo $! >"$logs/${machine##*/}.pid"
	servers+=(--server-pid $!)
done

client=(--profile "$work/cluster/admin.toml" --state "$state")
"$ledgerlock" status "${client[@]}" --wait 30s >"$logs/status.log" 2>&1 || fail

# cores_of PART lists its share of the load's cores. Go processes that share cores waste much of them.
cores_of() {
	local range cores=() IFS=,
	for range in ${LOAD_CPUS:-12-31}; do mapfile -t -O ${#cores[@]} cores < <(seq "${range%-*}" "${range#*-}"); done
	local from=$((($1 - 1) * ${#cores[@]} / parts))
	((${#cores[@]} % parts != 0)) || cores=("${cores[@]:from:${#cores[@]}/parts}")
	echo "${cores[*]}"
}

bench=("$loader" bench "${client[@]}" "${servers[@]}" "${rate[@]}" "${objects[@]}" --duration 15s "$@")
if ((parts == 1)); then
	taskset --cpu-list "$(cores_of 1)" "${bench[@]}" &
	wait $! || fail
	exit
fi

# With "--start -", a part says "ready" on its standard error, and then reads the start time.
loads=() inputs=()
for ((part = 1; part <= parts; part++)); do
	mkfifo "$work/start-$part"
	exec {input}<>"$work/start-$part"
	: >"$logs/part-$part.log"
	taskset --cpu-list "$(cores_of "$part")" "${bench[@]}" --part "$part/$parts" --start - --json \
		${LOAD_PROFILE:+--cpu-profile "$LOAD_PROFILE.$part"} <&"$input" >"$work/part-$part.json" 2>"$logs/part-$part.log" &
	loads+=($!) inputs+=("$input")
done
for ((part = 1; part <= parts; part++)); do
	until grep --quiet --line-regexp ready "$logs/part-$part.log"; do
		kill -0 "${loads[part - 1]}" 2>/dev/null || fail
		sleep 0.1
	done
done
start=$(date --utc --date "+1 second" +%FT%T.%3NZ)
for input in "${inputs[@]}"; do echo "$start" >&"$input"; done
for pid in "${loads[@]}"; do wait "$pid" || true; done # the merge fails for a part that did
format=()
for flag in --json --series; do
	[[ " $* " != *" $flag "* ]] || format+=("$flag")
done
"$loader" bench merge "${format[@]}" "$work"/part-*.json || fail
