#!/usr/bin/env bash
# Usage: backup.sh LEDGERLOCK [SHARDS] [OBJECTS] [BASE_PORT]
#
# Gives OBJECTS objects (a million by default) two versions of 1 KiB each, on three nodes with SHARDS shards (3).
# It then times a backup and an archive's first base. Of each it times the verification, a restore and the restored cluster's start,
# and checks that cluster's heads. DEST may name an empty prefix of a bucket for the two. Every rate is over the backup's bytes.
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
dest=${DEST:-$work} bytes=''

# timed prints a label, and a command's seconds, its rate over the backup's bytes, its own CPU and its peak memory.
timed() {
	/usr/bin/time --output "$state/time" --format '%e %U %S %M' "${@:2}" >"$state/out" 2>"$state/err" || { cat "$state/err" >&2 && exit 1; }
	bytes=${bytes:-$(grep -o '"bytes": *[0-9]*' "$state/out" | awk -F: '{ sum += $2 } END { printf "%.0f", sum }')}
	awk -v label="$1" -v bytes="$bytes" \
		'{ printf "%-16s %4d MB in %5.1f s: %4d MB/s, %5.1f s of CPU, %4d MB of memory\n", label, bytes / 1e6, $1, bytes / 1e6 / $1, $2 + $3, $4 / 1024 }' "$state/time"
}

pids=()
start() {
	for machine in "$1"/{anchor,node}-*/; do
		"$ledgerlock" serve "$machine" 2>>"$work/log" &
		pids+=($!)
	done
}
stop() { kill "${pids[@]}" && wait && pids=(); }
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

timed "backup create" "$ledgerlock" backup create "$dest/backup" --json
# shellcheck disable=SC2016 # The inner shell expands these.
timed "archive base" bash -c 'exec {log}< <(exec "$0" backup follow "$1" 2>&1); grep -q "base is ready" <&$log && kill $! && wait $!' "$ledgerlock" "$dest/archive"
stop
rm -r "$work"/cluster/node-*/data

for kind in backup archive; do
	LEDGERLOCK_PROFILE=$work/cluster/admin.toml
	timed "$kind verify" "$ledgerlock" backup verify "$dest/$kind"
	restore=("$ledgerlock" restore --from "$dest/$kind" --dir "$work/restored" --root-keys "$work/cluster/node-1/root-keys" --rehearsal --base-port "$port")
	token=$({ "${restore[@]}" 2>&1 || true; } | grep -o 'after-[0-9TZ]*')
	timed "$kind restore" "${restore[@]}" --confirm "$token"
	LEDGERLOCK_PROFILE=$work/restored/admin.toml
	start "$work/restored"
	timed "first start" "$ledgerlock" status --strict --wait 600s
	echo "a restored node has had $(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${pids[-1]}/status") MB of memory"
	[[ $(heads 2>/dev/null) == "$expected" ]] || { echo "the restored cluster has other heads" >&2 && exit 1; }
	stop
	rm -r "$work/restored"
done
