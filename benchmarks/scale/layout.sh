#!/usr/bin/env bash
# Usage: layout.sh MACHINES
#
# Prints a drill's HOSTS for a file with a line for each machine: "server HOST [ZONE]", "admin HOST" or "fleet HOST".
# List the servers so that their zones take turns. The nodes then take turns too, and any few that follow each other are spread out.
#
#   NODES    on each server (1)
#   ANCHORS  in all, one on each of the first servers (5)
#   PARTS    processes of appliances on each machine of the fleet (1)
#   PORT     that of the anchors. The nodes have the next ones. (7400)
set -euo pipefail

if (($# != 1)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
awk -v nodes="${NODES:-1}" -v anchors="${ANCHORS:-5}" -v parts="${PARTS:-1}" -v port="${PORT:-7400}" '
	{ sub(/\r$/, "") }
	$1 == "server" { host[++servers] = $2; zone[servers] = $3 ? " " $3 : "" }
	$1 == "admin" { rest = rest "admin " $2 "\n" }
	$1 == "fleet" { for (i = 0; i < parts; i++) rest = rest "fleet " $2 "\n" }
	END {
		if (anchors > servers) { print anchors " anchors need as many servers, and there are " servers + 0 > "/dev/stderr"; exit 2 }
		for (n = 1; n <= nodes; n++) for (i = 1; i <= servers; i++) print "node " host[i] ":" port + n zone[i]
		for (i = 1; i <= anchors; i++) print "anchor " host[i] ":" port zone[i]
		printf "%s", rest
	}' "$1"
