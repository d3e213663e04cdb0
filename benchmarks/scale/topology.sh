#!/usr/bin/env bash
# Usage: topology.sh HOSTS [SETTING...]
#
# Prints a topology for the lines "node HOST:PORT" and "anchor HOST:PORT" of the file HOSTS. A third word is a zone.
# Each $SET anchors, or three, are a set, and the nodes are spread over the sets. A SETTING is a line such as 'rotate_every = "5s"'.
set -euo pipefail

if (($# < 1)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
printf '%s\n' "${@:2}"
awk -v set="${SET:-3}" '{ sub(/\r$/, "") }
$1 == "node" || $1 == "anchor" {
	printf "[[%s]]\naddress = \"%s\"\n", $1, $2
	if ($2 !~ /^(127\.|localhost:)/) printf "listen = \":%s\"\n", part[split($2, part, ":")]
	if ($3) printf "zone = \"%s\"\n", $3
	if ($1 == "anchor") printf "anchor_set = \"set-%d\"\n", int((anchors++) / set) + 1
}' "$1"
