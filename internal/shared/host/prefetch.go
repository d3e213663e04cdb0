package host

import "unsafe"

// Region is a piece of memory that Prefetch can load. It keeps that memory alive. The zero value is empty.
type Region struct {
	start unsafe.Pointer
	size  uintptr
}

// RegionAt returns so many bytes from an address, which must all be in one allocation.
func RegionAt(start unsafe.Pointer, size uintptr) Region { return Region{start, size} }

// RegionOf returns the memory of a variable. It is empty for nil.
func RegionOf[T any](variable *T) Region {
	if variable == nil {
		return Region{}
	}
	return Region{unsafe.Pointer(variable), unsafe.Sizeof(*variable)}
}

// RegionOfSlice returns the memory of a slice's elements.
func RegionOfSlice[T any](elements []T) Region {
	return Region{unsafe.Pointer(unsafe.SliceData(elements)), uintptr(len(elements)) * unsafe.Sizeof(elements[0])}
}

// RegionOfString returns the memory of a string's bytes.
func RegionOfString(s string) Region {
	return Region{unsafe.Pointer(unsafe.StringData(s)), uintptr(len(s))}
}

const cacheLine = 64

// Prefetch brings regions into the processor's cache. Code that follows pointers waits for memory at each step,
// while these loads don't depend on each other, so their waits overlap. journal/cold-connections.md has the measurements.
//
// Others may be writing to the regions, so the result means nothing. It only keeps the compiler from dropping the loads.
//
//go:norace
//go:noinline
func Prefetch(regions ...Region) (meaningless byte) {
	for _, r := range regions {
		if r.size == 0 {
			continue
		}
		for offset := uintptr(0); offset < r.size; offset += cacheLine {
			meaningless += *(*byte)(unsafe.Add(r.start, offset))
		}
		meaningless += *(*byte)(unsafe.Add(r.start, r.size-1))
	}
	return meaningless
}
