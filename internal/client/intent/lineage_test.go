package intent

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	knownissue "github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func fence(n uint64) proof.Writer { return proof.Writer{Number: n, Nonce: n} }

func beginWrite(t *testing.T, d *Directory) Write {
	check(t, d.Refresh(ctx))
	write := d.Heads(object).BeginWrite(ctx)
	t.Cleanup(write.End)
	return write
}

func TestNoKindOfRestoreHidesAnOpenFromAPausedWrite(t *testing.T) {
	inPlace := func(names ...string) func(path, snapshot string) error {
		return func(path, snapshot string) (err error) {
			for _, name := range names {
				err = errors.Join(err, os.WriteFile(filepath.Join(path, name), must.Get(os.ReadFile(filepath.Join(snapshot, name))), 0o600))
			}
			return err
		}
	}
	for name, restore := range map[string]func(path, snapshot string) error{
		"removed":             func(path, _ string) error { return os.RemoveAll(path) },
		"replaced":            func(path, snapshot string) error { return errors.Join(os.RemoveAll(path), os.Rename(snapshot, path)) },
		"every file in place": inPlace(fileName, fileName+".lock"),
		"the log in place":    inPlace(fileName),
	} {
		for _, later := range [][]string{nil, {"another"}} {
			t.Run(name, func(t *testing.T) {
				path, snapshot := filepath.Join(t.TempDir(), "state"), filepath.Join(t.TempDir(), "snapshot")
				open := func(objects ...string) {
					for _, object := range objects {
						d := openAt(t, path, asItIs)
						check(t, errors.Join(d.Heads(object).MarkOpened(ctx), d.Close()))
					}
				}
				d := openAt(t, path, asItIs)
				write := beginWrite(t, d)
				open("another")
				check(t, write.WithFences(fence(1), fence(2)).Check(ctx))
				check(t, os.CopyFS(snapshot, os.DirFS(path)))
				open(object)
				check(t, restore(path, snapshot))
				open(later...)
				must.Equal(t, write.WithFences(fence(3), fence(4)).Check(ctx), ErrOvertaken)
				check(t, write.WithFences(fence(2), fence(5)).Check(ctx)) // The Open's fence stops this one.
				check(t, beginWrite(t, d).WithFences(fence(3), fence(6)).Check(ctx))
				must.Equal(t, write.WithFences(fence(6), fence(7)).Check(ctx), ErrOvertaken)
			})
		}
	}
}

// These restores leave the files with the inodes, contents and times of last write that they had, just as a chmod does.
func TestARestoreThatLooksLikeAChangeOfModeHidesNoOpen(t *testing.T) {
	for name, linked := range map[string]bool{"in place with times": false, "hard links, and then in place with times": true} {
		t.Run(name, func(t *testing.T) {
			path, links := filepath.Join(t.TempDir(), "state"), t.TempDir()
			open := func(object string) {
				d := openAt(t, path, asItIs)
				check(t, errors.Join(d.Heads(object).MarkOpened(ctx), d.Close()))
			}
			open("another")
			write := beginWrite(t, openAt(t, path, asItIs))
			var restores []func() error
			for _, entry := range must.Get(os.ReadDir(path)) {
				file, written := filepath.Join(path, entry.Name()), must.Get(entry.Info()).ModTime()
				contents := must.Get(os.ReadFile(file))
				restores = append(restores, func() error {
					return errors.Join(os.WriteFile(file, contents, 0o600), os.Chtimes(file, written, written))
				})
				if linked {
					check(t, os.Link(file, filepath.Join(links, entry.Name())))
				}
			}
			open(object)
			if linked {
				check(t, errors.Join(os.RemoveAll(path), os.Rename(links, path)))
			}
			for _, restore := range restores {
				check(t, restore())
			}
			must.Equal(t, write.WithFences(fence(1), fence(2)).Check(ctx), ErrOvertaken)
		})
	}
}

func TestAWriteThatBeginsAfterTheDirectoryIsRemovedGoesOn(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	d := openAt(t, path, asItIs)
	for n := range uint64(3) {
		check(t, beginWrite(t, d).WithFences(fence(2*n+1), fence(2*n+2)).Check(ctx))
		check(t, os.RemoveAll(path))
	}
}

func TestAChangeOfModeStopsNoWrite(t *testing.T) {
	path := t.TempDir()
	write, dir := beginWrite(t, openAt(t, path, asItIs)), host.DirAt(path)
	for before := dir.Stamp(fileName); dir.Stamp(fileName) == before; { // The file system's time may move in steps.
		check(t, os.Chmod(filepath.Join(path, fileName+".lock"), 0o640))
	}
	knownissue.Issue(t, "chmod-or-snapshot-closes-writes", write.WithFences(fence(1), fence(2)).Check(ctx))
}

func TestOpensOfOtherObjectsNeverStopAWrite(t *testing.T) {
	path, done := t.TempDir(), make(chan struct{})
	d, opener := openAt(t, path, asItIs), openAt(t, path, asItIs)
	first := beginWrite(t, d)
	var opening sync.WaitGroup
	defer opening.Wait()
	opening.Go(func() {
		defer close(done)
		for range 200 {
			must.Do(opener.Heads("another").MarkOpened(ctx))
		}
	})
	for {
		check(t, d.Refresh(ctx))
		write := d.Heads(object).BeginWrite(ctx)
		check(t, errors.Join(first.WithFences(fence(1), fence(2)).Check(ctx), write.WithFences(fence(1), fence(2)).Check(ctx)))
		write.End()
		select {
		case <-done:
			return
		default:
		}
	}
}
