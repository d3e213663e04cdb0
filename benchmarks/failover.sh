#!/usr/bin/env bash
# Usage: failover.sh none|kill|pause|cut|stop|outage RATE [flags of "ledgerlock bench"]
#
# Measures one point as ledgerlock.sh does, while node-2 is away from the third second of the load, and then returns.
# "cut" drops all of the node's packets, in a network namespace that the script makes. It needs root, unshare and nft.
# "stop" is a planned stop. "outage" kills every node and anchor, wipes the anchors' memory, and then runs "ledgerlock resume".
#
#   AWAY_S        how long the node is away (3)
#   NODE_CPUS     cores for each node in turn, such as "0-3 4-7 8-11" (all share SERVER_CPUS)
#   The variables of ledgerlock.sh apply too. PARTS is at least 2.
set -euo pipefail

if (($# < 2)) || [[ ! $1 =~ ^(none|kill|pause|cut|stop|outage)$ ]]; then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
if [[ $1 == cut && -z ${IN_NAMESPACE-} ]]; then
	IN_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
fault=$1
shift
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
PROGRAM=$(realpath "$(command -v "${LEDGERLOCK:-ledgerlock}")")
export PROGRAM LOG_DIR=${LOG_DIR:-$work/logs} PARTS=${PARTS:-2} VICTIM_GROUP=

if [[ $fault == cut ]]; then # The node runs in a group of its own, which marks its connections.
	VICTIM_GROUP=4242
	ip link set lo up
	nft "table ip cut {
		chain marking { type filter hook output priority 0; meta skgid $VICTIM_GROUP ct mark set 1; }
		chain dropping { type filter hook input priority 0; }
	}"
fi

cat >"$work/program" <<'END'
#!/usr/bin/env bash
command=("$PROGRAM" "$@")
if [[ $1 == serve && $2 == */node-* ]]; then
	read -r -a cpus <<<"${NODE_CPUS-}"
	number=${2##*-}
	echo "$2 $LEDGERLOCK_MEMORY_DIR" >"$LOG_DIR/node-$number.folders"
	[[ -z ${NODE_CPUS-} ]] || command=(env "GOMAXPROCS=$(($(taskset --cpu-list "${cpus[number - 1]}" nproc) * 3 / 2 + 1))" taskset --cpu-list "${cpus[number - 1]}" "${command[@]}")
	[[ -z $VICTIM_GROUP || $number != 2 ]] || command=(setpriv --regid "$VICTIM_GROUP" --clear-groups "${command[@]}")
fi
exec "${command[@]}"
END
chmod +x "$work/program"

rm -f "$LOG_DIR"/part-*.log
rate=$1
shift
LEDGERLOCK=$work/program "$(dirname "$0")/ledgerlock.sh" "$rate" --duration 12s "$@" &
point=$!
until (($(cat "$LOG_DIR"/part-*.log 2>/dev/null | grep --count --line-regexp ready) == PARTS)); do
	kill -0 "$point" 2>/dev/null || exit 1
	sleep 0.05
done
sleep 5 # The load starts after a second, and warms up for another.

victim=$(<"$LOG_DIR/node-2.pid") struck=$(date +%s%3N)
read -r folder LEDGERLOCK_MEMORY_DIR <"$LOG_DIR/node-2.folders"
cluster=${folder%/*}
start() { taskset --cpu-list "${SERVER_CPUS:-0-11}" "$work/program" serve "$cluster/$1" >>"$LOG_DIR/$1.log" 2>&1 & }
case $fault in
pause)
	kill -STOP "$victim"
	sleep "${AWAY_S:-3}"
	kill -CONT "$victim"
	;;
kill)
	kill -KILL "$victim"
	sleep "${AWAY_S:-3}"
	start node-2
	;;
stop)
	kill -TERM "$victim"
	while kill -0 "$victim" 2>/dev/null; do sleep 0.05; done
	sleep "${AWAY_S:-3}"
	start node-2
	;;
outage)
	xargs kill -KILL < <(cat "$LOG_DIR"/{node,anchor}-*.pid)
	rm -rf "${LEDGERLOCK_MEMORY_DIR:?}"/*
	sleep "${AWAY_S:-3}"
	for machine in "$cluster"/{anchor,node}-*; do start "${machine##*/}"; done
	resume=("$PROGRAM" resume --json --profile "$cluster/admin.toml" --state "$state")
	until token=$({ "${resume[@]}" 2>/dev/null || true; } | sed -n 's/.*"confirm": *"\([^"]\+\)".*/\1/p') && [[ -n $token ]] && "${resume[@]}" --confirm "$token" >/dev/null; do
		kill -0 "$point"
	done
	echo "resumed $(($(date +%s%3N) - struck)) ms after the outage began" >&2
	;;
cut)
	nft add rule ip cut dropping ct mark 1 drop
	sleep "${AWAY_S:-3}"
	nft flush chain ip cut dropping
	;;
esac
wait "$point"
