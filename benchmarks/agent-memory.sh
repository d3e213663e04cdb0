#!/bin/bash
# Prints the agent's peak resident memory after it has followed 200 versions of each size, on a fresh cluster.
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
	"$ledgerlock" agent "config/$size" --file "$dir/$size" --exec true --state "$dir/appliance" >>"$dir/log" 2>&1 &
	for _ in $(seq 200); do
		head -c "$size" /dev/urandom >"$dir/next"
		"$ledgerlock" commit "config/$size" "$dir/next" --state "$dir/operator" >/dev/null
	done
	until cmp -s "$dir/next" "$dir/$size"; do kill -0 $!; sleep 0.1; done
	echo "$size bytes: $(grep -E 'VmHWM|RssAnon|RssFile|RssShmem' "/proc/$!/status" | xargs)"
done
