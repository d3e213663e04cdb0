# shellcheck shell=bash disable=SC2154,SC2034
# Sourced, with a round trip and a percentage of loss, by a benchmark that has its own network and mount namespaces.
# It starts $work/link and a cluster of $ledgerlock. A command that follows "${across_link[@]}" reaches the cluster through the link.

near=192.0.2.1 far=192.0.2.2

ip link set lo up
ip tuntap add slow mode tun
ip address add $near peer $far dev slow
ip link set slow txqueuelen 10000 up
ip route replace $far dev slow ${CONGESTION:+congctl "$CONGESTION"}
"$work/link" -round-trip "$1" -loss "$2" &

# Nodes tell clients of each other, so they go by a name that means the far address to the client alone.
echo "$near cluster" >"$work/hosts"
mount --bind "$work/hosts" /etc/hosts
{
	echo "development = true"
	echo "${SHARDS:+shards = $SHARDS}"
	printf '[[node]]\naddress = "cluster:%d"\n' 740{1,2,3}
	printf '[[anchor]]\naddress = "cluster:%d"\n' 741{1,2,3}
} >"$work/topology.toml"
"$ledgerlock" init --dir "$work/cluster" --topology "$work/topology.toml" >/dev/null
for machine in "$work"/cluster/{anchor,node}-*; do
	"$ledgerlock" serve "$machine" 2>"$machine.log" &
done
"$ledgerlock" status --profile "$work/cluster/admin.toml" --state "$work/state" --wait 30s >/dev/null

echo "$far cluster" >"$work/client-hosts"
# shellcheck disable=SC2016
across_link=(unshare --mount sh -c 'mount --bind "$0" /etc/hosts && exec "$@"' "$work/client-hosts")
