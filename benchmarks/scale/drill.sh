#!/usr/bin/env bash
# Usage: drill.sh prepare DIR HOSTS APPLIANCES RATE [SETTING...]
#        drill.sh outage  DIR ZONE
#        drill.sh play    DIR START LINE WORK RESULTS [flags]
#        drill.sh report  DIR START [flags] DIGEST...
#        drill.sh stolen  DIR START FROM TO CPU...
#
# Runs a fleet and its faults on many machines. docs/internals/drills.md has the steps.
#
# HOSTS has a line for each machine: "node HOST:PORT", "anchor HOST:PORT", "admin" or "fleet". A zone may follow an address.
# It needs anchors in sets of $SET, or of three, one admin, and 7 nodes or more for the whole timetable.
# DIR holds ledgerlock and ledgerlock-faults.
# "prepare" adds a new cluster and the timetable, DIR/steps, which may be edited. Copy DIR to every machine.
# "outage" replaces the timetable: everything stops, and the whole fleet returns while ZONE is still down.
# "play" is the part of the machine on line LINE of HOSTS, with the timetable beginning at START, in RFC 3339.
# It keeps its data in WORK and its digest and processor times in RESULTS. The flags go to "ledgerlock-faults drill".
# "stolen" says how much time each machine's host took from it, between two seconds of the timetable.
set -euo pipefail

usage() {
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
}

# timetable picks its victims from the map, so that each fault but one hits at most one replica of a shard.
timetable() {
	jq --raw-output '
		def names: map("node-\(.)") | join(",");
		[.shards[] | [.members[].node]] as $groups
		| $groups[-1] as $refusing
		| ([3, (.nodes | length) / 40] | max) as $many
		| def apart($taken): reduce (.nodes[].id | select(IN($taken[]) | not)) as $node ([];
			. as $chosen | if length < $many and all($groups[]; (index($node) | not) or all(.[]; IN($chosen[]) | not))
			then . + [$node] else . end);
		apart($refusing) as $restored
		| apart($refusing + $restored) as $unpowered
		| (([.nodes[].id] - $refusing - $restored - $unpowered)[-1:]) as $destroyed
		| ([.nodes[].anchors | .[:length / 2 + 1 | floor][]] | unique) as $rebooted
		| "20s:measure",
		  "100s:save:\($restored + $refusing | names),anchor-1", "105s:save-appliances",
		  "115s:cut", "235s:heal",
		  "255s:rotate", "265s:emergency",
		  "275s:lose-intent", "285s:restore-appliances", "295s:clone-appliances",
		  "305s:restore:\($restored | names),anchor-1",
		  "330s:restore-shard:\($refusing | names)", "355s:return:\($refusing | names)",
		  "385s:reboot:\($rebooted | join(","))", "400s:resume",
		  "430s:partition", "480s:partition-ends",
		  "530s:power-cut:\($unpowered | names)",
		  "570s:slow-disk:\($restored[:1] | names)", "615s:slow-ends:\($restored[:1] | names)",
		  "660s:slow-network:\($unpowered[:1] | names)", "705s:slow-ends:\($unpowered[:1] | names)",
		  "750s:destroy:\($destroyed | names)", "870s:replace:\($destroyed | names)",
		  "1020s:end"' "$1"
}

outage() {
	(($# == 1)) || usage
	awk -v zone="$1" '
		$1 == "node" || $1 == "anchor" {
			name = $1 "-" ++seen[$1]
			if ($3 == zone) lost = lost "," name; else if ($1 == "node") left = left "," name
		}
		END {
			if (!lost) { print "no machine is in the zone " zone > "/dev/stderr"; exit 2 }
			printf "10s:measure\n20s:power-off\n35s:stop:%s%s\n38s:start:%s\n", substr(lost, 2), left, substr(left, 2)
			printf "55s:rotate\n60s:rotate\n70s:power-on\n150s:start:%s\n270s:end\n", substr(lost, 2)
		}' "$dir/hosts" >"$dir/steps.new"
	mv "$dir/steps.new" "$dir/steps"
	cat "$dir/steps"
}

prepare() {
	(($# >= 3)) || usage
	"$(dirname "$0")/topology.sh" "$1" 'rotate_every = "1m"' "${@:4}" >"$dir/topology.toml"
	"$dir/ledgerlock" init --dir "$dir/cluster" --record "$dir/record" --topology "$dir/topology.toml" >/dev/null
	tr -d '\r' <"$1" >"$dir/hosts"
	echo "--appliances $2 --rate $3" >"$dir/size"
	# Every machine gets all the folders, and a map in each would grow with the square of their number.
	mv "$dir/cluster/node-1/cluster.json" "$dir"
	rm -f "$dir"/cluster/*/cluster.json
	timetable "$dir/cluster.json" | tee "$dir/steps"
}

drill() {
	local size
	read -ra size <"$dir/size"
	exec "$dir/ledgerlock-faults" drill "${size[@]}" --steps "$(<"$dir/steps")" --start "$@"
}

# record_cpu notes the machine's processor times every five seconds.
record_cpu() {
	while echo "$EPOCHSECONDS $(head -n 1 /proc/stat)"; do
		sleep 5
		kill -0 $$ 2>/dev/null || return 0
	done
}

stolen() {
	(($# >= 4)) || usage
	awk -v start="$(date --date "$1" +%s)" -v from="$2" -v to="$3" '
		FNR == 1 { seen = 0 }
		$1 >= start + from && $1 <= start + to {
			idle = $6 + $7; all = $3 + $4 + $5 + idle + $8 + $9 + $10
			if (!seen++) { all0 = all; idle0 = idle; stolen0 = $10; next }
			line[FILENAME] = sprintf("%5.1f%% stolen %5.1f%% idle", 100 * ($10 - stolen0) / (all - all0), 100 * (idle - idle0) / (all - all0))
		}
		END { for (file in line) print line[file], file }' "${@:4}" | sort --numeric-sort --reverse
}

play() {
	(($# >= 4)) || usage
	local start=$1 line=$2 work=$3 results=$4 role number
	shift 4
	read -r role number < <(awk -v line="$line" '{ seen[$1]++ } NR == line { print $1, seen[$1] }' "$dir/hosts") || true
	mkdir -p "$work" "$results"
	record_cpu >>"$results/$role-$number.cpu" &
	case $role in
	node | anchor)
		if [[ ! -d $work/$role-$number ]]; then
			cp -a "$dir/cluster/$role-$number" "$work"
			[[ $role == anchor ]] || cp "$dir/cluster.json" "$work/$role-$number"
			sync --file-system "$work"
		fi
		drill "$start" serve "$work/$role-$number" --binary "$dir/ledgerlock" "$@"
		;;
	admin)
		drill "$start" admin "$dir/cluster/admin.toml" "$work" "$results/admin.digest" "$@"
		;;
	fleet)
		drill "$start" fleet "$dir/cluster/admin.toml" "$work" "$results/fleet-$number.digest" \
			--part "$number/$(grep -c ^fleet "$dir/hosts")" "$@"
		;;
	*)
		echo "line $line of $dir/hosts names no machine" >&2
		exit 2
		;;
	esac
}

(($# >= 3)) || usage
dir=$2
case $1 in
prepare | outage | play | stolen) "$1" "${@:3}" ;;
report) drill "$3" report "${@:4}" ;;
*) usage ;;
esac
