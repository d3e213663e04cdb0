#!/usr/bin/env bash
# Usage: curve.sh PROFILE I/N START SLOT RESULTS "RATE..." [flags of "ledgerlock bench"]
#        curve.sh merge RESULTS...
#
# Is part I of N of the load on a cluster, for one point of 60 s after another. Give every load machine the same arguments,
# but for I. The first point begins at START, in RFC 3339, and each other SLOT seconds after the one before.
# That must leave time to check the heads, and to prepare the next point. "merge" adds up the parts' results.
#
#   LEDGERLOCK    the binary (default: ledgerlock, from PATH)
#   STATE_DIR     holds the clients' intents (/dev/shm)
set -euo pipefail
ledgerlock=${LEDGERLOCK:-ledgerlock}

if [[ ${1:-} == merge ]] && (($# > 1)); then
	for point in $(find "${@:2}" -name '*Z.*.json' -printf '%f\n' | cut -d. -f1 | sort -u); do
		echo "$point $(find "${@:2}" -name "$point.*.json" -exec "$ledgerlock" bench merge {} + 2>&1)"
	done
	exit
elif (($# < 6)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
profile=$1 part=$2 at=$(date --date "$3" +%s) slot=$4 results=$5 failed=0
mkdir -p "$results"
for rate in $6; do
	"$ledgerlock" bench --profile "$profile" --state "${STATE_DIR:-/dev/shm}" --part "$part" --rate "$rate" --duration 60s \
		--start "$(date --utc --date "@$at" +%FT%TZ)" --json "${@:7}" >"$results/$(date --utc --date "@$at" +%Y%m%dT%H%M%SZ).${part%/*}.json" || failed=1
	at=$((at + slot))
done
exit $failed
