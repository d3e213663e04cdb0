# shellcheck shell=bash
# This file runs steps side by side for the scripts beside it, and prints each step's output in one piece.
# A step is a function whose name starts with "step_". If a script is given names, it runs only those steps.

wanted=("$@")
mapfile -t steps < <(compgen -A function step_ | cut -c 6-)
for name in "$@"; do
	declare -F "step_$name" >/dev/null || { echo "There is no step $name. The steps are: ${steps[*]}" && exit 2; }
done

logs=$(mktemp -d)
touch "$logs/results" "$logs/disks"
set -m # Each background job gets a process group, so that an interrupt can end all of it.
clean_up() {
	local job disk
	for job in $(jobs -pr); do kill -- "-$job" || true; done
	wait
	while read -r disk; do
		! mountpoint -q "$disk" || umount --lazy "$disk"
		rm -rf "$disk"
	done <"$logs/disks"
	rm -rf "$logs"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

# Compilers yield to the tests of real processes, whose servers hold elections if they are starved.
export GOFLAGS="${GOFLAGS:-} -toolexec=nice"

# The race detector leaves out the standard library's arithmetic and its parser of patterns. They work on values of their own, and took a quarter
# of its time. It still watches the packages that call them. Every build gets these flags, so that all share Go's cache.
for package in crypto/internal/fips140/{edwards25519/...,nistec/...,mlkem,sha3,bigmod} regexp/syntax; do
	GOFLAGS+=" -gcflags=$package=-race=false"
done

# step runs a step if it is wanted.
step() {
	if ((${#wanted[@]} == 0)) || [[ " ${wanted[*]} " == *" $1 "* ]]; then
		record "$1" "step_$1"
	fi
	touch "$logs/ended.$1"
}

# record runs a command under a name, and notes whether it passed and how long it took.
record() {
	local name=$1 started=$SECONDS log=$logs/$1.log status result=passed TIMEFORMAT='%0U + %0S'
	shift
	echo "== $name: started at $started s on $(nproc) cores, with its output in $log"
	set +e # Testing the status with || or if would turn off set -e inside the command too.
	{ time {
		(
			set -e
			"$@"
		) </dev/null >"$log" 2>&1
	}; } 2>"$log.time"
	status=$?
	set -e
	if ((status != 0)); then
		result=FAILED
		{
			echo "-- $name"
			grep -a -m 20 -A 5 -E '^ *(--- FAIL|panic:|not ok|FAILED  )' "$log" || tail "$log"
		} >>"$logs/failures"
	fi
	printf '== %-22s %s in %4d s, from %4d s to %4d s, with %5d s of processor time\n' \
		"$name:" "$result" $((SECONDS - started)) "$started" "$SECONDS" $(($(tail -n 1 "$log.time"))) | tee -a "$logs/results" >>"$log"
	flock "$logs" cat "$log"
	touch "$logs/ended.$name"
}

# after waits until some steps have ended, whether or not they have passed.
after() {
	local name
	for name; do
		until [[ -e $logs/ended.$name ]]; do sleep 0.5; done
	done
}

# finish waits for every job, and ends the script if a step has failed, or one of these has not ended.
finish() {
	local name
	wait
	for name in "$@"; do
		[[ -e $logs/ended.$name ]] || echo "-- $name never ended" >>"$logs/failures"
	done
	echo "==== after $SECONDS s"
	cat "$logs/results"
	if [[ -e $logs/failures ]]; then
		cut -c 1-400 "$logs/failures"
		exit 1
	fi
}

# share prints a percentage of the cores that this job may use, rounded up.
share() { echo $((($(nproc) * $1 + 99) / 100)); }

# use_own_disk keeps this job's temporary files on an ext4 in memory, which takes root and 16 GB. The tests run dozens of clusters at once,
# and on one real disk each of their syncs can wait for seconds. Either way, all that the tests leave behind goes at the end.
use_own_disk() {
	local disk image gigabytes
	disk=$(mktemp -d -p "$(dirname "$logs")" XXXX) # A short name leaves room for the paths of sockets.
	echo "$disk" >>"$logs/disks"
	image=$(mktemp -p /dev/shm) gigabytes=$(df -BG --output=avail /dev/shm | tr -d -c 0-9)
	if ((gigabytes >= 16)) && mkfs.ext4 -q -O ^has_journal "$image" "${gigabytes}G" && mount -o loop,nobarrier "$image" "$disk"; then
		(keep_trimmed "$disk" &>/dev/null &) # It is no job, so nothing waits for it.
	else
		echo "The tests share this machine's disk, and fail if that is slow."
	fi
	rm "$image"
	chmod 1777 "$disk"
	export TMPDIR=$disk
}

# keep_trimmed gives back the memory of a disk's deleted files, until the script ends. With the option discard, every deletion would wait for that.
keep_trimmed() {
	while sleep 3 && kill -0 $$ && mountpoint -q "$1"; do fstrim "$1" || true; done
}

# need takes pairs of a program and the Debian package that has it.
need() {
	local missing=()
	while (($#)); do
		command -v "$1" >/dev/null || missing+=("$2")
		shift 2
	done
	if ((${#missing[@]})); then
		apt-get update -qq
		DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}" >/dev/null
	fi
}

# install_s3_server builds the server that the tests of buckets start. It stays out of go.mod, and so out of users' builds.
PATH=$PATH:$PWD/bin
install_s3_server() {
	command -v versitygw || GOBIN=$PWD/bin go install github.com/versity/versitygw/cmd/versitygw@v1.12.0
}
