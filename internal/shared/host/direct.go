package host

import "sync"

// Space that is only set aside reads as zeros because the file system's metadata says so. The first write to it changes that,
// so its sync must commit the file system's journal too, which takes several times as long as the write.
// So a short write that reaches such space is followed by real zeros, and the next few writes need only their own blocks.
// Long writes come from a busy log, whose disk may have no time for twice the bytes. Such a log makes some short ones too,
// so zeros come only once quietAfter short writes have followed the last long one. See journal/one-rule-for-rounds.md.
const shortWrite, zerosAhead, quietAfter = 64 << 10, 512 << 10, 8

var zeros = sync.OnceValue(func() []byte { return aligned(zerosAhead, maxWriteUnit) })

// directFile is a file from CreateDirect. One goroutine at a time writes to it.
type directFile struct {
	osFile
	size int64
	// touched is the end of all that has been written, or tried. Invariant: the file holds only zeros from there on.
	touched int64
	// busyFor is the number of short writes that must still come before the next zeros.
	busyFor int
}

func (f *directFile) WriteAt(p []byte, offset int64) (int, error) {
	end := offset + int64(len(p))
	reachesNewSpace := end > f.touched
	f.touched = max(f.touched, end)
	if f.busyFor = max(f.busyFor-1, 0); len(p) > shortWrite {
		f.busyFor = quietAfter
	}
	n, err := f.osFile.WriteAt(p, offset)
	if err == nil && reachesNewSpace && f.busyFor == 0 && end < f.size {
		f.touched = min(end+zerosAhead, f.size)
		// The zeros are for speed alone. A file system that sets no space aside may have room only for the write itself.
		_, _ = f.osFile.WriteAt(zeros()[:f.touched-end], end)
	}
	return n, err
}
