package machine

import "sync/atomic"

// capacity lets a disk fill up. Its zero value has no limit.
type capacity struct {
	size int64
	// other is the space that is taken by anything but the disk's own files. A store adds to it from its own goroutines.
	other atomic.Int64
}

// Limit gives the disk a size, of which so much is free now. A size of 0 takes the limit away.
func (d *Disk) Limit(size, free int64) {
	d.capacity.size = size
	d.capacity.other.Store(size - free - d.used())
}

// Space returns the disk's size and what is free of it. Both are 0 if it has no limit.
func (d *Disk) Space() (size, free int64) {
	if d.capacity.size == 0 {
		return 0, 0
	}
	return d.capacity.size, max(d.capacity.size-d.capacity.other.Load()-d.used(), 0)
}

// Take uses space for something that shares the disk, and reports whether there was that much.
func (d *Disk) Take(bytes int64) bool {
	if !d.fits(bytes) {
		return false
	}
	d.capacity.other.Add(bytes)
	return true
}

func (d *Disk) fits(bytes int64) bool {
	if bytes <= 0 {
		return true
	}
	size, free := d.Space()
	return !d.Full && (size == 0 || bytes <= free)
}

func (d *Disk) used() (bytes int64) {
	for _, f := range d.files {
		bytes += f.visible.size
	}
	return bytes
}
