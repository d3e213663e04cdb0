#!/usr/bin/env bash
# Usage: repair.sh FOLDER PID PROFILE SECONDS ACT...
#
# Stops the node that runs from FOLDER with that PID, changes its disk, starts it, and times its return. Keep a load running.
# It waits SECONDS after each act, and leaves the node running, with its process ID in FOLDER.pid and its log in FOLDER.log.
# It prints a line for each act: when the node started and when all was healthy, in Unix time, and the size of its data.
#
#   restart    leaves the disk alone
#   save       the same, and keeps a snapshot, in which the files that are never rewritten are hard links
#   restore    goes back to the snapshot
#   wipe       empties the disk
#
#   LEDGERLOCK    the binary (default: ledgerlock, from PATH)
set -euo pipefail

if (($# < 5)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
ledgerlock=${LEDGERLOCK:-ledgerlock} folder=${1%/} pid=$2 profile=$3 pause=$4

save() {
	rm -rf "$folder/saved"
	cp --archive --link "$folder/data" "$folder/saved"
	find "$folder/saved" -type f ! -name '*.sst' -newermt '-5 seconds' -exec sh -c 'cp -a "$1" "$1~" && mv "$1~" "$1"' sh {} \;
}
restore() { wipe && mv "$folder/saved" "$folder/data"; }
wipe() { rm -rf "$folder/data"; }
restart() { :; }

for act in "${@:5}"; do
	if [[ ! $act =~ ^(restart|save|restore|wipe)$ || $act == restore && ! -d $folder/saved ]]; then
		echo "cannot $act" >&2
		exit 2
	fi
	stopped=$(date +%s.%2N)
	kill "$pid"
	tail --pid "$pid" --sleep-interval 0.02 --follow /dev/null
	$act
	started=$(date +%s.%2N)
	"$ledgerlock" serve "$folder" >>"$folder.log" 2>&1 &
	pid=$!
	echo $pid >"$folder.pid"
	"$ledgerlock" status --profile "$profile" --wait 10m >/dev/null
	echo "$act stopped=$stopped started=$started healthy=$(date +%s.%2N) mb=$({ du -s --block-size=1MB "$folder/data" 2>/dev/null || true; } | cut -f1)"
	sleep "$pause"
done
