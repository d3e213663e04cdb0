#!/bin/bash
# Usage: trial.sh "FAULT NODES RATE SWITCHES"... Each call runs the next case.
: ${COUNT:=/tmp/trial-count}; n=$(cat $COUNT 2>/dev/null || echo 0); echo $((n+1)) >$COUNT
shift $n || exit 0; [ -n "$1" ] || exit 0
read -r fault nodes rate sw <<<"$1"
[ $nodes = 3 ] && export CLIENTS=30000
export LL_TRIAL=$sw LL_TRACE=$(mktemp -d) NODES=$nodes PARTS=${PARTS:-4} LEDGERLOCK=${LEDGERLOCK:-$PWD/ll}; export LOG_DIR=$LL_TRACE/logs
benchmarks/failover.sh $fault $rate --duration 9s --fleet --keep --series --interval 500ms >$LL_TRACE/out 2>&1
echo "$1; per 250ms: nodeCores loadCores dials ok longest waiting strained overl slow"
cat $LL_TRACE/*.trace | awk '$1=="N"{c[$2]+=$3;w[$2]+=$4;s[$2]+=$6;o[$2]+=$7;z[$2]+=$8} $1=="L"{l[$2]+=$3;b[$2]+=$4;e[$2]+=$5;if($6>m[$2])m[$2]=$6}
END{for(t=T;t<T+16;t++)printf "%.1f %.0f %d %d %d %d %d %d %d\n",c[t]/250,l[t]/250,b[t],e[t],m[t],w[t],s[t],o[t],z[t]}' CONVFMT=%.0f T=$(($(cat $LOG_DIR/struck)/250))
echo "per 500ms done(k)/p50/p99:" $(awk 'NF==6&&$2+0>0{printf "%d/%d/%d ",$3/1000,$5,$6}' $LL_TRACE/out)
cat $LOG_DIR/node-*.log | grep -o 'level=WARN msg="[^"]*"' | sort | uniq -c | sort -rn | head -3 | cut -c4-90
tail -1 $LL_TRACE/out | cut -c1-330
rm -rf $LL_TRACE
