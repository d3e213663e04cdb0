package intent

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func expectAbandoned(t *testing.T, d *Directory, want ...proof.ID) {
	t.Helper()
	if got, err := d.Abandoned(ctx, object); err != nil || !slices.Equal(got, want) {
		t.Errorf("the abandoned intents are %v, want %v (%v)", got, want, err)
	}
}

func TestAnIntentIsAbandonedOnceItsProcessHasEnded(t *testing.T) {
	w := machine.NewWorld(t, 1)
	disk := w.NewDisk("state")
	sender := w.NewMachine("sender").Start(pki.Identity{}, func(p *machine.Process) {
		d := open(p, disk)
		check(t, d.Save(ctx, object, id(9), request(9, 5)))
		d.Settle(object, id(9))
		host.Sleep(ctx, p, time.Second) // It lets go of its first number.
		check(t, errors.Join(d.Save(ctx, object, id(1), request(1, 5)), d.Save(ctx, "other", id(2), request(2, 5))))
		host.Sleep(ctx, p, time.Hour)
	})
	run(t, w, func(p *machine.Process) {
		host.Sleep(ctx, p, time.Minute)
		expectAbandoned(t, open(p, disk))

		disk.Damage(fileName, func(b []byte) []byte { return append(b, 1) }) // The next write rewrites the log.
		closed := open(p, disk)
		check(t, errors.Join(closed.Save(ctx, object, id(3), request(3, 5)), closed.Close()))
		expectAbandoned(t, open(p, disk), id(3))

		w.After(0, sender.Kill)
		host.Sleep(ctx, p, time.Second)
		expectAbandoned(t, open(p, disk), id(1), id(3))
	})
}

// settlingDir has an intent's process settle it and end, just as another asks whether it is running.
type settlingDir struct {
	host.Dir
	settle func()
}

func (d settlingDir) IsNumberLocked(beside string, n uint64) (bool, error) {
	d.settle()
	return d.Dir.IsNumberLocked(beside, n)
}

func TestAnIntentThatIsSettledDuringTheQuestionIsNotAbandoned(t *testing.T) {
	path := t.TempDir()
	sender := openPath(path)
	check(t, sender.Save(ctx, object, id(1), request(1, 5)))
	asker := New(host.Real, cluster, func() (host.Dir, error) {
		return settlingDir{host.DirAt(path), func() { sender.Settle(object, id(1)); check(t, sender.Close()) }}, nil
	})
	expectAbandoned(t, asker)
	check(t, asker.Close())
}

func TestProcessesThatAskTogetherNeverTakeEachOtherForTheSender(t *testing.T) {
	path := t.TempDir()
	sender := openPath(path)
	check(t, errors.Join(sender.Save(ctx, object, id(1), request(1, 5)), sender.Close()))
	var askers sync.WaitGroup
	for range 8 {
		askers.Go(func() {
			d := openPath(path)
			defer d.Close()
			for range 500 {
				expectAbandoned(t, d, id(1))
			}
		})
	}
	askers.Wait()
}

func TestABusyWriterGivesWayToAnotherProcess(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk, done := w.NewDisk("state"), false
		busy, other := open(p, disk), open(p, disk)
		group := host.NewGroup(p)
		group.Go(func() {
			for n := 0; !done; n++ {
				check(t, busy.Save(ctx, "busy", id(n), request(n, 5)))
				busy.Settle("busy", id(n))
			}
		})
		host.Sleep(ctx, p, 500*time.Millisecond)
		brief, _ := p.WithTimeout(time.Second)
		check(t, other.Save(brief, object, id(1), request(1, 5)))
		host.Sleep(ctx, p, 500*time.Millisecond)
		other.Settle(object, id(1))
		check(t, other.Close())
		expectUnsettled(t, open(p, disk.Copy()), "[]")
		done = true
		group.Wait()
	})
}

func TestTheSideFilesOfThePreviousReleaseAreMerged(t *testing.T) {
	w := machine.NewWorld(t, 1)
	run(t, w, func(p *machine.Process) {
		disk := w.NewDisk("state")
		d := open(p, disk)
		for n := 1; n <= 3; n++ {
			check(t, d.Save(ctx, object, id(n), request(n, 5)))
		}
		prove(d, 7)
		check(t, d.Close())
		one, two, acknowledged := id(1), id(2), append(make([]byte, headsSize-1), 1)
		records := appendRecord(appendRecord(nil, kindSettled, object, one[:]), kindHeads, object, acknowledged)
		check(t, host.WriteFile(p.Dir(disk), "settled-00000000000000ab.log", records))
		check(t, host.WriteFile(p.Dir(disk), fmt.Sprintf("settled-02%016x%x.name", proof.Locate(object), two[:]), nil))
		for range 2 {
			d = open(p, disk)
			expectUnsettled(t, d, "[3]")
			proven, _ := d.Heads(object).Get()
			if check(t, d.Close()); proven.Version != 0 || len(disk.Names()) != 1 {
				t.Errorf("the proven version is %d, and the files are %v", proven.Version, disk.Names())
			}
		}
	})
}

// The gateway of release 0.3 wrote these records after three commits, and no record tells them from those of a reconcile.
func TestNoCursorOfAnEarlierReleaseIsTheCommands(t *testing.T) {
	const earlierCursor kind = 6
	first, second := New(host.Real, cluster, nil), New(host.Real, cluster, nil)
	first.apply(kindHeads, object, append(appendHead(appendHead(nil, head(3)), head(5)), 0, 0, 0, 0))
	first.apply(earlierCursor, object, append(appendHead(nil, head(3)), 0, 0, 0, 0))
	if cursor := first.Heads(object).Mark().Head; cursor.Version != 0 {
		t.Errorf("reconcile would skip the versions up to %v, which it has never printed", cursor)
	}
	first.apply(kindCursor, object, append(appendHead(nil, head(4)), 0, 0, 0, 0))
	if scan(rewritten(t, first), second.apply); second.Heads(object).Mark().Head != head(4) {
		t.Errorf("the cursor is %v", second.Heads(object).Mark().Head)
	}
}
