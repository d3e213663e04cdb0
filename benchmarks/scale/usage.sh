#!/usr/bin/env bash
# Usage: usage.sh record SECONDS >FILE
#        usage.sh show FROM TO FILE...
#
# "record" notes what this Linux machine has used, at that interval, until its parent ends.
# "show" prints a line for each machine, about the time between two Unix times. The first five figures are shares of its processors:
# those of ledgerlock's programs, of the kernel and other programs, idle while a disk was awaited, otherwise idle, and taken by its host.
# The others are its busiest interface's packets and megabits, TCP's retransmissions and the datagrams that found a socket full,
# each for a second, and the share of the time for which its busiest disk had work.
set -euo pipefail

sample() {
	cat /proc/stat /proc/net/dev /proc/net/snmp /proc/diskstats /proc/[0-9]*/stat 2>/dev/null | awk -v now="${EPOCHREALTIME%????}" '
		$1 == "cpu" { cpu = sprintf("%.0f %.0f %.0f %.0f", $2 + $3 + $4 + $7 + $8, $6, $5, $9) }
		$2 ~ /^\(ledgerlock/ { own += $14 + $15 }
		NF == 17 && $1 ~ /:$/ && $1 != "lo:" && $3 + $11 >= received + sent { received = $3; sent = $11; bytes = $2 + $10 }
		$1 == "Tcp:" { resent = $13 }
		$1 == "Udp:" { dropped = $6 }
		NF <= 20 && $3 ~ /^(sd|vd|xvd|nvme)/ && $13 > disk { disk = $13 }
		END { printf "%s %s %.0f %.0f %.0f %.0f %.0f %.0f %.0f\n", now, cpu, own, received, sent, bytes, resent, dropped, disk }' || true
}

record() {
	while kill -0 "$PPID" 2>/dev/null; do
		sample
		sleep "$1"
	done
}

show() {
	echo "  own  other iowait   idle stolen     in/s    out/s  Mbit/s resent/s dropped/s   disk"
	awk -v from="$1" -v to="$2" '
		FNR == 1 { seen = 0; own = 0 }
		$1 >= from && $1 <= to {
			if (seen && $6 > last) own += $6 - last # The sum falls when a process ends.
			last = $6
			if (!seen++) { for (i = 1; i <= NF; i++) first[i] = $i; next }
			for (i = 1; i <= NF; i++) d[i] = $i - first[i]
			all = (d[2] + d[3] + d[4] + d[5]) / 100
			line[FILENAME] = sprintf("%4.0f%% %5.0f%% %5.0f%% %5.0f%% %5.1f%% %8.0f %8.0f %7.0f %8.0f %9.0f %5.0f%%", own / all, (d[2] - own) / all,
				d[3] / all, d[4] / all, d[5] / all, d[7] / d[1], d[8] / d[1], d[9] / d[1] / 125000, d[10] / d[1], d[11] / d[1], d[12] / d[1] / 10)
		}
		END { for (file in line) print line[file], file }' "${@:3}" | sort --version-sort --key 12
}

case ${1-}/$# in
record/2 | show/[4-9] | show/??*) "$@" ;;
*)
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
	;;
esac
