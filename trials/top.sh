#!/bin/bash
# top.sh DSO lists the profile's hottest functions in the kernel or in ll.
perf report -i perf.data --no-children -g none --sort sym -d "$1" --stdio 2>/dev/null | grep -v '^#' | grep . | awk '{s=$3; sub(/.*\//,"",s); sub(/runtime\./,"",s); gsub(/[(*)]/,"",s); printf "%.1f %s,", $1, substr(s,1,26)}' | cut -c1-${2:-1900}
