#!/usr/bin/env bash
# Usage: machines.sh RATE [flags of "ledgerlock bench"]
#
# Measures one point as ledgerlock.sh does, as if on separate machines. Each node, anchor and part of the load has a
# network namespace of its own, with a delay between any two. It needs ip, unshare and /dev/net/tun.
#
#   ROUND_TRIP (2ms), MTU (60000)
#   NODES (4), ANCHORS (5), PARTS (4)
#   NODE_CPUS     cores for each node in turn ("0-2 3-5 6-8 9-11"). A shorter list is repeated.
#   ANCHOR_CPUS   the same for the anchors ("12 13 14 15 16")
#   LINK_CPUS     cores of the delay (17-19), which also do the receivers' work in the kernel
#   LOAD_CPUS     cores of the load (20-31). With fewer than three for each part, the load itself sets the p99.
#   STEAL         machines that are stopped in bursts, one at a time: "node", "anchor", "node anchor" or "node-2" (none)
#   STEAL_FLAGS   flags of ./steal, such as "-least 50". By default each loses 25 to 50% for 5 s, in bursts of about 8 ms.
#   HOG           a node whose cores each get a busy loop, such as "node-2" (none)
#   FAULTS_AFTER  seconds from the start of the measurement to that of STEAL and HOG (0)
#   SERVE_FLAGS   flags of "ledgerlock serve", such as "--pprof 127.0.0.1:6060"
#   The other variables of ledgerlock.sh apply too. PARTS is at least 2.
set -euo pipefail

if (($# == 0)) || [[ $1 == -?* && $1 != --inside ]]; then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi

if [[ $1 != --inside ]]; then
	# shellcheck source-path=SCRIPTDIR
	source "$(dirname "$0")/scratch.sh"
	go build -C "$(dirname "$0")" -o "$work/" ./link ./steal
	DATA_DIR=$work STATE_DIR=$state unshare --map-root-user --net --mount --pid --mount-proc --kill-child "$0" --inside "$@" # All its processes end with it.
	exit
fi
shift
work=$DATA_DIR
PROGRAM=$(realpath "$(command -v "${LEDGERLOCK:-ledgerlock}")")
LOADER=$(realpath "$(command -v "${BENCH:-$PROGRAM}")")
export PROGRAM LOADER LOG_DIR=${LOG_DIR:-$work/logs} NODES=${NODES:-4} ANCHORS=${ANCHORS:-5} PARTS=${PARTS:-4}
export NODE_CPUS=${NODE_CPUS:-0-2 3-5 6-8 9-11} ANCHOR_CPUS=${ANCHOR_CPUS:-12 13 14 15 16} LOAD_CPUS=${LOAD_CPUS:-20-31}
link_cpus=${LINK_CPUS:-17-19}

machines=()
for ((i = 1; i <= NODES; i++)); do machines+=("node-$i"); done
for ((i = 1; i <= ANCHORS; i++)); do machines+=("anchor-$i"); done
for ((i = 1; i <= PARTS; i++)); do machines+=("load-$i"); done

mount -t tmpfs tmpfs /run # The namespaces' names go there.
GOGC=off GOMEMLIMIT=512MiB taskset --cpu-list "$link_cpus" "$work/link" -device lan -machines ${#machines[@]} -round-trip "${ROUND_TRIP:-2ms}" -loss 0 &
until ip link show "lan${#machines[@]}" &>/dev/null; do
	kill -0 $!
	sleep 0.05
done
echo "development = true" >"$work/topology.toml"
for ((i = 1; i <= ${#machines[@]}; i++)); do
	machine=${machines[i - 1]}
	ip netns add "$machine"
	ip link set "lan$i" netns "$machine"
	ip -n "$machine" address add "192.0.2.$i/24" dev "lan$i"
	ip -n "$machine" link set "lan$i" mtu "${MTU:-60000}" txqueuelen 10000 up
	ip -n "$machine" link set lo up
	[[ $machine == load-* ]] || printf '[[%s]]\naddress = "192.0.2.%d:7400"\n' "${machine%-*}" $i >>"$work/topology.toml"
done

# ledgerlock.sh runs this in place of the binary. It puts each command on its machine.
cat >"$work/program" <<'END'
#!/usr/bin/env bash
case $1 in
init) exec "$PROGRAM" init "$2" "$3" --topology "$DATA_DIR/topology.toml" --rotate-every "${ROTATE_EVERY:-5s}" ${SHARDS:+--shards "$SHARDS"} ;;
serve)
	machine=${2##*/}
	read -r -a cpus <<<"$([[ $machine == node-* ]] && echo "$NODE_CPUS" || echo "$ANCHOR_CPUS")"
	exec ip netns exec "$machine" taskset --cpu-list "${cpus[(${machine#*-} - 1) % ${#cpus[@]}]}" "$PROGRAM" "$@" ${SERVE_FLAGS-}
	;;
esac
part=1
[[ ! " $* " =~ " --part "([0-9]+) ]] || part=${BASH_REMATCH[1]}
exec ip netns exec "load-$part" "$LOADER" "$@"
END
chmod +x "$work/program"

rm -f "$LOG_DIR"/{part-*.log,*.pid}
LEDGERLOCK=$work/program BENCH='' SERVER_CPUS=$link_cpus "$(dirname "$0")/ledgerlock.sh" "$@" &
point=$!
if [[ -n ${STEAL-}${HOG-} ]]; then
	until (($(cat "$LOG_DIR"/part-*.log 2>/dev/null | grep --count --line-regexp ready) == PARTS)); do
		kill -0 "$point" 2>/dev/null || exit 1
		sleep 0.05
	done
	sleep 2 "${FAULTS_AFTER:-0}" # The load starts after a second, and warms up for another.
fi
if [[ -n ${STEAL-} ]]; then
	victims=()
	for machine in "${machines[@]}"; do
		[[ " $STEAL " != *" $machine "* && " $STEAL " != *" ${machine%-*} "* ]] || victims+=("$(<"$LOG_DIR/$machine.pid")")
	done
	# shellcheck disable=SC2086
	taskset --cpu-list "$link_cpus" "$work/steal" ${STEAL_FLAGS-} "${victims[@]}" &
fi
if [[ -n ${HOG-} ]]; then
	cpus=$(awk '/^Cpus_allowed_list/ { print $2 }' "/proc/$(<"$LOG_DIR/$HOG.pid")/status")
	for _ in $(seq "$(taskset --cpu-list "$cpus" nproc)"); do
		taskset --cpu-list "$cpus" sh -c 'while :; do :; done' &
	done
fi
wait "$point"
