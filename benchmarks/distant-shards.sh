#!/usr/bin/env bash
# Usage: distant-shards.sh LEDGERLOCK [SHARDS] [ROUND_TRIP]
#
# Times whole commands on three nodes with SHARDS shards (96) and 1,000 objects, from ROUND_TRIP away (60ms).
# The link is emulated, in a network namespace of its own.
set -euo pipefail

if (($# < 1)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi

if [[ $1 != --inside ]]; then
	# shellcheck source=scratch.sh
	# shellcheck source-path=SCRIPTDIR
	source "$(dirname "$0")/scratch.sh"
	go build -C "$(dirname "$0")" -o "$work/" ./link
	unshare --map-root-user --net --mount --pid --kill-child "$0" --inside "$work" "$@" # all its processes end with it
	exit
fi
work=$2 ledgerlock=$(realpath "$3")
export SHARDS=${4:-96} LEDGERLOCK_PROFILE=$work/cluster/admin.toml LEDGERLOCK_STATE=$work/state
# shellcheck source=benchmarks/linked-cluster.sh
source "$(dirname "$0")/linked-cluster.sh" "${5:-60ms}" 0
"$ledgerlock" status --strict --wait 120s >/dev/null
seq --format 'site/%.0f/config' 1000 >"$work/names"
head -c 1024 /dev/urandom >"$work/contents"
"$ledgerlock" rollout "$work/contents" --prefix site/ --objects "$work/names" --create --id "$("$ledgerlock" id)" >/dev/null

# timed prints a label, and the seconds of three runs from afar. {} in an argument is a new ID.
timed() {
	printf '%-26s' "$1"
	shift
	for _ in 1 2 3; do
		"${across_link[@]}" /usr/bin/time --output "$work/time" --format %e "$ledgerlock" "${@//\{\}/$("$ledgerlock" id)}" >"$work/out" 2>&1 || { cat "$work/out" >&2 && exit 1; }
		printf ' %s' "$(<"$work/time")"
	done
	echo
}
timed "list one" list site/7/
timed "list all" list site/
timed "rollout of one" rollout "$work/contents" --prefix site/7/ --id '{}'
timed "rollout of all" rollout "$work/contents" --prefix site/ --id '{}'
timed "audit" audit site/
timed "backup" backup create "$work/backup-{}"
