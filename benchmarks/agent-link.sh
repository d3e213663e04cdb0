#!/usr/bin/env bash
# Usage: agent-link.sh SIZE...
#
# Counts the bytes on an agent's link for each edit of one line in a text file of SIZE bytes, with its report.
# They are whole IP packets, both ways, on a TUN device in a network namespace of its own. It checks the file and the report each time.
#
#   LEDGERLOCK   the binary (default: ledgerlock, from PATH)
#   AGENT        the agent's binary (default: the same)
#   AGENT_FLAGS  more flags for the agent, such as "--confirm-within 1m"
#   IDLE         also count what the idle agent sends in so many seconds, and print its memory then
#   ROUND_TRIP   the link's delay (default: 100ms)
#   LOAD         other clients' commits a second, which make each proof longer (default: none)
#   DATA_DIR     holds the cluster and the agent's files (the temporary directory)
set -euo pipefail

if (($# < 1)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi

if [[ $1 != --inside ]]; then
	# shellcheck source=benchmarks/scratch.sh
	source "$(dirname "$0")/scratch.sh"
	go build -C "$(dirname "$0")" -o "$work/" ./link
	unshare --map-root-user --net --mount --pid --kill-child --mount-proc "$0" --inside "$work" "$@" # All its processes end with it.
	exit
fi
work=$2
shift 2
ledgerlock=${LEDGERLOCK:-ledgerlock}
# shellcheck source=benchmarks/linked-cluster.sh
source "$(dirname "$0")/linked-cluster.sh" "${ROUND_TRIP:-100ms}" 0
export LEDGERLOCK_PROFILE=$work/cluster/admin.toml LEDGERLOCK_STATE=$work/state

[[ -z ${LOAD-} ]] || "$ledgerlock" bench --rate "$LOAD" --size 16 --objects 10000 --duration 1h >/dev/null &

# Every packet leaves through the device once, whichever way it goes.
counters() { awk '$1 == "slow:" { print $10, $11 }' /proc/net/dev; }

read -ra flags <<<"${AGENT_FLAGS-}"

start_agent() {
	"${across_link[@]}" "${AGENT:-$ledgerlock}" agent "$site/config" --file "$file" --exec true --report "$site/status" --compress \
		--profile "$file.toml" --state "$file.state" "${flags[@]}" >>"$work/agent.log" 2>&1 &
	agent=$!
}

stop_agent() {
	kill "$agent"
	wait "$agent"
}

# settle waits until the agent has installed and reported the head, and its link is quiet.
settle() {
	local last=''
	until cmp -s "$work/text" "$file" && [[ $("$ledgerlock" get "$site/status" 2>&1) == *"\"status\":\"applied\",\"version\":$version,"* ]]; do
		kill -0 "$agent"
		sleep 0.1
	done
	until [[ $last == "$(counters)" ]]; do
		last=$(counters)
		sleep 1
	done
}

commit() {
	"$ledgerlock" commit "$site/config" "$work/text" --compress >/dev/null
	version=$((version + 1))
}

# edit replaces a random line with one that is no longer.
edit() {
	sed -i "$((SRANDOM % $(wc -l <"$work/text") + 1))c $(printf 'peer %08x key %08x%08x' $SRANDOM $SRANDOM $SRANDOM)" "$work/text"
	commit
}

# count NAME COMMAND... prints what the link carries from the command until all has settled.
count() {
	local bytes packets bytes_after packets_after
	read -r bytes packets < <(counters)
	"${@:2}"
	settle
	read -r bytes_after packets_after < <(counters)
	printf '%8d  %-46s %7d bytes in %3d packets\n' "$size" "$1" $((bytes_after - bytes)) $((packets_after - packets))
}

rotate_thrice() { for _ in 1 2 3; do "$ledgerlock" keys rotate >/dev/null; done; }
tamper() { printf X | dd of="$file" conv=notrunc status=none; }

for size; do
	site=site/$size file=$work/file-$size version=0
	"$ledgerlock" enroll "site-$size" --read "$site/config" --write "$site/status" --out "$file.toml" >/dev/null
	awk -v size="$size" 'function r(n) { return int(rand() * n) } BEGIN {
		for (srand(); ; ) {
			line = sprintf("route 10.%d.%d.0/24 via 172.16.%d.%d dev eth%d metric %d", r(256), r(256), r(256), r(256), r(4), r(1000))
			if ((size -= length(line) + 1) < 0) break
			print line
		}
	}' >"$work/text"
	commit
	count "first start" start_agent
	for n in {1..10}; do count "edit $n" edit; done
	if [[ -n ${IDLE-} ]]; then
		count "idle for $IDLE s" sleep "$IDLE"
		grep -E 'VmHWM|VmRSS|RssAnon' "/proc/$agent/status" | xargs
	fi
	count "three idle rotations" rotate_thrice
	count "edit after those" edit
	stop_agent
	count "restart" start_agent
	count "edit after that" edit
	count "file changed under the agent" tamper
	count "edit after that" edit
	stop_agent
	edit
	count "restart, with an edit meanwhile" start_agent
	stop_agent
	tamper
	edit
	count "the same, with the file changed meanwhile" start_agent
	count "edit after that" edit
	stop_agent
done
