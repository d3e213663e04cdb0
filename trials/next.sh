#!/bin/bash
# next.sh PLAN measures the next line of a plan, whose jobs are separated by semicolons.
cd "$(dirname "$0")"; echo >>count; IFS=';' read -ra jobs < <(sed -n "$(wc -l <count)p" "$1"); python3 run.py "${jobs[@]}" 2>&1
