package intent

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// smallDir is a real directory whose files have only so much room between them.
type smallDir struct {
	host.Dir
	room int64
	// noInodes makes it refuse every new file.
	noInodes bool
	// copyOnWrite makes an overwrite need room too.
	copyOnWrite bool
}

func (d *smallDir) used() (bytes int64) {
	names, _ := d.List()
	for _, name := range names {
		if info, err := os.Stat(filepath.Join(d.String(), name)); err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

func (d *smallDir) Open(name string) (host.File, error) {
	f, err := d.Dir.Open(name)
	return smallFile{f, d}, err
}

func (d *smallDir) Create(name string) (host.File, error) {
	if d.noInodes {
		return nil, syscall.ENOSPC
	}
	f, err := d.Dir.Create(name)
	return smallFile{f, d}, err
}

type smallFile struct {
	host.File
	dir *smallDir
}

func (f smallFile) Sync() error { return nil }

func (f smallFile) Truncate(size int64) error {
	return f.File.(interface{ Truncate(int64) error }).Truncate(size)
}

func (f smallFile) WriteAt(b []byte, offset int64) (int, error) {
	size, _ := f.Size()
	if f.dir.copyOnWrite && offset < size && f.dir.used()+int64(len(b)) > f.dir.room {
		return 0, syscall.ENOSPC
	}
	if fits := size + f.dir.room - f.dir.used() - offset; fits < int64(len(b)) {
		_, _ = f.File.WriteAt(b[:max(fits, 0)], offset)
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(b, offset)
}

func (d *smallDir) client() *Directory {
	return New(host.Real, cluster, func() (host.Dir, error) { return d, nil })
}

func TestGarbageNeverFillsASmallDiskForGood(t *testing.T) {
	disk := &smallDir{Dir: host.DirAt(t.TempDir()), room: 200 << 10}
	d := disk.client()
	check(t, d.Save(ctx, object, id(1), request(1, 100)))
	prove(d, 7)
	if d.Save(ctx, object, id(2), request(2, 300<<10)) == nil {
		t.Fatal("an intent fitted that is larger than the disk")
	}
	if used := disk.used(); used > 1<<10 {
		t.Errorf("the failed save has left %d bytes", used)
	}
	for n := range 300 {
		check(t, d.Save(ctx, "other", id(n), request(n, 3000)))
		d.Settle("other", id(n))
	}
	check(t, d.Close())

	d = disk.client()
	expectUnsettled(t, d, "[1]")
	if proven, _ := d.Heads(object).Get(); proven != head(7) {
		t.Errorf("the proven head is %v", proven)
	}
}

// An older release may have left the disk like this.
func TestALogThatHasFilledItsDiskTakesIntentsAgain(t *testing.T) {
	for name, garbage := range map[string][]byte{
		"a torn intent": appendRecord(nil, kindIntent, object, request(9, 300<<10))[:200<<10],
		"settled intents": func() (b []byte) {
			for n := 10; n < 210; n++ {
				b = change{key: key{object, id(n)}, saved: saved{request: request(n, 1000)}}.appendTo(b)
				b = change{key: key{object, id(n)}}.appendTo(b)
			}
			return b
		}(),
	} {
		t.Run(name, func(t *testing.T) {
			log := change{key: key{object, id(1)}, saved: saved{request: request(1, 100)}}.appendTo(appendHeader(nil, Format, cluster, 1))
			disk := &smallDir{Dir: host.DirAt(t.TempDir()), room: int64(len(log) + len(garbage))}
			check(t, host.WriteFile(disk.Dir, fileName, append(log, garbage...)))
			reader, d := disk.client(), disk.client()
			expectUnsettled(t, reader, "[1]")
			check(t, d.Save(ctx, object, id(2), request(2, 1000)))
			check(t, d.Close())
			expectUnsettled(t, reader, "[1 2]")
		})
	}
}

func TestACutKeepsProofsIfNoNewLogFollows(t *testing.T) {
	disk := &smallDir{Dir: host.DirAt(t.TempDir()), room: 1 << 20}
	d := disk.client()
	check(t, d.Save(ctx, object, id(1), request(1, 100)))
	for n := range 5 {
		check(t, d.Save(ctx, "other", id(n), request(n, 30_000)))
		d.Settle("other", id(n))
	}
	prove(d, 7)
	check(t, d.Close())

	disk.room, disk.noInodes, d = disk.used(), true, disk.client()
	_ = d.Save(ctx, "other", id(9), request(9, 1000)) // Either result is right.
	_ = d.Close()
	if disk.used() >= disk.room {
		t.Fatal("the log has not been cut")
	}
	d = disk.client()
	expectUnsettled(t, d, "[1]")
	if proven, _ := d.Heads(object).Get(); proven != head(7) {
		t.Errorf("the proven head is %v", proven)
	}
}

func TestGarbageIsFreedWhereAnOverwriteNeedsRoom(t *testing.T) {
	disk := &smallDir{Dir: host.DirAt(t.TempDir()), room: 1 << 20, copyOnWrite: true}
	d := disk.client()
	for n := range 5 {
		check(t, d.Save(ctx, object, id(n), request(n, 30_000)))
		d.Settle(object, id(n))
	}
	prove(d, 7)
	check(t, d.Close())

	disk.room, d = disk.used(), disk.client()
	check(t, d.Save(ctx, object, id(9), request(9, 1000)))
	check(t, d.Close())
	d = disk.client()
	expectUnsettled(t, d, "[9]")
	if proven, _ := d.Heads(object).Get(); proven != head(7) {
		t.Errorf("the proven head is %v", proven)
	}
}

func TestACutLosesNoIntentAndRevivesNone(t *testing.T) {
	save := func(n int) change { return change{key: key{object, id(n)}, saved: saved{request: request(n, 10)}} }
	drop := func(n int) change { return change{key: key{object, id(n)}} }
	log, d := appendHeader(nil, Format, cluster, 1), New(host.Real, cluster, nil)
	for _, c := range []change{save(1), drop(1), save(2), save(3), drop(2), save(4), save(5), drop(4), drop(5), save(6), drop(6)} {
		log = c.appendTo(log)
	}
	scan(log[headerSize:], d.apply)
	cuts := map[int64]bool{}
	for limit := range int64(len(log)) {
		cut, after := d.state.cutPoint(log, limit), New(host.Real, cluster, nil)
		scan(log[headerSize:cut], after.apply)
		if cuts[cut] = true; len(after.state.intents) != 1 || after.state.intents[save(3).key].request == nil {
			t.Fatalf("a cut at %d leaves %v", cut, after.state.intents)
		}
	}
	if len(cuts) != 3 {
		t.Errorf("the log is cut at %v, want two places and its end", cuts)
	}
}

func TestAFullDiskWithoutTheDirectoryCanBeRead(t *testing.T) {
	d := New(host.Real, cluster, func() (host.Dir, error) { return nil, syscall.ENOSPC })
	check(t, d.Ready(ctx))
	if d.Save(ctx, object, id(1), request(1, 1)) == nil {
		t.Error("an intent was saved without a directory")
	}
}

func TestAnIntentCanBeSavedAgainAtTheLimit(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		d := open(p, w.NewDisk("state"))
		check(t, d.Save(ctx, object, id(1), request(1, 100)))
		d.state.intentBytes = maxIntentBytes // This stands for many other intents.
		if d.Save(ctx, object, id(2), request(2, 1)) == nil {
			t.Error("a new intent was saved beyond the limit")
		}
		check(t, d.Save(ctx, object, id(1), request(1, 100)))
		check(t, d.Save(ctx, object, id(1), request(1, 110))) // The next attempt may be a little longer.
	})
}

func TestABurstThatOverfillsTheDiskLeavesRoomForItsRepeats(t *testing.T) {
	disk := &smallDir{Dir: host.DirAt(t.TempDir()), room: 2400 << 10}
	d := disk.client()
	defer d.Close()
	const size = 100 << 10
	for n := range 20 {
		check(t, d.Save(ctx, object, id(n), request(n, size)))
	}
	for n := range 20 {
		d.Settle(object, id(n))
	}
	var savers sync.WaitGroup
	for n := 20; n < 80; n++ {
		signal := host.Real.NewSignal()
		saving, err := d.StartSave(object, id(n), request(n, size), signal, nil)
		check(t, err)
		savers.Go(func() {
			signal.Wait(ctx, host.Forever)
			if _, err := saving.Poll(ctx); err == nil {
				d.Settle(object, id(n))
			}
		})
	}
	savers.Wait()
	for n := 20; n < 80; n++ {
		check(t, d.Save(ctx, object, id(n), request(n, size)))
		d.Settle(object, id(n))
	}
}
