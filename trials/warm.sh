#!/bin/bash
# Touches most of a new virtual machine's memory once.
for _ in $(seq 24); do python3 -c 'import mmap,time
m=mmap.mmap(-1,4<<30,flags=mmap.MAP_PRIVATE|mmap.MAP_ANONYMOUS); m.madvise(14); t=time.time(); m[::4096]=b"x"*(1<<20); print(round(time.time()-t),end=" "); time.sleep(8)' & done >/tmp/warm; wait
