#!/bin/bash
# run.sh BUILD LABEL CPUS args
b=$1 l=$2 c=$3; shift 3; rm -rf /tmp/storm/t-$l; mkdir -p /tmp/storm/t-$l; cd ${R:-/work/w/storm}
TRACE=/tmp/storm/t-$l TMPDIR=${DD:-/dev/shm/storm} LEDGERLOCK=/tmp/storm/$b/ledgerlock SERVER_CPUS=$c LOAD_CPUS=$c benchmarks/faults.sh rotation-storm "$@" >/tmp/storm/$l.log 2>&1; echo "rc $?" >>/tmp/storm/$l.log
