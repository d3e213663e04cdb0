#!/bin/bash
# box.sh TRIAL...: each call runs the next trial in the list.
cd ../candidate; n=$(cat /tmp/trial-number 2>/dev/null || echo 1); echo $((n+1)) > /tmp/trial-number
export LEDGERLOCK=$PWD/b/ledgerlock; OLD=$PWD/../start/b/ledgerlock
series() { awk '/^ +[0-9]+ /{printf "%s:%.1f/%d ", $1, $3/1000, $6} /^offered/{print ""; print $7,$8,$9,$10,$11,$12,$13,$14,$15,$16,$17,$18}'; }
fleet() { SERVER_CPUS=0-3 LOAD_CPUS=4-31 benchmarks/ledgerlock.sh "$@" --fleet --isolated --overload --series --keep --warmup 1s 2>&1 | series; }
over() { fleet 8000 --then 2s=${1:-80000},10s=8000 --duration 14s --patience 1s --objects-each 3; }
starve() { trial/starve.sh ../start/b ../start/b 0 node+fleet 70 >/tmp/s1 & trial/starve.sh b b 6 node+fleet 70 >/tmp/s2 & trial/starve.sh b ../start/b 12 node+fleet 70 >/tmp/s3 &
 trial/starve.sh ../start/b ../start/b 18 hog 70 >/tmp/s4 & trial/starve.sh b b 25 hog 70 >/tmp/s5 & wait; cat /tmp/s[1-5]; }
# profiled TRIGGER SECONDS SCENARIO...
profiled() { benchmarks/faults.sh "${@:3}" 2>&1 | while read -r l; do echo "$l"; if [[ $l = *"$1"* && -z $did ]]; then did=1; perf record -q -g -F 499 -o /tmp/perf.data -p $(pgrep -d, -f "^$LEDGERLOCK serve.*node") -- sleep $2 >/dev/null 2>&1 & fi; done | brief
 perf report -i /tmp/perf.data --children -g none --stdio --sort sym 2>/dev/null | awk '{print $1,$4}' | grep -E 'Serve.func1$|ed25519.(sign|verify)$|serverSharedSecret$|loop\).(run|sign)$|gcBgMarkWorker$|gcAssistAlloc$|member\).run$|runtime.(mcall|sysmon|mallocgc|newstack)$|sendSigns|do_syscall_64|asm_exc_page|Dialer\).measure$|sendSessionTickets|node\).accept$|Listener\).Serve$|Conn\).write$|futex$|ReceiveRaft$|server/(anchor|wal|store|cluster|peer)\.' | sed 's|[^ ]*/||;s|[(*)%]||g' | head -32 | xargs; }
brief() { grep -E '^(status|time to|cost of the|everyone|with no|Every|an emerg|scheduled|commits of|the largest)|rror|fail' | sed 's/ and every pending verdict//;s/connections and/c/;s/handshakes for each of/h/;s/all work took//;s/verdicts//;s/ ms//g' | cut -c1-150; }
run() { benchmarks/faults.sh "$@" 2>&1 | brief; }
away() { NODES=5 PARTS=4 benchmarks/failover.sh "$@" --fleet --keep --series 2>&1 | awk '/^ +[0-9]+ /{printf "%s:%.1f/%d ", $1, $3/1000, $6} /^offered|rror/{print}'; }
echo "${!n}"; eval "${!n}"; exit 0
