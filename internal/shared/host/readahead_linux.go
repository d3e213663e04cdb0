package host

import "golang.org/x/sys/unix"

// NoReadAhead makes the reads of an open file of this machine fetch only what they ask for. The kernel may otherwise
// put several megabytes in the disk's queue at once, ahead of the log's next write. It is for speed alone.
func NoReadAhead(f File) {
	if file, ok := f.(osFile); ok {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	}
}
