package host

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// maxStampWait is above the coarsest step in which a file system keeps times.
const maxStampWait = 3 * time.Second

// Stamp is the time of the last change to the inode of the locks' file, which no program can set. It is never compared with a clock.
func (d osDir) Stamp(beside string) uint64 { return changeTime(d.path(beside + ".lock")) }

// Restamp changes that file's size and puts it back, until the file system's time has moved on.
func (d osDir) Restamp(beside string) error {
	f, err := d.open(beside+".lock", 0)
	if err != nil {
		return err
	}
	defer f.Close()
	before := d.Stamp(beside)
	for range maxStampWait / time.Millisecond {
		if err := errors.Join(f.Truncate(1), f.Truncate(0)); err != nil || d.Stamp(beside) != before {
			return err
		}
		Sleep(context.Background(), Real, time.Millisecond)
	}
	return fmt.Errorf("the file system does not record when %s changes", f.Name())
}
