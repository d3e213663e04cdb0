#!/usr/bin/env bash
# Usage: names.sh LEDGERLOCK [NAMES] [BASE_PORT]
#
# Enrolls NAMES random serial numbers (a million by default) on three nodes, and revokes every fifth.
# It then times the commands that touch one name or all of them. Each is a process of its own, as in a script.
set -euo pipefail

if (($# < 1)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
ledgerlock=$(realpath "$1") count=${2:-1000000} port=${3:-7400}
# shellcheck source=scratch.sh
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"
export LEDGERLOCK_PROFILE=$work/cluster/admin.toml XDG_STATE_HOME=$state

# timed prints a label, and the seconds and the peak memory of each of so many runs. {} in an argument is the run's number.
timed() {
	local label=$1 runs=$2 run
	shift 2
	printf '%-34s' "$label"
	for ((run = 1; run <= runs; run++)); do
		/usr/bin/time --output "$state/time" --format '%es/%MkB' "$ledgerlock" "${@//\{\}/$run}" >"$state/out" 2>"$state/err" || { cat "$state/err" >&2 && exit 1; }
		printf ' %s' "$(<"$state/time")"
	done
	echo
}

declare -A pids
start() {
	"$ledgerlock" serve "$work/cluster/$1" 2>>"$work/$1.log" &
	pids[$1]=$!
}

"$ledgerlock" init --dir "$work/cluster" --base-port "$port" >/dev/null
for machine in anchor-{1..3} node-{1..3}; do start "$machine"; done
"$ledgerlock" status --wait 30s >/dev/null

head -c $((count * 8)) /dev/urandom | od -An -v -tx8 -w8 | tr -d ' ' >"$state/names"
split --lines 100000 "$state/names" "$state/list-"
for list in "$state"/list-*; do
	timed "enroll $(wc -l <"$list") more" 1 enroll --list "$list" --write 'fleet/{name}/' --read shared/ --out "$state/profiles"
	rm -r "$state/profiles"
done
awk 'NR % 5 == 0' "$state/names" >"$state/stolen"
timed "revoke $(wc -l <"$state/stolen")" 1 revoke --list "$state/stolen"

timed "enroll one" 9 enroll 'new-{}' --write 'fleet/{name}/' --out "$state/new-{}.toml"
timed "enroll one, prefix ends in a word" 3 enroll 'word-{}' --write 'fleet/{name}/config' --out "$state/word-{}.toml"
timed "revoke one" 9 revoke 'new-{}'
timed "record check" 3 record check
timed "clients, by prefix" 3 clients 'new-{}'
timed "clients" 3 clients
echo "clients lists $(($(wc -l <"$state/out") - 1)) names"
timed "revocations" 1 revocations
timed "backup" 1 backup create "$work/backup"
echo "a node has $(ps -o rss= -p "${pids[node-1]}") kB of memory, and a copy of the log takes $(wc -c <"$work/backup/access") bytes"

for loss in "" "$work/cluster/node-3/data/log/0-access"; do
	kill "${pids[node-3]}" && wait "${pids[node-3]}"
	rm -f "$loss"
	start node-3
	timed "a node rejoins${loss:+ without its copy}" 1 status --strict --wait 60s
	timed "  and has the next revocation" 1 revoke new-1
done

timed "keys ca rotate" 1 keys ca rotate
timed "keys ca status" 3 keys ca status
timed "keys ca retire" 1 keys ca retire --force
