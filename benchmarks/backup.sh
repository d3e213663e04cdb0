#!/usr/bin/env bash
# Usage: backup.sh LEDGERLOCK [SHARDS] [OBJECTS] [BASE_PORT]
#
# Gives OBJECTS objects (a million by default) two versions of 1 KiB each, on three nodes with SHARDS shards (3).
# It then times a backup, its verification, a restore and the restored cluster's start, and checks that cluster's heads.
set -euo pipefail

if (($# < 1)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
ledgerlock=$(realpath "$1") shards=${2:-3} objects=${3:-1000000} port=${4:-7400}
# shellcheck source=scratch.sh
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
export LEDGERLOCK_PROFILE=$work/cluster/admin.toml XDG_STATE_HOME=$state

# timed prints a label, and a command's seconds, its rate over the backup's bytes, its own CPU and its peak memory.
timed() {
	/usr/bin/time --output "$state/time" --format '%e %U %S %M' "$ledgerlock" "${@:2}" >"$state/out" 2>"$state/err" || { cat "$state/err" >&2 && exit 1; }
	awk -v label="$1" -v bytes="$(du -sb "$work/backup" | cut -f1)" \
		'{ printf "%-14s %4d MB in %5.1f s: %4d MB/s, %5.1f s of CPU, %4d MB of memory\n", label, bytes / 1e6, $1, bytes / 1e6 / $1, $2 + $3, $4 / 1024 }' "$state/time"
}

pids=()
start() {
	for machine in "$1"/{anchor,node}-*/; do
		"$ledgerlock" serve "$machine" 2>>"$work/log" &
		pids+=($!)
	done
}
heads() { "$ledgerlock" list site/ --json | grep -o '"hash": *"[^"]*"' | cksum; }

"$ledgerlock" init --dir "$work/cluster" --base-port "$port" --shards "$shards" >/dev/null
start "$work/cluster"
"$ledgerlock" status --wait 120s >/dev/null
seq --format 'site/%.0f' "$objects" >"$state/names"
for _ in 1 2; do
	head -c 1024 /dev/urandom >"$state/contents"
	"$ledgerlock" rollout "$state/contents" --prefix site/ --objects "$state/names" --create --id "$("$ledgerlock" id)" >/dev/null 2>&1
done
expected=$(heads)

timed "backup create" backup create "$work/backup"
timed "backup verify" backup verify "$work/backup"
kill "${pids[@]}" && wait
rm -r "$work"/cluster/node-*/data

restore=(restore --from "$work/backup" --dir "$work/restored" --root-keys "$work/cluster/node-1/root-keys" --rehearsal --base-port "$port")
token=$({ "$ledgerlock" "${restore[@]}" 2>&1 || true; } | grep -o 'after-[0-9TZ]*')
timed restore "${restore[@]}" --confirm "$token"
LEDGERLOCK_PROFILE=$work/restored/admin.toml
start "$work/restored"
timed "first start" status --strict --wait 600s
echo "a restored node has had $(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${pids[-1]}/status") MB of memory"
[[ $(heads) == "$expected" ]] || { echo "the restored cluster has other heads" >&2 && exit 1; }
