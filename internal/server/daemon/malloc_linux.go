package daemon

// With cgo, as `go install` builds, Pebble takes its cache and memtables from the C library. glibc gives each thread an arena of its own,
// and keeps what is freed there. Goroutines move between threads, so in time every arena grows towards the whole cache.
// One arena keeps all of it to the cache's size, and large blocks go back to the system. journal/memory-outside-the-heap.md has the measurements.
// This has to come before Go starts its threads. A build without cgo leaves the file out.

/*
#include <malloc.h>

__attribute__((constructor)) static void use_one_arena(void) {
#ifdef M_ARENA_MAX
	mallopt(M_ARENA_MAX, 1);
	mallopt(M_MMAP_THRESHOLD, 128 << 10);
#endif
}
*/
import "C"
