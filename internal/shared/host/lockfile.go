package host

import (
	"math"
	"os"
)

// LockFile locks a file that is open for writing until it is closed, or fails with ErrLocked.
// The lock lies past the file's end, so it keeps nobody from reading.
func LockFile(f *os.File) error { return osFile{f}.lockBytes(math.MaxInt64>>2, 1, true) }
