# shellcheck shell=bash
# This file runs steps side by side for .ci/run and .ci/long, and prints each step's output in one piece.

logs=$(mktemp -d)
set -m # Each background job gets a process group, so that an interrupt can end all of it.
disk=$(mktemp -d -t XXXX) # A short name leaves room for the paths of sockets.
clean_up() {
	local job
	for job in $(jobs -pr); do kill -- "-$job"; done
	! mountpoint -q "$disk" || umount --lazy "$disk"
	rm -rf "$logs" "$disk"
}
trap clean_up EXIT
trap 'exit 130' INT TERM

# Compilers yield to the tests of real processes, whose servers hold elections if they are starved.
export GOFLAGS="${GOFLAGS:-} -toolexec=nice"

# step runs a command under a name, and records whether it passed.
step() {
	local name=$1 started=$SECONDS log status result
	shift
	log=$(mktemp -p "$logs")
	echo "== $name: started, with its output in $log"
	set +e # Testing the status with || or if would turn off set -e inside the command too.
	(
		set -e
		"$@"
	) </dev/null >"$log" 2>&1
	status=$?
	set -e
	result=passed
	if ((status != 0)); then
		result=FAILED
		grep -a -m 20 -A 5 -E '^ *(--- FAIL|panic:|not ok)' "$log" >>"$logs/failures" || tail "$log" >>"$logs/failures"
	fi
	printf '== %s: %s in %d s\n' "$name" "$result" $((SECONDS - started)) | tee -a "$logs/results" >>"$log"
	flock "$logs" cat "$log"
}

# finish waits for every step, and ends the script if any has failed.
finish() {
	local job
	for job in $(jobs -p); do wait "$job"; done
	echo "==== after $SECONDS s"
	cat "$logs/results"
	if grep -q ': FAILED in' "$logs/results"; then
		cut -c 1-400 "$logs/failures"
		exit 1
	fi
}

# use_own_disk keeps temporary files on an ext4 in memory, which takes root and 16 GB. The tests run dozens of clusters at once,
# and on one real disk each of their syncs can wait for seconds.
use_own_disk() {
	local image gigabytes
	image=$(mktemp -p /dev/shm) gigabytes=$(df -BG --output=avail /dev/shm | tr -d -c 0-9)
	if ((gigabytes >= 16)) && mkfs.ext4 -q -O ^has_journal "$image" "${gigabytes}G" && mount -o loop,discard,nobarrier "$image" "$disk"; then
		chmod 1777 "$disk"
		export TMPDIR=$disk
	else
		echo "The tests share this machine's disk, and fail if that is slow."
	fi
	rm "$image"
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
