package store_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

const (
	objects, ids = 5, 8
	retention    = time.Hour
)

// step is one change of a made-up history: a record, or a new fence if its Kind is State.
type step struct {
	proof.Statement
	request string
}

// history has the steps of each entry. The first is empty, as a new leader's is.
var history = func() (entries [][]step) {
	random, last := rand.New(rand.NewPCG(1, 1)), map[string]proof.Statement{}
	entries = make([][]step, 13)
	for index := 2; index < len(entries); index++ {
		for range []int{1, 3, 70}[index%3] { // 70 take more than one row
			object := fmt.Sprint("object-", random.IntN(objects))
			s := step{Statement: proof.Statement{
				Kind: proof.Kind(1 + random.IntN(4)), Object: object, ID: proof.ID{byte(1 + random.IntN(ids))},
				Head: last[object].Head, Fence: last[object].Fence, Index: uint64(index),
			}}
			switch s.Kind {
			case proof.Receipt:
				s.Previous, s.Head.Version = s.Head.Hash, s.Head.Version+1
				s.Head.Hash, s.request = s.Link(), strings.Repeat(fmt.Sprint(object, s.Head.Version), 100)
			case proof.State:
				s.Fence = proof.Writer{Number: s.Fence.Number + 1, Nonce: random.Uint64()}
			default:
				s.Reason = proof.HeadMoved
			}
			entries[index], last[object] = append(entries[index], s), s.Statement
		}
	}
	return entries
}()

// rig is a store, with the log that it may point into.
type rig struct {
	*store.Store
	t                *testing.T
	config           store.Config
	fs               *vfs.MemFS
	full             atomic.Bool // no more tables can be made
	logDir           host.Dir
	log              *wal.Log
	starts           uint64
	bulks            []int // for the starts, in turn
	applied          uint64
	clock, retention time.Duration
}

func newRig(t *testing.T, retention time.Duration) *rig {
	r := &rig{t: t, retention: retention, bulks: []int{math.MaxInt, 0}, fs: vfs.NewCrashableMem(), logDir: must.Get(host.OpenDir(t.TempDir()))}
	r.config = store.Config{
		Dir: "shard", Logger: slog.New(slog.DiscardHandler), Elapsed: func() time.Duration { return r.clock },
		Tune: func(o *pebble.Options) { o.MemTableSize, o.DisableAutomaticCompactions = 1<<20, true },
	}
	must.Do(r.open())
	t.Cleanup(r.close)
	return r
}

