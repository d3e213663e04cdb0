package host

import "golang.org/x/sys/unix"

// NoReadAhead makes the reads of an open file of this machine fetch only what they ask for. The kernel may otherwise
// put several megabytes in the disk's queue at once, ahead of the log's next write. It is for speed alone.
func NoReadAhead(f File) {
	if file, ok := f.(osFile); ok {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	}
}

// ReadAhead starts to fetch a range of an open file of this machine into the page cache. It is for speed alone.
func ReadAhead(f File, offset, size int64) {
	const step = 128 << 10 // The kernel cuts a longer range short on some devices.
	file, ok := f.(osFile)
	for end := offset + size; ok && offset < end; offset += step {
		_ = unix.Fadvise(int(file.Fd()), offset, min(step, end-offset), unix.FADV_WILLNEED)
	}
}
