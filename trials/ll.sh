#!/bin/bash
# Gives every second node the switches in X_EVEN and the program in LL_EVEN.
case "$1 $2" in serve*node-[24]) export X="$X,$X_EVEN"; LL=${LL_EVEN:-$LL};; esac
[[ "$1 $2" == serve*node-* && $X =~ procs=([0-9]+) ]] && export GOMAXPROCS=${BASH_REMATCH[1]}
[[ $1 == serve && $X =~ slack=([0-9]+) ]] && echo ${BASH_REMATCH[1]}000 > /proc/self/timerslack_ns
[[ $1 == serve || $1 == bench ]] && export GODEBUG=gctrace=1 && echo began $EPOCHREALTIME >&2
exec $LL "$@"