func (r *rig) open() (err error) {
	r.log, _, err = wal.Open(r.logDir, 2*host.BlockSize)
	must.Do(err)
	r.config.Log, r.config.FS = r.log.Pins(0), errorfs.Wrap(r.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if r.full.Load() && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	r.config.Bulk = r.bulks[int(r.starts)%len(r.bulks)]
	r.starts++
	if r.Store, err = store.Open(r.config); err == nil {
		r.applied = r.Stored().Index
	}
	return err
}

func (r *rig) close() {
	if r.Store != nil {
		_ = r.Close()
	}
	_ = r.log.Close()
}

// crash loses everything that was not synced.
func (r *rig) crash() {
	r.fs = r.fs.CrashClone(vfs.CrashCloneCfg{})
	r.close()
	r.full.Store(false)
}

func (r *rig) restart() {
	r.crash()
	must.Do(r.open())
}

// apply logs and applies the history up to an entry. Each request is a log entry of its own.
func (r *rig) apply(through uint64) {
	for r.applied < through {
		r.applied++
		logged := &wal.Record{Kind: wal.Reset, Promise: &pb.Promise{LastIndex: r.applied}}
		for _, s := range history[r.applied] {
			logged.Entries = append(logged.Entries, &raftpb.Entry{Data: []byte(s.request)})
		}
		must.Do(r.log.Write(r.starts, []*wal.Record{logged}))
		r.Begin(store.Point{Index: r.applied, Term: 1})
		if r.applied == 1 {
			r.Retain(store.Retention{Contents: r.retention})
		}
		r.SetValue("applied", fmt.Append(nil, r.applied))
		for i, s := range history[r.applied] {
			switch s.Kind {
			case proof.State:
				must.Do(r.SetFence(s.Object, s.Fence))
			case proof.Receipt:
				must.Do(r.Record(&s.Statement, store.Request{Data: []byte(s.request), Place: logged.Places[i], Checksum: store.Checksum([]byte(s.request))}))
			default:
				must.Do(r.Record(&s.Statement, store.Request{}))
			}
		}
	}
}

// checkpoint also collects whatever the log may then drop.
func (r *rig) checkpoint() {
	must.Do(r.Checkpoint()())
	r.log.Stored(0, r.Stored().Index)
	must.Do(r.log.Collect())
}

// holds checks that the store is exactly the history up to an entry. It counts the contents that were dropped.
func (r *rig) holds(through uint64) (dropped int) {
	r.t.Helper()
	type key struct {
		object string
		id     proof.ID
	}
	last, records := map[string]proof.Statement{}, map[key]proof.Statement{}
	for _, steps := range history[:through+1] {
		for _, s := range steps {
			if last[s.Object] = s.Statement; s.Kind != proof.State {
				records[key{s.Object, s.ID}] = s.Statement
			}
		}
	}
	for n := range objects {
		name := fmt.Sprint("object-", n)
		o := must.Get(r.Object(name))
		must.Equal(r.t, o.Head, last[name].Head)
		must.Equal(r.t, o.Fence, last[name].Fence)
		must.Equal(r.t, must.Get(r.ByVersion(name, o.Head.Version+1)).Kind, 0)
		for id := range byte(ids + 2) {
			must.Equal(r.t, must.Get(r.ByID(name, proof.ID{id})).Statement, records[key{name, proof.ID{id}}])
		}
	}
	for _, steps := range history[:through+1] {
		for _, s := range steps {
			if s.Kind != proof.Receipt {
				continue
			}
			found := must.Get(r.ByVersion(s.Object, s.Head.Version))
			must.Equal(r.t, found.Statement, s.Statement)
			if request := must.Get(r.Request(&found)); request == nil && r.retention > 0 && s.Head != last[s.Object].Head {
				dropped++
			} else {
				must.Equal(r.t, string(request), s.request)
			}
		}
	}
	must.Equal(r.t, string(must.Get(r.Value("applied"))), strings.TrimPrefix(fmt.Sprint(through), "0"))
	return dropped
}

func TestEveryRecordIsFoundWhereverItIs(t *testing.T) {
	r := newRig(t, 0)
	for index := uint64(3); index <= 12; index += 3 {
		r.apply(index - 1)
		write := r.Checkpoint()
		r.apply(index)
		r.holds(index) // in both tables, and in Pebble
		must.Do(write())
		r.holds(index)
	}
	r.checkpoint()
	r.restart()
	r.holds(12)
}

func TestStoreReopensExactlyAsOfItsLastCheckpoint(t *testing.T) {
	r := newRig(t, 0)
	r.apply(5)
	r.checkpoint()
	r.apply(9)
	r.restart()
	r.holds(5)

	r.apply(9)
	r.full.Store(true)
	if err := r.Checkpoint()(); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, store.ErrCorrupt) {
		t.Fatalf("a checkpoint on a full disk: %v", err)
	}
	must.Equal(t, r.Stored().Index, 5)
	r.restart()
	r.holds(5)
}

// copyFrom imports up to a number of frames from another store, and reports whether they were all.
func (r *rig) copyFrom(source *rig, frames int) bool {
	snapshot := must.Get(source.Snapshot(r.Stored().Index))
	defer snapshot.Close()
	rows := r.Import()
	for ; frames > 0 && !snapshot.Done(); frames-- {
		must.Do(rows.Add(must.Get(snapshot.Next(2 << 10)))) // so that frames begin within an entry
	}
	if snapshot.Done() {
		must.Do(rows.Finish(snapshot.Point))
	}
	return snapshot.Done()
}

func TestInterruptedTransferLeavesTheStoreAsItWas(t *testing.T) {
	source := newRig(t, 0)
	source.apply(12)
	source.checkpoint()
	for frames := 1; ; frames++ {
		r := newRig(t, 0)
		r.apply(3)
		r.checkpoint()
		done := r.copyFrom(source, frames)
		if !done {
			r.holds(3)
			for _, index := range []uint64{5, 8} {
				r.apply(index)
				r.checkpoint() // which makes the half-copied rows durable too
				r.restart()
				r.holds(index)
			}
			must.Equal(t, r.copyFrom(source, 1000), true)
		}
		r.holds(12)
		r.restart()
		r.holds(12)
		if done {
			must.Equal(t, frames > 5, true)
			return
		}
	}
}

func TestRetentionDropsOnlyContentsThatWereReplacedLongAgo(t *testing.T) {
	r := newRig(t, retention)
	next := func(after time.Duration) int {
		r.clock += after
		r.apply(r.applied + 1)
		r.checkpoint()
		return r.holds(r.applied)
	}
	r.apply(5)
	must.Equal(t, next(0), 0)
	must.Equal(t, next(retention-1), 0)
	r.clock += 100 * retention // time for which it is down doesn't count
	r.restart()
	must.Equal(t, next(0), 0)
	early := next(1)
	if late := next(retention); early == 0 || late <= early {
		t.Errorf("dropped %d, and then %d", early, late)
	}
	r.restart()
	copied := newRig(t, retention)
	copied.copyFrom(r, 1000)
	must.Equal(t, copied.holds(r.applied), r.holds(r.applied))
}

