# shellcheck shell=bash
# Sourced by a benchmark. It makes the directories $work, under DATA_DIR, and $state, under STATE_DIR.
# However the script ends, its jobs are killed and both are removed, as is the anchors' memory.

work=$(mktemp -d "${DATA_DIR:-${TMPDIR:-/tmp}}/ledgerlock-bench.XXXXXX")
state='' memory=''
clean_up() {
	trap '' INT TERM
	local running
	mapfile -t running < <(jobs -p)
	((${#running[@]} == 0)) || kill -KILL "${running[@]}" || true
	wait
	rm -rf "$work" ${state:+"$state"} ${memory:+"$memory"}
} 2>/dev/null
trap clean_up EXIT
trap 'exit 130' INT TERM
state=$(mktemp -d "${STATE_DIR:-/dev/shm}/ledgerlock-bench.XXXXXX")
memory=$(mktemp -d /dev/shm/ledgerlock-bench.XXXXXX)
export LEDGERLOCK_MEMORY_DIR=$memory
