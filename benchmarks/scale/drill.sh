#!/usr/bin/env bash
# Usage: drill.sh prepare DIR HOSTS APPLIANCES RATE [SETTING...]
#        drill.sh outage  DIR ZONE
#        drill.sh play    DIR START HOST WORK RESULTS [flags]
#        drill.sh report  DIR START [flags] DIGEST...
#        drill.sh usage   DIR START FROM TO USAGE...
#
# Runs a fleet and its faults on many machines. docs/internals/drills.md has the steps.
#
# HOSTS has a line for each process: "node HOST:PORT [ZONE]", "anchor HOST:PORT [ZONE]", "admin HOST" or "fleet HOST". layout.sh makes one.
# It needs anchors in sets of $SET, or of three, one admin, and 7 nodes or more for the whole timetable.
# DIR holds ledgerlock and ledgerlock-faults.
# "prepare" adds a new cluster and the timetable, DIR/steps, which may be edited. Copy DIR and these scripts to every machine.
# "outage" replaces the timetable: everything stops, and the whole fleet returns, with its watches, while ZONE is still down.
# "play" runs all that HOSTS has on HOST, with the timetable beginning at START, in RFC 3339. The flags go to "ledgerlock-faults drill".
# It keeps its data in WORK, and in RESULTS its digests, its logs and the machine's usage, which it notes every $SAMPLE seconds, or five.
# "usage" says where each machine's time went, between two seconds of the timetable. usage.sh explains the figures.
set -euo pipefail

help() {
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
}

# timetable picks its victims from the map, so that each fault but one hits at most one replica of a shard.
# A fault of a whole host takes the anchor on it too, and at most one of a set.
timetable() {
	jq --raw-output '
		def names: map("node-\(.)") | join(",");
		def host: .address | sub(":[0-9]+$"; "");
		. as $map
		| def beside: [.[] as $id | ($map.nodes[] | select(.id == $id) | host) as $host | $map.anchors[] | select(host == $host)];
		def whole: [names, beside[].name] | join(",");
		[.shards[] | [.members[].node]] as $groups
		| $groups[-1] as $refusing
		| ([3, (.nodes | length) / 40] | max) as $many
		| def apart($taken): reduce (.nodes[].id | select(IN($taken[]) | not)) as $node ([];
			. as $chosen | if length < $many and all($groups[]; (index($node) | not) or all(.[]; IN($chosen[]) | not))
				and (. + [$node] | beside | length == (map(.set) | unique | length))
			then . + [$node] else . end);
		apart($refusing) as $restored
		| apart($refusing + $restored) as $unpowered
		| (([.nodes[].id] - $refusing - $restored - $unpowered)[-1:]) as $destroyed
		| ([.nodes[].anchors | .[:length / 2 + 1 | floor][]] | unique) as $rebooted
		| ($restored | beside | map(.name) | if length > 0 then join(",") else "anchor-1" end) as $anchors
		| "20s:measure",
		  "100s:save:\($restored + $refusing | names),\($anchors)", "105s:save-appliances",
		  "115s:cut", "235s:heal",
		  "255s:rotate", "265s:emergency",
		  "275s:lose-intent", "285s:restore-appliances", "295s:clone-appliances",
		  "305s:restore:\($restored | names),\($anchors)",
		  "330s:restore-shard:\($refusing | names)", "355s:return:\($refusing | names)",
		  "385s:reboot:\($rebooted | join(","))", "400s:resume",
		  "430s:partition", "480s:partition-ends",
		  "530s:power-cut:\($unpowered | whole)",
		  "570s:slow-disk:\($restored[:1] | names)", "615s:slow-ends:\($restored[:1] | names)",
		  "660s:slow-network:\($unpowered[:1] | names)", "705s:slow-ends:\($unpowered[:1] | names)",
		  "750s:destroy:\($destroyed | whole)", "870s:replace:\($destroyed | whole)",
		  "1020s:end"' "$1"
}

outage() {
	(($# == 1)) || help
	awk -v zone="$1" '
		$1 == "node" || $1 == "anchor" {
			name = $1 "-" ++seen[$1]
			if ($3 == zone) lost = lost "," name; else if ($1 == "node") left = left "," name
		}
		END {
			if (!lost) { print "no machine is in the zone " zone > "/dev/stderr"; exit 2 }
			printf "5s:measure\n15s:power-off\n25s:stop:%s%s\n28s:start:%s\n", substr(lost, 2), left, substr(left, 2)
			printf "42s:rotate\n46s:rotate\n50s:power-on\n230s:start:%s\n290s:end\n", substr(lost, 2)
		}' "$dir/hosts" >"$dir/steps.new"
	mv "$dir/steps.new" "$dir/steps"
	echo --watching >>"$dir/size"
	cat "$dir/steps"
}

prepare() {
	(($# >= 3)) || help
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
	read -rd '' -a size <"$dir/size" || true
	exec "$dir/ledgerlock-faults" drill "${size[@]}" --steps "$(<"$dir/steps")" --start "$@"
}

usage() {
	(($# >= 4)) || help
	local start
	start=$(date --date "$1" +%s)
	"$(dirname "$0")/usage.sh" show $((start + $2)) $((start + $3)) "${@:4}"
}

# play_line runs one process of this machine.
play_line() {
	local role=$1 number=$2
	shift 2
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
	fleet) # Thousands of appliances may share the process, so it collects its garbage rarely.
		GOGC=${GOGC:-400} drill "$start" fleet "$dir/cluster/admin.toml" "$work" "$results/fleet-$number.digest" \
			--part "$number/$(grep -c ^fleet "$dir/hosts")" "$@"
		;;
	esac
}

play() {
	(($# >= 4)) || help
	local start=$1 host=$2 work=$3 results=$4 role number process processes=() failed=0
	shift 4
	mkdir -p "$work" "$results"
	while read -r role number; do
		play_line "$role" "$number" "$@" >>"$results/$role-$number.log" 2>&1 </dev/null &
		processes+=($!)
	done < <(awk -v host="$host" '{ seen[$1]++; sub(/:[0-9]+$/, "", $2) } $2 == host { print $1, seen[$1] }' "$dir/hosts")
	if ((${#processes[@]} == 0)); then
		echo "$dir/hosts has nothing on $host" >&2
		exit 2
	fi
	trap 'kill "${processes[@]}" 2>/dev/null; wait "${processes[@]}"; exit 130' INT TERM
	"$(dirname "$0")/usage.sh" record "${SAMPLE:-5}" >>"$results/$host.usage" &
	for process in "${processes[@]}"; do
		wait "$process" || failed=1
	done
	return $failed
}

(($# >= 3)) || help
dir=$2
case $1 in
prepare | outage | play | usage) "$1" "${@:3}" ;;
report) drill "$3" report "${@:4}" ;;
*) help ;;
esac
