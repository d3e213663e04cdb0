#!/bin/bash
# Prints the agent's peak and idle resident memory after it has followed 200 versions of each size, on a fresh cluster.
# Every other version is random, and the rest change two bytes, so they come as differences. The agent reports on each.
# Usage: benchmarks/agent-memory.sh [PATH OF ledgerlock]
set -euo pipefail
ledgerlock=${1:-ledgerlock}
dir=$(mktemp -d)
LEDGERLOCK_MEMORY_DIR=$(mktemp -d /dev/shm/ledgerlock-bench.XXXXXX)
export LEDGERLOCK_PROFILE=$dir/cluster/admin.toml LEDGERLOCK_MEMORY_DIR
trap 'kill $(jobs -p); wait; rm -rf "$dir" "$LEDGERLOCK_MEMORY_DIR"' EXIT

"$ledgerlock" up --dir "$dir/cluster" >"$dir/log" 2>&1 &
until [ -e "$LEDGERLOCK_PROFILE" ]; do kill -0 $!; sleep 0.1; done
"$ledgerlock" status --wait 30s --state "$dir/operator" >/dev/null

for size in 1024 1048576; do
	"$ledgerlock" agent "config/$size" --file "$dir/$size" --exec true --report "status/$size" --state "$dir/appliance" >>"$dir/log" 2>&1 &
	for version in $(seq 200); do
		((version % 2 == 0)) || head -c "$size" /dev/urandom >"$dir/next"
		for at in 10 $((size - 10)); do
			printf %d $((version % 2)) | dd of="$dir/next" bs=1 seek=$at conv=notrunc status=none
		done
		"$ledgerlock" commit "config/$size" "$dir/next" --state "$dir/operator" >/dev/null
	done
	until cmp -s "$dir/next" "$dir/$size"; do kill -0 $!; sleep 0.1; done
	sleep 10
	echo "$size bytes: $(grep -E 'VmHWM|VmRSS|RssAnon|RssFile|RssShmem' "/proc/$!/status" | xargs)"
done
