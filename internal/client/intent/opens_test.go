package intent

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func openAt(t *testing.T, path string, wrap func(host.Dir) host.Dir) *Directory {
	d := New(host.Real, cluster, func() (host.Dir, error) {
		dir, err := host.OpenDir(path)
		return wrap(dir), err
	})
	t.Cleanup(func() { _ = d.Close() })
	return d
}

func asItIs(dir host.Dir) host.Dir { return dir }

// hookedDir calls a function after each sync of a file that it has opened, and another after each look at its size.
type hookedDir struct {
	host.Dir
	synced, sized func()
}

type hookedFile struct {
	host.File
	dir hookedDir
}

func (d hookedDir) Open(name string) (host.File, error) {
	f, err := d.Dir.Open(name)
	return hookedFile{f, d}, err
}

func (f hookedFile) Sync() error {
	defer f.dir.synced()
	return f.File.Sync()
}

func (f hookedFile) Size() (int64, error) {
	defer f.dir.sized()
	return f.File.Size()
}

// The writer is held up with the lock of a directory that is then put back from a copy.
func TestAWriterThatHoldsTheLockOfARestoredDirectorySeesAnOpenInTheNewOne(t *testing.T) {
	path, snapshot := filepath.Join(t.TempDir(), "state"), filepath.Join(t.TempDir(), "snapshot")
	var pauses atomic.Bool
	paused, resumed := make(chan struct{}), make(chan struct{})
	d := openAt(t, path, func(dir host.Dir) host.Dir {
		return hookedDir{dir, func() {
			if pauses.Swap(false) {
				close(paused)
				<-resumed
			}
		}, func() {}}
	})
	check(t, d.Save(ctx, object, id(1), request(1, 10)))
	check(t, os.CopyFS(snapshot, os.DirFS(path)))
	write := d.Heads(object).BeginWrite(ctx, proof.Writer{})
	defer write.End()
	pauses.Store(true)
	_, err := d.StartSave(object, id(2), request(2, 10), host.Real.NewSignal(), nil)
	check(t, err)
	<-paused

	check(t, errors.Join(os.RemoveAll(path), os.Rename(snapshot, path)))
	check(t, openAt(t, path, asItIs).Heads(object).markOpened(ctx, proof.Writer{}))
	signal := host.Real.NewSignal()
	saving, err := d.StartSaveFor(write, object, id(3), request(3, 10), signal, nil)
	close(resumed)
	check(t, err)
	signal.Wait(ctx, host.Forever)
	if _, err := saving.Poll(ctx); !errors.Is(err, ErrOvertaken) {
		t.Fatalf("the save ended with %v, want %v", err, ErrOvertaken)
	}
}

// The write stays paused throughout, and each case leaves it the very log that it has read.
func TestAWriteIsStoppedByTheOpenOfWhateverDirectoryWasAtItsPath(t *testing.T) {
	removeLog := func(path, _ string) error { return os.Remove(filepath.Join(path, fileName)) }
	putLogBack := func(path, snapshot string) error {
		return os.Rename(filepath.Join(snapshot, fileName), filepath.Join(path, fileName))
	}
	remove := func(path, _ string) error { return os.RemoveAll(path) }
	replace := func(path, snapshot string) error { return errors.Join(os.RemoveAll(path), os.Rename(snapshot, path)) }
	for name, c := range map[string]struct {
		before, after func(path, snapshot string) error
	}{
		"without its log": {removeLog, putLogBack},
		"a new one":       {remove, replace},
	} {
		t.Run(name, func(t *testing.T) {
			path, snapshot := filepath.Join(t.TempDir(), "state"), filepath.Join(t.TempDir(), "snapshot")
			open := func(path string) proof.Writer {
				d := openAt(t, path, asItIs)
				defer d.Close()
				return proof.Writer{Number: 1, Nonce: tokensOfAnOpen(t, d)[0]}
			}
			d, anothers := openAt(t, path, asItIs), open(t.TempDir())
			check(t, d.Save(ctx, object, id(1), request(1, 10)))
			check(t, d.Close())
			d = openAt(t, path, asItIs)
			check(t, d.Refresh(ctx))
			write := d.Heads(object).BeginWrite(ctx, proof.Writer{})
			defer write.End()
			check(t, os.CopyFS(snapshot, os.DirFS(path)))
			must.Equal(t, write.IsStoppedBy(anothers, false), false)

			check(t, c.before(path, snapshot))
			own := open(path)
			check(t, c.after(path, snapshot))
			must.Equal(t, write.IsStoppedBy(own, false), true)

			later := d.Heads(object).BeginWrite(ctx, proof.Writer{})
			defer later.End()
			must.Equal(t, later.IsStoppedBy(anothers, false), false)
		})
	}
}

// tokensOfAnOpen makes an Open, and returns the tokens that it has sent.
func tokensOfAnOpen(t *testing.T, d *Directory) (tokens []uint64) {
	check(t, d.Refresh(ctx))
	opening := must.Get(d.Heads(object).BeginOpen(ctx))
	defer opening.End()
	check(t, opening.TakeFence(ctx, func(token uint64) (proof.Writer, error) {
		tokens = append(tokens, token)
		return proof.Writer{Number: uint64(len(tokens))}, nil
	}))
	return tokens
}

