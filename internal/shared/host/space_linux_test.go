package host

import (
	"io/fs"
	"math"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestSpaceIsReadAsEachFileSystemReportsIt(t *testing.T) {
	for name, c := range map[string]struct {
		info unix.Statfs_t
		want Space
	}{
		"ext4":     {unix.Statfs_t{Bsize: 4096, Frsize: 4096, Blocks: 10, Bavail: 3, Files: 9, Ffree: 0}, Space{40960, 12288, 9, 0}},
		"CephFS":   {unix.Statfs_t{Bsize: 4096, Frsize: 4096, Blocks: 10, Bavail: 3, Files: 9, Ffree: math.MaxUint64}, Space{40960, 12288, 0, 0}},
		"virtiofs": {unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096, Blocks: 10, Bavail: 3}, Space{40960, 12288, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) { must.Equal(t, spaceIn(&c.info), c.want) })
	}
}

func TestDiskErrorsAreClassified(t *testing.T) {
	for errno, want := range map[syscall.Errno][2]bool{
		syscall.ENOSPC: {true, false}, syscall.EDQUOT: {true, false},
		syscall.EIO: {false, true}, syscall.EBADMSG: {false, true}, syscall.EUCLEAN: {false, true},
		syscall.EMFILE: {}, syscall.EACCES: {}, syscall.ENOENT: {},
	} {
		err := &fs.PathError{Op: "open", Path: "f", Err: errno}
		must.Equal(t, [2]bool{NoRoom(err), Damaged(err)}, want)
	}
}
