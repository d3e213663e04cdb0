#!/usr/bin/env bash
# Usage: restore.sh LEDGERLOCK COMMITS [WAYS] [SHARDS] [BASE_PORT]
#
# Makes about COMMITS commits of 1 KiB to OBJECTS objects (60,000), on three nodes with SHARDS shards (12), and archives them.
# It then restores that archive once for each word in WAYS ("fetch carry"): with --fetch, or in folders that carry the data.
# Each is timed from the plan's command until every replica serves, and has its heads checked. Rates are over the archive's bytes.
# NODES sets the number of new nodes, and RETENTION a contents retention. SOURCE=backup takes a backup in place of the archive.
# DEST may name an empty prefix of a bucket.
set -euo pipefail

if (($# < 2)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
ledgerlock=$(realpath "$1") commits=$2 ways=${3:-fetch carry} shards=${4:-12} port=${5:-7400} nodes=${NODES:-3} rate=${RATE:-100000}
# shellcheck source=scratch.sh
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
export LEDGERLOCK_PROFILE=$work/old/admin.toml XDG_STATE_HOME=$state
dest=${DEST:-$work/source}

pids=()
start() {
	for machine in "$@"; do
		"$ledgerlock" serve "$machine" 2>>"$work/log" &
		pids+=($!)
	done
}
stop() { kill "${pids[@]}" && wait "${pids[@]}" && pids=(); }
heads() { "$ledgerlock" list bench/ --json | grep -o '"hash": *"[^"]*"' | cksum; }
megabytes() { { du -scm --count-links "$@" 2>/dev/null || true; } | awk 'END { print int($1 * 1.048576) }'; }
since() { awk -v from="$1" -v now="$EPOCHREALTIME" 'BEGIN { printf "%.1f", now - from }'; }
cpu() { for pid in "$@"; do cat "/proc/$pid/stat"; done | awk -v tick="$(getconf CLK_TCK)" '{ sum += $14 + $15 } END { printf "%.0f", sum / tick }'; }
# archived waits until the archive has all that has been decided.
archived() {
	local now=$EPOCHSECONDS
	until curl -s "127.0.0.1:$((port + 99))/metrics" | awk -v now="$now" '/^ledgerlock_archive_whole_until/ { found = $2 > now + 1 } END { exit !found }'; do
		"$ledgerlock" commit idle - <<<"$EPOCHREALTIME" >/dev/null
		sleep 0.5
	done
}
follow() {
	"$ledgerlock" backup follow "$dest" --metrics "127.0.0.1:$((port + 99))" 2>>"$work/log" &
	pids+=($!)
}

"$ledgerlock" init --dir "$work/old" --base-port "$port" --shards "$shards" >/dev/null 2>&1
start "$work"/old/{anchor,node}-*/
"$ledgerlock" status --wait 120s >/dev/null
if [[ ${RETENTION:-} ]]; then # Only an archive that was there before them has the contents that are dropped.
	"$ledgerlock" retention --contents "$RETENTION" >/dev/null
	follow
fi
"$ledgerlock" bench --rate "$rate" --duration "$((commits * 1000 / rate))ms" --warmup 0s --objects "${OBJECTS:-60000}" --keep --state "$state" >/dev/null 2>&1
expected=$(heads)
if [[ ${SOURCE:-archive} == backup ]]; then
	"$ledgerlock" backup create "$dest" >/dev/null 2>&1
else
	[[ ${RETENTION:-} ]] || follow
	archived
fi
live=$(megabytes "$work"/old/node-*/data)
stop
rm -r "$work"/old/node-*/data
size=$("$ledgerlock" backup verify "$dest" --json 2>/dev/null | python3 -c '
import json, sys
report = json.load(sys.stdin)
print(int((report["archive"]["bytes"] if "archive" in report else sum(part["bytes"] for part in report["parts"])) / 1e6))')
echo "the source has $size MB, and the live nodes had $live MB in all"

for way in $ways; do
	new=$work/new
	export LEDGERLOCK_PROFILE=$work/old/admin.toml
	restore=("$ledgerlock" restore --from "$dest" --dir "$new" --root-keys "$work/old/node-1/root-keys" --old-cluster-is-off --nodes "$nodes" --base-port "$port")
	[[ $way == carry ]] || restore+=(--fetch)
	while sleep 0.5; do megabytes "$new"/node-*/data; done >"$state/disk" &
	sampler=$! began=$EPOCHREALTIME
	token=$({ "${restore[@]}" 2>&1 || true; } | grep -o 'after-[0-9TZ-]*')
	planned=$(since "$began")
	"${restore[@]}" --confirm "$token" >/dev/null 2>"$state/err" &
	command=$!
	if [[ $way == fetch ]]; then
		until grep -q 'folders are ready' "$state/err" || [[ ! -e /proc/$command ]]; do sleep 0.02; done
		start "$new"/node-*/
	fi
	wait "$command" || { cat "$state/err" >&2 && exit 1; }
	made=$(since "$began")
	[[ $way == fetch ]] || start "$new"/node-*/
	start "$new"/anchor-*/
	LEDGERLOCK_PROFILE=$new/admin.toml
	"$ledgerlock" status --wait 3600s >/dev/null
	"$ledgerlock" clients --confirm "$("$ledgerlock" clients 2>&1 | grep -o -- '--confirm [0-9]*' | tail -1 | cut -d' ' -f2)" >/dev/null
	"$ledgerlock" status --strict --quick --wait 3600s >/dev/null
	took=$(since "$began")
	megabytes "$new"/node-*/data >>"$state/disk"
	kill "$sampler"
	peak=$(sort -n "$state/disk" | tail -1)
	awk -v way="$way" -v size="$size" -v took="$took" -v planned="$planned" -v made="$made" -v peak="$peak" -v live="$live" \
		-v cpu="$(cpu "${pids[@]}")" -v memory="$(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${pids[0]}/status")" 'BEGIN {
		printf "%s: plan at %.1f s, folders at %.1f s, service at %.1f s: %d MB/s; disk at most %.2f times live; machines %d s of CPU, a node %d MB of memory\n",
			way, planned, made, took, size / took, peak / live, cpu, memory }'
	[[ $(heads 2>/dev/null) == "$expected" ]] || { echo "the restored cluster has other heads" >&2 && exit 1; }
	stop
	rm -r "$new"
done
