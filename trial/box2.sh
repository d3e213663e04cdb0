#!/bin/bash
# The first two runs are rotation storms, and the third is trials of the pace.
echo >>count; n=$(wc -l <count)
if ((n<3)); then
for v in "new 0-4" "new 8-12" "new 16-20" "old 24-28"; do set -- $v
(LEDGERLOCK=/tmp/storm/$1/ledgerlock SERVER_CPUS=$2 LOAD_CPUS=$2 timeout 250 benchmarks/faults.sh rotation-storm; echo "rc $? after $SECONDS s") >$1$2.out 2>&1 & done; wait
for f in *.out; do echo "== $f $(tail -1 $f)"; grep -o 'max [0-9]*' $f | xargs; grep -o '[0-9.]* handshakes.*' $f; grep 'sessions\|against\|kept\|^Error\|objects,' $f | cut -c1-140; echo "waits $(grep -c ' waited ' $f) of $(grep -c '^broken' $f)"; grep -o 'waited [0-9]*' $f | sort | tail -1; done
else
for v in A=1 "LATE=15 DELAYS=2" "LATE=15 DELAYS=2 FIRST=500"; do rm -rf t; mkdir t; echo "== $v"; env $v TRACE=$PWD/t LEDGERLOCK=/tmp/storm/k/ledgerlock timeout 70 benchmarks/faults.sh partition-storm --duration 16s 2>&1 | grep 'no fault\|time to\|worst\|cost\|Err' | sed 's/.*: //'; cat t/* | grep -o 'delay":[0-9]*' | cut -d: -f2 | xargs; done
fi
