package intent

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// fillingDir fails as a real directory does, in two ways that a simulated one does not.
type fillingDir struct {
	host.Dir
	room       int64 // No file grows beyond this size, unless it is 0.
	syncDirErr error
}

func (d *fillingDir) Open(name string) (host.File, error) {
	f, err := d.Dir.Open(name)
	return fillingFile{f, d}, err
}

func (d *fillingDir) SyncDir() error { return errors.Join(d.syncDirErr, d.Dir.SyncDir()) }

type fillingFile struct {
	host.File
	dir *fillingDir
}

// WriteAt writes what fits, and then counts none of it, as os.File does.
func (f fillingFile) WriteAt(b []byte, offset int64) (int, error) {
	if room := f.dir.room; room != 0 && offset+int64(len(b)) > room {
		_, err := f.File.WriteAt(b[:room-offset], offset)
		return 0, errors.Join(syscall.ENOSPC, err)
	}
	return f.File.WriteAt(b, offset)
}

// A saver that is not told ErrMayBeSaved reports that nothing was sent, and its caller may use the ID for other contents.
func TestAFailedSaveSaysSoIfTheLogHasItsIntent(t *testing.T) {
	const size = 1000
	for name, c := range map[string]struct {
		hasLog bool
		disk   fillingDir
		found  string
	}{
		"the disk fills within the first intent":  {true, fillingDir{room: size / 2}, "[]"},
		"the disk fills within the second intent": {true, fillingDir{room: size * 3 / 2}, "[1]"},
		"a new log's name can't be synced":        {false, fillingDir{syncDirErr: syscall.EROFS}, "[1 2]"},
	} {
		t.Run(name, func(t *testing.T) {
			disk := &c.disk
			disk.Dir = host.DirAt(t.TempDir())
			openOn := func(dir host.Dir) *Directory {
				return New(host.Real, cluster, func() (host.Dir, error) { return dir, nil })
			}
			if c.hasLog {
				first := openOn(disk.Dir)
				check(t, first.Save(ctx, "other", id(0), request(0, 1)))
				check(t, first.Close())
			}

			lock, err := disk.Lock() // Both intents wait for it, and so share a write.
			check(t, err)
			d, wake := openOn(disk), host.Real.NewSignal()
			saving, err := d.StartSave(object, id(1), request(1, size), wake, nil)
			check(t, err)
			_, err = d.StartSave(object, id(2), request(2, size), host.Real.NewSignal(), nil)
			check(t, errors.Join(err, lock.Close()))
			wake.Wait(ctx, host.Forever)
			if _, err = saving.Poll(ctx); err == nil || errors.Is(err, ErrMayBeSaved) != (c.found != "[]") {
				t.Errorf("the save ended with %v, and the log has %s", err, c.found)
			}

			after := openOn(disk.Dir)
			var whole []int // The ID alone may be left of another, which no call can send.
			for n := 1; n <= 2; n++ {
				if saved, _ := after.Load(ctx, object, id(n)); len(saved) == size {
					whole = append(whole, n)
				}
			}
			if fmt.Sprint(whole) != c.found {
				t.Errorf("the log has the requests %v, want %s", whole, c.found)
			}
			check(t, after.Close())
			_ = d.Close() // Its disk still fails.
		})
	}
}