func TestDamageIsReportedAndNeverAnswered(t *testing.T) {
	rewrite := func(r *rig, change func([]byte) []byte) {
		for _, name := range must.Get(r.fs.List("shard")) {
			if path := "shard/" + name; strings.HasSuffix(name, ".sst") {
				data := change(must.Get(io.ReadAll(must.Get(r.fs.Open(path)))))
				must.Get(must.Get(r.fs.Create(path, vfs.WriteCategoryUnspecified)).Write(data))
			}
		}
	}
	segments := func(r *rig, change func([]byte) []byte) {
		for _, name := range must.Get(r.logDir.List()) {
			must.Do(host.WriteFile(r.logDir, name, change(must.Get(host.ReadFile(r.logDir, name)))))
		}
	}
	flip := func(b []byte) []byte { b[len(b)/10] ^= 1; return b }
	cut := func(b []byte) []byte { return b[:len(b)/4] }
	for name, damage := range map[string]func(*rig){
		"flipped tables":   func(r *rig) { rewrite(r, flip) },
		"cut tables":       func(r *rig) { rewrite(r, cut) },
		"flipped segments": func(r *rig) { segments(r, flip) },
		"cut segments":     func(r *rig) { segments(r, cut) },
		"no segments":      func(r *rig) { r.logDir = must.Get(host.OpenDir(t.TempDir())) },
	} {
		r := newRig(t, 0)
		r.apply(12)
		r.checkpoint()
		r.crash()
		damage(r)
		err := r.open()
		if err == nil {
			var snapshot *store.Snapshot
			for snapshot, err = r.Snapshot(0); err == nil && !snapshot.Done(); {
				_, err = snapshot.Next(1 << 20)
			}
		}
		if !errors.Is(err, store.ErrCorrupt) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// reopenWith writes a row behind the store's back.
func (r *rig) reopenWith(key, value []byte) error {
	r.crash()
	db := must.Get(pebble.Open("shard", &pebble.Options{FS: r.fs, Logger: quiet{pebble.DefaultLogger}}))
	must.Do(errors.Join(db.Set(key, value, nil), db.Flush(), db.Close()))
	return r.open()
}

func TestNewerFormatIsRefusedAndNotTakenForDamage(t *testing.T) {
	err := newRig(t, 0).reopenWith([]byte("a"), []byte{store.Format + 1, 1, 1})
	must.Fail(t, err, fmt.Sprint("has format ", store.Format+1))
	must.Equal(t, errors.Is(err, store.ErrCorrupt), false)
}

// Any row, from a peer or on the disk, gives answers or a report of damage.
func FuzzRows(f *testing.F) {
	receipt := proof.Statement{Kind: proof.Receipt, Object: "object-0", ID: proof.ID{1}, Head: proof.Head{Version: 1}}
	second := "\x00\x00\x00\x00\x00\x00\x80\x00" // the position of entry 2
	f.Add([]byte("r"+second), wal.AppendSized(nil, receipt.AppendBody(nil)))
	f.Add([]byte("p"+second), []byte{1, 1, 0, 20, 5, 4, 1, 2, 3, 4})
	f.Add([]byte("hobject-0"), append([]byte{1, 9, 0, 1, 1}, make([]byte, 48)...))
	f.Add([]byte("g"+second+second), []byte(second+second))
	f.Add([]byte{}, []byte{})
	f.Fuzz(func(t *testing.T, key, value []byte) {
		r := newRig(t, 0)
		r.apply(2)
		r.checkpoint()
		if err := r.Import().Add([]*pb.Transfer_Row{{Key: key, Value: value}}); err != nil && !errors.Is(err, store.ErrBadRow) {
			t.Fatal(err)
		}
		if len(key) == 0 || r.reopenWith(key, value) != nil { // Pebble holds no empty key
			return
		}
		for _, s := range history[2] {
			_, byID := r.ByID(s.Object, s.ID)
			found, byVersion := r.ByVersion(s.Object, s.Head.Version)
			_, request := r.Request(&found)
			for _, err := range []error{byID, byVersion, request} {
				if err != nil && !errors.Is(err, store.ErrCorrupt) {
					t.Fatal(err)
				}
			}
		}
	})
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}
