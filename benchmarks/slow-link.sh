#!/usr/bin/env bash
# Usage: slow-link.sh ROUND_TRIP LOSS_PERCENT [flags of ./calls]
#
# Times every call to a fresh cluster across an emulated link, in a network namespace of its own.
# For example: slow-link.sh 600ms 2 -n 50
#
#   LEDGERLOCK   the binary (default: ledgerlock, from PATH)
#   CONGESTION   TCP's congestion control, such as cubic or bbr (default: the system's)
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
	go build -C "$(dirname "$0")" -o "$work/" ./calls ./link
	unshare --map-root-user --net --mount --pid --kill-child "$0" --inside "$work" "$@" # all its processes end with it
	exit
fi
work=$2 round_trip=$3 loss=$4
shift 4
ledgerlock=${LEDGERLOCK:-ledgerlock}
near=192.0.2.1 far=192.0.2.2

ip link set lo up
ip tuntap add slow mode tun
ip address add $near peer $far dev slow
ip link set slow txqueuelen 10000 up
ip route replace $far dev slow ${CONGESTION:+congctl "$CONGESTION"}
"$work/link" -round-trip "$round_trip" -loss "$loss" &

# Nodes tell clients of each other, so they go by a name that means the far address to the client alone.
echo "$near cluster" >"$work/hosts"
mount --bind "$work/hosts" /etc/hosts
{
	echo "development = true"
	printf '[[node]]\naddress = "cluster:%d"\n' 740{1,2,3}
	printf '[[anchor]]\naddress = "cluster:%d"\n' 741{1,2,3}
} >"$work/topology.toml"
"$ledgerlock" init --dir "$work/cluster" --topology "$work/topology.toml" >/dev/null
for machine in "$work"/cluster/{anchor,node}-*; do
	"$ledgerlock" serve "$machine" 2>"$machine.log" &
done
"$ledgerlock" status --profile "$work/cluster/admin.toml" --state "$work/state" --wait 30s >/dev/null

calls=("$work/calls" -ledgerlock "$ledgerlock" -profile "$work/cluster/admin.toml" -dir "$work" -round-trip 0)
"${calls[@]}" -only '^Get$' -n 1 >/dev/null # writes the old objects, without the delay
echo "$far cluster" >"$work/client-hosts"
# shellcheck disable=SC2016
unshare --mount sh -c 'mount --bind "$0" /etc/hosts && exec "$@"' "$work/client-hosts" "${calls[@]}" -at-once "$@"
