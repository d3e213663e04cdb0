#!/usr/bin/env bash
# Usage: faults.sh SCENARIO [flags of "ledgerlock-faults run"]
#
# Runs a fault scenario with the servers and the clients on separate cores, for its figures.
# Thousands of clients share each process of the load, so those get few threads and collect their garbage rarely.
#
#   LEDGERLOCK    the binary (default: ledgerlock, from PATH); ledgerlock-faults must be beside it
#   SERVER_CPUS   cores of all nodes and anchors (0-11)
#   LOAD_CPUS     cores of the clients (12-31)
#   DATA_DIR, STATE_DIR   as for ledgerlock.sh
set -euo pipefail

if (($# == 0)) || [[ $1 == -* ]]; then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
ledgerlock=$(realpath "$(command -v "${LEDGERLOCK:-ledgerlock}")")
# shellcheck source=benchmarks/scratch.sh
source "$(dirname "$0")/scratch.sh"

printf '#!/usr/bin/env bash\nexec taskset --cpu-list %q env -u GOMAXPROCS -u GOGC %q "$@"\n' "${SERVER_CPUS:-0-11}" "$ledgerlock" >"$work/pinned"
chmod +x "$work/pinned"
GOMAXPROCS=6 GOGC=400 taskset --cpu-list "${LOAD_CPUS:-12-31}" "$(dirname "$ledgerlock")/ledgerlock-faults" run "$@" \
	--binary "$work/pinned" --dir "$work" --state "$state" &
wait $!
