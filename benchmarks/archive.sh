#!/usr/bin/env bash
# Usage: archive.sh MODE [RATE] [flags of "ledgerlock bench"]
#
# Runs ledgerlock.sh, whose variables it takes, at RATE commits a second (20000) for DURATION seconds (30).
# MODE is "none", "follow" for an archiver beside the load, or "bases" for one that makes base after base.
# It then prints the archiver's worst lag, as sampled five times a second, and what it has written and used.
#
#   ARCHIVER_CPUS  its cores (those of the load)
#   DEST           the archive (a directory in STATE_DIR). A bucket's prefix must be empty.
set -euo pipefail

if [[ ! ${1-} =~ ^(none|follow|bases)$ ]]; then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi
mode=$1 ledgerlock=${LEDGERLOCK:-ledgerlock} port=$((${BASE_PORT:-22000} + 900))
# shellcheck source=scratch.sh
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/scratch.sh"

DATA_DIR=$work "$(dirname "$0")/ledgerlock.sh" "${2:-20000}" --duration "${DURATION:-30}s" "${@:3}" &
load=$!
trap '{ kill "$load" && wait "$load"; } 2>/dev/null || true; clean_up' EXIT
if [[ $mode != none ]]; then
	until admin=$(compgen -G "$work/*/cluster/admin.toml"); do kill -0 "$load" && sleep 0.05 || exit; done
	"$ledgerlock" status --wait 30s --profile "$admin" --state "$state/admin" >/dev/null
	"$ledgerlock" enroll archiver --role archiver --out "$state/archiver.toml" --profile "$admin" --state "$state/admin" >/dev/null
	flags=(--profile "$state/archiver.toml" --state "$state/archiver" --metrics "127.0.0.1:$port")
	[[ $mode != bases ]] || flags+=(--base-every 5s)
	taskset --cpu-list "${ARCHIVER_CPUS:-${LOAD_CPUS:-12-31}}" "$ledgerlock" backup follow "${DEST:-$state/archive}" "${flags[@]}" 2>"$state/log" &
	archiver=$!
	while sleep 0.2 && kill -0 "$load" 2>/dev/null; do
		curl --silent --noproxy '*' "http://127.0.0.1:$port/metrics" >>"$state/samples" || true
	done
	grep -E 'base|WARN|ERROR' "$state/log" || true
	awk -F '[{ ]' -v memory="$(awk '/VmHWM/ { print $2 }' "/proc/$archiver/status")" '
		{ last[$1] = $NF }
		$1 == "ledgerlock_archive_lag_seconds" && $NF > lag { lag = $NF }
		END {
			printf "archiver: lag up to %.2f s, %d objects, %.1f MB, %.1f s of CPU, %d MB of memory\n", lag, last["ledgerlock_archive_segments_total"],
				last["ledgerlock_archive_written_bytes_total"] / 1e6, last["process_cpu_seconds_total"], memory / 1024
		}' "$state/samples"
fi
wait "$load"
