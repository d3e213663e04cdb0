#!/usr/bin/env bash
# Usage: background.sh ACT...
#
# Measures the latency of commits beside background work, on five nodes that hold about two million commits.
# The acts begin together, three seconds into the load. It prints when each one ended, and each second's p99 and longest wait.
#
#   none         does nothing
#   wipe         empties the disk of node-1, which repairs itself
#   split        splits shard 1, which is on node-1, node-2 and node-3
#   backup       takes a backup
#   cut:NODES    CUT_S later, kills these nodes (such as cut:2, or cut:1,2,3,4,5), and starts them with nothing in the page cache
#
#   LEDGERLOCK    the binary (default: ledgerlock, from PATH)
#   FILLED        a directory that keeps the filled cluster for later runs, on the file system of DATA_DIR (not kept)
#   SERVER_CPUS   cores of all nodes and anchors (0-11)
#   LOAD_CPUS     cores of the load and of the admin's commands (12-31)
#   RATE (20000), WINDOW_S (25), CUT_S (2), FILL (2000000), BASE_PORT (22000)
#   DATA_DIR      holds the cluster, and must be on a real disk (the temporary directory)
#   STATE_DIR     holds the clients' intents (/dev/shm)
#   LOG_DIR       where to keep the servers' logs and the load's report (not kept)
set -euo pipefail

for act in "${@:-}"; do
	if [[ ! $act =~ ^(none|wipe|split|backup|cut:[1-5](,[1-5])*)$ ]]; then
		sed -n '2,/^set/s/^# \?//p' "$0" >&2
		exit 2
	fi
done
ledgerlock=${LEDGERLOCK:-ledgerlock} window=${WINDOW_S:-25}
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
logs=${LOG_DIR:-$work} filled=${FILLED:-$work/filled}
mkdir -p "$logs"
export LEDGERLOCK_STATE=$state
on_load_cpus=(taskset --cpu-list "${LOAD_CPUS:-12-31}" "$ledgerlock")

declare -A pid
serve() {
	for machine; do
		taskset --cpu-list "${SERVER_CPUS:-0-11}" "$ledgerlock" serve "$cluster/$machine" >>"$logs/$machine.log" 2>&1 &
		pid[$machine]=$!
	done
}
stop() {
	for machine in "${@:2}"; do kill "-$1" "${pid[$machine]}"; done
	for machine in "${@:2}"; do wait "${pid[$machine]}" || true; done 2>/dev/null
}
start_cluster() {
	cluster=$1
	export LEDGERLOCK_PROFILE=$cluster/admin.toml
	serve anchor-{1..3} node-{1..5}
	local token=
	for _ in $(seq 100); do # A copy of the filled cluster takes an admin's word.
		token=$("$ledgerlock" resume --moved --confirm "$token" --json 2>/dev/null | jq --raw-output '.confirm // empty') && break
		sleep 0.1
	done
	"$ledgerlock" status --wait 30s >/dev/null
}
# uncache drops the files under some directories from the page cache.
uncache() { find "$@" -type f -print0 | xargs -0 -P 8 -I {} dd if={} iflag=nocache count=0 status=none; }

if [[ ! -d $filled ]]; then
	"$ledgerlock" init --dir "$filled" --nodes 5 --anchors 3 --rotate-every 5s --base-port "${BASE_PORT:-22000}" >/dev/null
	start_cluster "$filled"
	"${on_load_cpus[@]}" bench --rate 80000 --warmup 0s --duration "$((${FILL:-2000000} / 80))ms" >&2
	stop TERM node-{1..5}
	stop TERM anchor-{1..3}
	[[ $1 != none || -z ${FILLED-} ]] || exit 0
fi

# Tables and segments are never rewritten, so the copy shares them.
cp --archive --link "$filled" "$work/cluster"
find "$work/cluster" -type f ! -name '*.sst' ! -path '*/node-*/*.log' -exec sh -c 'for f; do cp -a "$f" "$f~" && mv "$f~" "$f"; done' sh {} +
rm -rf "${memory:?}"/*
uncache "$work/cluster"
start_cluster "$work/cluster"

mkfifo "$work/start"
exec {start}<>"$work/start"
: >"$logs/load.log"
"${on_load_cpus[@]}" bench --rate "${RATE:-20000}" --json --server-pid "${pid[anchor-1]}" --start - --duration "${window}s" \
	<&"$start" >"$logs/load.json" 2>"$logs/load.log" &
load=$!
until grep --quiet --line-regexp ready "$logs/load.log"; do
	kill -0 $load
	sleep 0.05
done
date --utc --date '+0.2 seconds' +%FT%T.%3NZ >&"$start"
sleep 4.2

began=$(date +%s%3N)
say() { echo "$(($(date +%s%3N) - began)) ms: $*"; }
# timed runs an admin's command in the background, until the load ends.
timed() {
	if timeout "$((window - 3))" "${on_load_cpus[@]}" "${@:2}" >/dev/null 2>>"$logs/admin.log"; then say "$1"; else say "NOT $1"; fi &
}
for act; do
	case $act in
	wipe)
		stop TERM node-1
		mv "$cluster/node-1/data" "$work/wiped"
		serve node-1
		say "node-1 started, without its $(du -s --block-size=1MB "$work/wiped" | cut -f1) MB"
		;;
	split) timed "split done" shard split 1 --timeout 10m ;;
	backup) timed "backup done" backup create "$work/backup" --timeout 10m ;;
	cut:*)
		sleep "${CUT_S:-2}"
		IFS=, read -ra cut <<<"${act#cut:}"
		cut=("${cut[@]/#/node-}")
		stop KILL "${cut[@]}"
		say "killed ${cut[*]}"
		uncache "${cut[@]/#/$cluster/}"
		serve "${cut[@]}"
		say "started ${cut[*]}"
		;;
	esac
done
timed "every replica has joined" status --wait 10m
wait $load || cat "$logs/load.log" >&2
jq --raw-output '"p99 \(.p99_ms) ms, longest \(.max_ms) ms, closed \(.closed), unknown \(.unknown), not started \(.not_started), wrong \(.wrong)",
	"p99 of each second: \([.intervals[].p99_ms | round] | join(" "))", "longest of each second: \([.intervals[].max_ms | round] | join(" "))"' "$logs/load.json"
