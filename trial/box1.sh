#!/bin/bash
export R=$PWD/ QUICK=1; cd /tmp/storm; H="--clients 24000 --rate 8000"; c=0; rm -f *.log
for i in 1 2 3; do for v in "base old A=1" "new new A=1" "new poll AGAIN=0" "new yield YIELD=1" "new rate ORATE=10"; do set -- $v; b=$1 l=$2$i; shift 2
env "$@" timeout 130 ./run.sh $b $l $c-$((c+1)) $H & c=$((c+2)); done; done; wait
./sum.py {old,new,poll,yield,rate}{1,2,3} | sed -E 's/([a-z])[a-z-]*=/\1/g; s/waits.5s//; s/, /,/g; s/ [pw][0-9]+//g'; grep -h '^rc' *.log | xargs
