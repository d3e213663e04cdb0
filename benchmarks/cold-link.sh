#!/usr/bin/env bash
# Usage: cold-link.sh ROUND_TRIP LOSS_PERCENT [flags of "ledgerlock bench"]
#
# Times the commits of idle appliances, whose sockets are gone, across an emulated link in a network namespace of its own.
# For example: cold-link.sh 600ms 2 --objects 300 --rate 40 --duration 60s
#
#   LEDGERLOCK   the binary (default: ledgerlock, from PATH)
#   DATA_DIR     holds the cluster and the clients' state (the temporary directory)
set -euo pipefail

if (($# < 2)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi

if [[ $1 != --inside ]]; then
	work=$(mktemp -d "${DATA_DIR:-${TMPDIR:-/tmp}}/ledgerlock-link.XXXXXX")
	LEDGERLOCK_MEMORY_DIR=$(mktemp -d /dev/shm/ledgerlock-bench.XXXXXX)
	export LEDGERLOCK_MEMORY_DIR
	trap 'rm -rf "$work" "$LEDGERLOCK_MEMORY_DIR"' EXIT
	go build -C "$(dirname "$0")" -o "$work/" ./link
	unshare --map-root-user --net --mount --pid --kill-child "$0" --inside "$work" "$@" # all its processes end with it
	exit
fi
work=$2 round_trip=$3 loss=$4
shift 4
ledgerlock=${LEDGERLOCK:-ledgerlock}
# shellcheck source=benchmarks/linked-cluster.sh
source "$(dirname "$0")/linked-cluster.sh" "$round_trip" "$loss"

"${across_link[@]}" "$ledgerlock" bench --profile "$work/cluster/admin.toml" --state "$work/state" --fleet --isolated --cold "$@"
