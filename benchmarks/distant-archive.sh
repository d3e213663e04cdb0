#!/usr/bin/env bash
# Usage: distant-archive.sh LEDGERLOCK [SHARDS] [COMMITS]
#
# Makes COMMITS commits of 1 KiB (600000), at RATE a second (20000), on three nodes with SHARDS shards (3). Meanwhile it follows them
# from 60 ms away, to a bucket that takes 200 ms for each write. It then times a first base, from nearby and from there, to each kind of place.
# The link is emulated, in a network namespace of its own. It needs versitygw.
set -euo pipefail

if (($# < 1)); then
	sed -n '2,/^set/s/^# \?//p' "$0" >&2
	exit 2
fi

if [[ $1 != --inside ]]; then
	# shellcheck source=scratch.sh
	# shellcheck source-path=SCRIPTDIR
	source "$(dirname "$0")/scratch.sh"
	go build -C "$(dirname "$0")" -o "$work/" ./link ./slowbucket
	unshare --map-root-user --net --mount --pid --kill-child "$0" --inside "$work" "$state" "$@" # all its processes end with it
	exit
fi
work=$2 state=$3 ledgerlock=$(realpath "$4") commits=${6:-600000}
export SHARDS=${5:-3} LEDGERLOCK_PROFILE=$work/cluster/admin.toml LEDGERLOCK_STATE=$state/admin
export AWS_ACCESS_KEY_ID=tester AWS_SECRET_ACCESS_KEY=not-a-secret AWS_REGION=us-east-1
# shellcheck source=benchmarks/linked-cluster.sh
source "$(dirname "$0")/linked-cluster.sh" 60ms 0
mkdir -p "$state/s3/bucket"
versitygw --port 127.0.0.1:7420 --access tester --secret not-a-secret --quiet --keep-alive posix "$state/s3" >/dev/null &
"$work/slowbucket" &

AWS_ENDPOINT_URL_S3=http://127.0.0.1:7421 "${across_link[@]}" "$ledgerlock" backup follow s3://bucket/archive --metrics 127.0.0.1:7422 2>"$state/log" &
follower=$! rate=${RATE:-20000}
until grep --quiet "base is ready" "$state/log"; do kill -0 $follower && sleep 0.1 || exit; done
"$ledgerlock" bench --rate "$rate" --objects 60000 --duration "$((commits * 1000 / rate))ms" >"$state/load" 2>/dev/null &
while sleep 0.2 && kill -0 $! 2>/dev/null; do curl --silent --noproxy '*' http://127.0.0.1:7422/metrics; done >"$state/samples"
awk -v commits="$(cut -d ' ' -f 2,4 "$state/load")" '/^ledgerlock_archive_lag/ && $NF > lag { lag = $NF } END { printf "following: lag up to %.1f s, %s\n", lag, commits }' "$state/samples"
kill $follower && wait $follower
rm -r "$state/s3/bucket/archive"

# base LABEL DEST PORT [WRAPPER...] prints its rate, and the follower's processor time and peak memory.
base() {
	# shellcheck disable=SC2016 # The inner shell expands these.
	AWS_ENDPOINT_URL_S3=http://127.0.0.1:$3 "${@:4}" /usr/bin/time --output "$state/time" --format '%e %U %S %M' \
		bash -c 'exec {log}< <(exec "$0" backup follow "$1" 2>&1); grep -q "base is ready" <&$log && kill $! && wait $!' "$ledgerlock" "$2"
	awk -v label="$1" -v bytes="$(du --summarize --bytes "$state/s3/bucket/archive" | cut -f 1)" \
		'{ printf "%-20s %4d MB in %5.1f s: %4d MB/s, %4.1f s of CPU, %4d MB of memory\n", label, bytes / 1e6, $1, bytes / 1e6 / $1, $2 + $3, $4 / 1024 }' "$state/time"
	rm -r "$state/s3/bucket/archive"
}
base "near, directory" "$state/s3/bucket/archive" 7420
base "near, bucket" s3://bucket/archive 7420
base "near, slow bucket" s3://bucket/archive 7421
base "far, directory" "$state/s3/bucket/archive" 7420 "${across_link[@]}"
base "far, slow bucket" s3://bucket/archive 7421 "${across_link[@]}"
