#!/bin/bash
# starve.sh SERVERS LOAD FIRST_CORE VICTIMS SECONDS: a drill of 9,000 appliances on six cores, with some machines starved.
c0=$3; D=/dev/shm/starve-$c0; rm -rf $D; mkdir -p $D/out; cp $1/ledgerlock $2/ledgerlock-faults $D; END=$5
sh=benchmarks/scale/drill.sh; port=$((14000+c0*10))
{ for i in 0 1 2 3; do echo node 127.0.0.1:$((port+i)); done; for i in 4 5 6; do echo anchor 127.0.0.1:$((port+i)); done; echo admin; echo fleet; echo fleet; echo fleet; } > $D/h
$sh prepare $D $D/h 9000 3000 'development = true' >/dev/null 2>&1; echo "15s:measure ${END}s:end" > $D/steps
START=$(date -u +%FT%TZ); p=()
for l in $(seq 11); do c=$c0-$((c0+2)); [[ $4 = hog ]] && { c=$((c0+1))-$((c0+3)); ((l==1)) && c=$c0; }; ((l>8)) && { c=$((c0+l-6)); [[ $4 = hog ]] && c=$((c0+4))-$((c0+6)); }
taskset -c $c $sh play $D $START $l $D/w $D/out > $D/out/$l.log 2>&1 & p[l]=$!; done
sleep 3; v=()
[[ $4 = *node* ]] && v+=($(pgrep -P ${p[1]} -x ledgerlock)); [[ $4 = *fleet* ]] && v+=(${p[9]})
[[ $4 = hog ]] && for i in 1 2 3 4 5 6 7 8; do timeout $((END-3)) taskset -c $c0 sh -c 'while :; do :; done' & done
for x in ${v[@]}; do python3 -c "
import os,time,signal,random
e=time.time()+$END-3
while time.time()<e:
    os.kill($x,signal.SIGSTOP); time.sleep(.05); os.kill($x,signal.SIGCONT); time.sleep(random.uniform(.03,.07))" & done
for t in $(seq $((END/5-1))); do sleep 5; $D/ledgerlock status --profile $D/cluster/admin.toml --state $D/w/st --json 2>/dev/null | jq ".nodes[0].connections" & done > $D/out/conns
echo "== $1 $2 $4; cpu" $(for i in 1 2 3 4; do ps -o times= -p $(pgrep -P ${p[i]} -x ledgerlock); done) load $(ps -o times= -p ${p[10]})
for t in $(seq 30); do (($(ls $D/out | grep -c fleet.*digest)==3)) && break; sleep 1; done; sleep .3
kill ${p[@]} 2>/dev/null; wait
for g in 1 '[23]'; do $sh report $D $START --every 5s $D/out/fleet-$g.digest 2>&1 | awk '/everyone/{printf "p50 %s p99 %s:", $7, $10} /^ +[0-9.]+s /{printf " %d", $10} END{print ""}'; done
xargs echo conns < $D/out/conns; grep -c "node is slow" $D/out/1.log; rm -rf $D
