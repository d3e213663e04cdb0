#!/usr/bin/env bash
# Usage: sites.sh ROUND_TRIPS RATE [flags of "ledgerlock bench"]
#
# Measures commits, and then reads, from each of three sites. Each site is a network namespace, and the leaders are in the first.
# ROUND_TRIPS are those between sites 1 and 2, 1 and 3, and 2 and 3. For example: sites.sh 10ms,12ms,8ms 2000
#
#   LEDGERLOCK    the binary (default: ledgerlock, from PATH)
#   NODES (3), ANCHORS (9), SHARDS   as for "ledgerlock init"
#   LEADER_ZONE   site-1 by default. Set it to "" to leave the leaders spread out.
#   FROM          the sites that make the load, in turn ("1 2 3")
#   CALLS         what is measured ("commits reads")
#   LOSE          a site that is cut off 2 s into the first measurement
#   DATA_DIR      holds the cluster, and must be on a real disk (the temporary directory)
set -euo pipefail

if (($# < 2)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi

if [[ $1 != --inside ]]; then
	# shellcheck source-path=SCRIPTDIR
	source "$(dirname "$0")/scratch.sh"
	go build -C "$(dirname "$0")" -o "$work/" ./link
	unshare --map-root-user --net --mount --pid --mount-proc --kill-child "$0" --inside "$work" "$state" "$@" # All its processes end with it.
	exit
fi
work=$2 state=$3 round_trips=$4 rate=$5
shift 5
ledgerlock=${LEDGERLOCK:-ledgerlock}
leader_zone=${LEADER_ZONE-site-1}

mount -t tmpfs tmpfs /run # The namespaces' names go there.
"$work/link" -device site -sites "$round_trips" -loss 0 &
until ip link show site3 &>/dev/null; do
	kill -0 $!
	sleep 0.05
done
for site in 1 2 3; do
	ip netns add "site-$site"
	ip link set "site$site" netns "site-$site"
	ip -n "site-$site" address add "192.0.2.$site/24" dev "site$site"
	ip -n "site-$site" link set "site$site" txqueuelen 10000 up
	ip -n "site-$site" link set lo up
done

site_of() { echo $(((${1##*-} - 1) % 3 + 1)); }
machines() { # TABLE COUNT BASE_PORT
	for ((i = 1; i <= $2; i++)); do
		printf '[[%s]]\naddress = "192.0.2.%d:%d"\nzone = "site-%d"\n' "$1" "$(site_of $i)" $(($3 + i)) "$(site_of $i)"
	done
}
{
	echo "development = true"
	[[ -z $leader_zone ]] || echo "leader_zone = \"$leader_zone\""
	machines node "${NODES:-3}" 7400
	machines anchor "${ANCHORS:-9}" 7500
} >"$work/topology.toml"
"$ledgerlock" init --dir "$work/cluster" --topology "$work/topology.toml" --rotate-every 5s ${SHARDS:+--shards "$SHARDS"} >/dev/null
servers=()
for machine in "$work"/cluster/{anchor,node}-*; do
	ip netns exec "site-$(site_of "$machine")" "$ledgerlock" serve "$machine" 2>"$machine.log" &
	servers+=(--server-pid $!)
done
client=(--profile "$work/cluster/admin.toml" --state "$state")
ip netns exec site-1 "$ledgerlock" status "${client[@]}" --wait 30s --strict >/dev/null
sleep 3 # The preferred leaders get their groups.

declare -A rate_flag=([commits]=--rate [reads]=--read-rate)
if [[ -n ${LOSE-} ]]; then
	{
		until grep -qs ^measuring "$work/bench.log"; do sleep 0.1; done
		sleep 2
		ip -n "site-$LOSE" link set "site$LOSE" down
	} &
fi
for site in ${FROM:-1 2 3}; do
	for calls in ${CALLS:-commits reads}; do
		echo "== $calls from site $site"
		ip netns exec "site-$site" "$ledgerlock" bench "${client[@]}" "${servers[@]}" "${rate_flag[$calls]}" "$rate" --objects 60000 --duration 15s "$@" \
			2>"$work/bench.log" || { cat "$work/bench.log" >&2 && exit 1; }
	done
done
ip netns exec "site-$site" "$ledgerlock" status "${client[@]}" 2>&1 | sed -n '/^Slow:/,/^$/p' || true
