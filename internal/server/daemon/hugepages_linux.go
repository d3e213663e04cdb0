package daemon

import (
	"math"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A commit touches a few dozen pages that no recent commit has, and a virtual machine takes long to look each one up.
// Huge pages save about 6% of a busy node's processor time. Many systems give them only to memory that asks,
// and Go's heap never does. journal/huge-pages.md has the measurements.

// hugeHeap is how much of the heap asks for huge pages. It is only address space until the heap grows into it.
const hugeHeap = min(4<<30, math.MaxInt/4)

// useHugePages has Go map that much of its heap, marks it, and frees it. Go keeps the mapping, and uses the lowest addresses first.
func useHugePages() {
	var machine unix.Sysinfo_t
	if raceDetector || unix.Sysinfo(&machine) != nil {
		return
	}
	size := int(min(hugeHeap, uint64(machine.Totalram)*uint64(machine.Unit)/4)) //nolint:unconvert // Its type depends on the processor.
	// Go would end the process if a limit on address space refused it.
	probe, err := unix.Mmap(-1, 0, 2*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil || unix.Munmap(probe) != nil {
		return
	}
	_ = unix.Madvise(untouchedPages(size), unix.MADV_HUGEPAGE) // This is for speed alone.
	debug.FreeOSMemory()
}

// untouchedPages allocates whole pages of the heap. Unlike make, a Builder never fills them with zeros, so they take no memory.
func untouchedPages(size int) []byte {
	var b strings.Builder
	b.Grow(size)
	b.WriteByte(0)
	start := unsafe.StringData(b.String())
	return unsafe.Slice(start, size)[-uintptr(unsafe.Pointer(start))&uintptr(unix.Getpagesize()-1):]
}