// beginAt begins a write in a process of its own.
func beginAt(t *testing.T, path string, heard proof.Writer) *Write {
	d := openAt(t, path, asItIs)
	check(t, d.Refresh(ctx))
	write := d.Heads(object).BeginWrite(ctx, heard)
	t.Cleanup(write.End)
	return &write
}

func needLinux(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has tags for paths, and IDs for lock files")
	}
}

func TestAStandInsOpenStopsTheWritesOfEachDirectoryThatWasAtItsPath(t *testing.T) {
	needLinux(t)
	parent, aside := filepath.Join(t.TempDir(), "parent"), t.TempDir()
	path := filepath.Join(parent, "state")
	var writes []*Write
	for _, name := range []string{"first", "second"} {
		writes = append(writes, beginAt(t, path, proof.Writer{}))
		check(t, os.Rename(parent, filepath.Join(aside, name)))
	}
	beginAt(t, t.TempDir(), proof.Writer{}) // A write at another path costs the Open nothing.
	tokens := tokensOfAnOpen(t, openAt(t, path, asItIs))
	must.Equal(t, len(tokens), 3)
	for i, name := range []string{"first", "second"} {
		check(t, errors.Join(os.RemoveAll(parent), os.Rename(filepath.Join(aside, name), parent)))
		stops := func(token uint64) bool { return writes[i].IsStoppedBy(proof.Writer{Number: 1, Nonce: token}, false) }
		must.Equal(t, slices.ContainsFunc(tokens, stops), true)
		writes[i].End()
	}
	must.Equal(t, len(tokensOfAnOpen(t, openAt(t, path, asItIs))), 1)
}

func TestAFreeLockProvesTheEndOfAnOpenOnlyInItsOwnFile(t *testing.T) {
	needLinux(t)
	path, copied := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	d := openAt(t, path, asItIs)
	check(t, d.Refresh(ctx))
	opening := must.Get(d.Heads(object).BeginOpen(ctx))
	open := proof.Writer{Number: 1, Nonce: d.identity()&proof.TokenDirectory | opening.record.token}
	check(t, os.CopyFS(copied, os.DirFS(path)))
	beside := beginAt(t, path, proof.Writer{})
	check(t, beside.Check(ctx))
	check(t, opening.lock.Close()) // Its process is killed.

	must.Equal(t, beside.IsStoppedBy(open, false), true)
	must.Equal(t, beside.Check(ctx), ErrOvertaken)
	must.Equal(t, beginAt(t, copied, proof.Writer{}).IsStoppedBy(open, false), true)
	must.Equal(t, beginAt(t, path, proof.Writer{}).IsStoppedBy(open, true), false)
}

func TestOnlyANewDirectoryPassesAnOpenWithNoToken(t *testing.T) {
	open := proof.Writer{Number: 2}
	must.Equal(t, beginAt(t, t.TempDir(), proof.Writer{Number: 1}).IsStoppedBy(open, false), true)
	must.Equal(t, beginAt(t, t.TempDir(), proof.Writer{}).IsStoppedBy(open, false), false)
}

func TestTheRecordsOfFailedOpensOutlastARewriteAndEndWithASuccess(t *testing.T) {
	path := t.TempDir()
	recordsInLog := func() int { return len(beginAt(t, path, proof.Writer{}).opens.records) }
	d := openAt(t, path, asItIs)
	check(t, d.Refresh(ctx))
	for range maxOpenRecords + 1 {
		must.Get(d.Heads(object).BeginOpen(ctx)).End()
	}
	check(t, d.Close())
	log := filepath.Join(path, fileName)
	check(t, os.WriteFile(log, append(must.Get(os.ReadFile(log)), "torn"...), 0o600))
	d = openAt(t, path, asItIs)
	check(t, errors.Join(d.Save(ctx, object, id(1), request(1, 10)), d.Close()))
	must.Equal(t, recordsInLog(), maxOpenRecords)

	d = openAt(t, path, asItIs)
	tokensOfAnOpen(t, d)
	check(t, d.Close())
	must.Equal(t, recordsInLog(), 0)
}

func TestAReadOutlastsAnotherProcessCuttingTheLogShort(t *testing.T) {
	path := t.TempDir()
	writer := openAt(t, path, asItIs)
	check(t, errors.Join(writer.Save(ctx, object, id(1), request(1, 10)), writer.Close()))
	log, err := os.OpenFile(filepath.Join(path, fileName), os.O_RDWR, 0)
	check(t, err)
	defer log.Close()
	end, err := log.Seek(0, io.SeekEnd)
	check(t, errors.Join(err, log.Truncate(end+1000))) // A write that found the disk full has left this.

	cut := sync.OnceFunc(func() { _ = log.Truncate(end) })
	expectUnsettled(t, openAt(t, path, func(dir host.Dir) host.Dir { return hookedDir{dir, func() {}, cut} }), "[1]")
}
