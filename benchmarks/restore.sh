#!/usr/bin/env bash
# Usage: restore.sh [RATE] [flags of "ledgerlock bench"]
#
# Archives a cluster under RATE commits a second (20000), kills it, and rehearses its restore.
# It prints the time of each step, and the most disk that any node has, in MiB.
#
#   LEDGERLOCK   the binary (default: ledgerlock, from PATH)
#   DURATION     seconds of load (60)
#   RETENTION    of contents (10s)
#   NODES (3), BASE_PORT (22000), DATA_DIR   as for ledgerlock.sh
set -euo pipefail

if [[ ${1-} == -?* ]]; then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
ledgerlock=${LEDGERLOCK:-ledgerlock} port=${BASE_PORT:-22000} nodes=(--nodes "${NODES:-3}")
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"

as() { "$ledgerlock" "${@:2}" --profile "$work/$1/admin.toml" --state "$state/$1"; }
serve() {
	servers=()
	for machine in "$work/$1"/{anchor,node}-*/; do
		"$ledgerlock" serve "$machine" 2>"${machine%/}.log" &
		servers+=($!)
	done
}
largest() { for node in "$work/$1"/node-*/; do du --summarize --block-size 1M "$node" 2>/dev/null || true; done | sort -n | tail -n 1 | cut -f 1; }
since() { awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $1 }"; }

"$ledgerlock" init --dir "$work/old" "${nodes[@]}" --base-port "$port" >/dev/null 2>&1
serve old
as old status --wait 30s >/dev/null
as old retention --contents "${RETENTION:-10s}" >/dev/null
"$ledgerlock" backup follow "$work/archive" --profile "$work/old/admin.toml" --state "$state/archiver" 2>"$work/archiver.log" &
servers+=($!)
as old bench --rate "${1:-20000}" --objects 60000 --duration "${DURATION:-60}s" "${@:2}" 2>/dev/null | cut -d ' ' -f 1-4
sleep 3
live=$(largest old)
{ kill -KILL "${servers[@]}" && wait; } 2>/dev/null

restore=(restore --from "$work/archive" --dir "$work/new" --root-keys "$work/old/node-1/root-keys" --rehearsal "${nodes[@]}" --base-port $((port + 100)))
began=$EPOCHREALTIME
as old "${restore[@]}" >"$work/plan" 2>&1 || true
plan=$(since "$began") began=$EPOCHREALTIME
grep -E '^node-1 |^The directory' "$work/plan" || true
as old "${restore[@]}" --confirm "$(grep -oP -m 1 -- '--confirm \K[\w-]+' "$work/plan")" >"$work/restore.log" 2>&1 || { cat "$work/restore.log" >&2 && exit 1; }
confirm=$(since "$began") seeds=$(largest new) began=$EPOCHREALTIME peak=0
serve new
as new status --wait 1h >/dev/null 2>&1 &
status=$!
while kill -0 $status 2>/dev/null; do
	now=$(largest new) && peak=$((now > peak ? now : peak))
	sleep 0.2
done
wait $status
echo "bases=$(grep -c 'the base is ready' "$work/archiver.log") live_mib=$live seeds_mib=$seeds peak_mib=$peak restored_mib=$(largest new)" \
	"plan_s=$plan confirm_s=$confirm start_s=$(since "$began")"
