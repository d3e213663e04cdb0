#!/usr/bin/env bash
# Usage: hosts.sh RATE [flags of "ledgerlock bench"]
#
# Measures one point as ledgerlock.sh does, on a cluster whose hosts each have a node and an anchor.
# A host is a loopback address and some cores of this machine. It needs ip and unshare.
#
#   HOST_CPUS      the cores of each host ("0-3 4-7 8-11 12-15 16-19")
#   LOAD_CPUS      cores of the load (20-31)
#   PARTS          at least 2 (4)
#   RESTORE        the number of a host that loses power, and starts on its disks from before the load (none)
#   RESTORE_AFTER  seconds from the start of the measurement to that (5)
#   The other variables of ledgerlock.sh apply too.
set -euo pipefail

if (($# == 0)) || [[ $1 == -?* && $1 != --inside ]]; then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi

if [[ $1 != --inside ]]; then
	# shellcheck source-path=SCRIPTDIR
	source "$(dirname "$0")/scratch.sh"
	DATA_DIR=$work STATE_DIR=$state unshare --map-root-user --net --mount --pid --mount-proc --kill-child "$0" --inside "$@" # All its processes end with it.
	exit
fi
shift
work=$DATA_DIR
PROGRAM=$(realpath "$(command -v "${LEDGERLOCK:-ledgerlock}")")
export PROGRAM LOG_DIR=${LOG_DIR:-$work/logs} PARTS=${PARTS:-4} RESTORE=${RESTORE-}
export HOST_CPUS=${HOST_CPUS:-0-3 4-7 8-11 12-15 16-19} LOAD_CPUS=${LOAD_CPUS:-20-31}
read -r -a hosts <<<"$HOST_CPUS"

ip link set lo up
echo "development = true" >"$work/topology.toml"
for ((i = 1; i <= ${#hosts[@]}; i++)); do
	printf '[[node]]\naddress = "127.0.0.%d:7400"\n[[anchor]]\naddress = "127.0.0.%d:7401"\n' $i $i >>"$work/topology.toml"
done

# ledgerlock.sh runs this in place of the binary. Each host has its own memory for its anchor, which ends with its power.
cat >"$work/program" <<'END'
#!/usr/bin/env bash
set -e
case $1 in
init)
	ln -s "$3" "$DATA_DIR/cluster"
	exec "$PROGRAM" init "$2" "$3" --topology "$DATA_DIR/topology.toml" --rotate-every "${ROTATE_EVERY:-5s}" ${SHARDS:+--shards "$SHARDS"}
	;;
serve)
	read -r -a cpus <<<"$HOST_CPUS"
	export LEDGERLOCK_MEMORY_DIR=$STATE_DIR/memory-${2##*-}
	mkdir -p "$LEDGERLOCK_MEMORY_DIR"
	exec taskset --cpu-list "${cpus[${2##*-} - 1]}" "$PROGRAM" "$@"
	;;
status)
	"$PROGRAM" "$@" --strict
	for machine in ${RESTORE:+node-$RESTORE anchor-$RESTORE}; do
		kill -STOP "$(<"$LOG_DIR/$machine.pid")"
		cp -a "$DATA_DIR/cluster/$machine/data" "$DATA_DIR/snapshot-$machine"
		kill -CONT "$(<"$LOG_DIR/$machine.pid")"
	done
	exit
	;;
esac
exec "$PROGRAM" "$@"
END
chmod +x "$work/program"

rm -f "$LOG_DIR"/{part-*.log,*.pid}
LEDGERLOCK=$work/program BENCH='' SERVER_CPUS=${hosts[0]} "$(dirname "$0")/ledgerlock.sh" "$@" &
point=$!
if [[ -n $RESTORE ]]; then
	until (($(cat "$LOG_DIR"/part-*.log 2>/dev/null | grep --count --line-regexp ready) == PARTS)); do
		kill -0 "$point" 2>/dev/null || exit 1
		sleep 0.05
	done
	sleep 2 "${RESTORE_AFTER:-5}" # The load starts after a second, and warms up for another.
	kill -KILL "$(<"$LOG_DIR/node-$RESTORE.pid")" "$(<"$LOG_DIR/anchor-$RESTORE.pid")"
	restored_at=$EPOCHREALTIME
	sleep 1
	rm -r "$STATE_DIR/memory-$RESTORE"
	for machine in {node,anchor}-"$RESTORE"; do
		mv "$work/cluster/$machine/data" "$work/abandoned-$machine"
		mv "$work/snapshot-$machine" "$work/cluster/$machine/data"
		"$work/program" serve "$(realpath "$work/cluster/$machine")" >>"$LOG_DIR/$machine.log" 2>&1 &
	done
	taskset --cpu-list "$LOAD_CPUS" "$PROGRAM" status --profile "$work/cluster/admin.toml" --state "$STATE_DIR/admin" --wait 1m >"$LOG_DIR/repair.log" 2>&1
	echo "host $RESTORE was healthy again $(awk "BEGIN { printf \"%.1f\", $EPOCHREALTIME - $restored_at }") s after it lost power"
fi
wait "$point"
