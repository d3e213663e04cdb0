package adminrecord

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var (
	firstSeed = flag.Uint64("first", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 12, "how many seeds to run on a directory; a bucket gets a quarter of them")
)

func TestSeveralAdminsAndCrashesLeaveOneHistoryInADirectory(t *testing.T) {
	dir := t.TempDir()
	RunSeeds(t, 1, func(name string) blob.Store { return must.Get(place.Open(filepath.Join(dir, name))) })
}

// RunSeeds has several admins append, claim and move the record. Before any write another admin may run a whole command, and at any write
// the command may die: with the object lost, stored, or stored only later. The checker knows which entries were confirmed.
// It runs one seed in so many, and is exported because a test in this package can't import the bucket's server.
func RunSeeds(t *testing.T, oneIn uint64, open func(name string) blob.Store) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed += oneIn {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &world{T: t, random: rand.New(rand.NewPCG(seed, 0)), stores: map[string]blob.Store{}, confirmed: map[string]uint64{}}
			for i := range 3 {
				store := open(fmt.Sprintf("%d-%d", seed, i))
				w.stores[store.String()], w.places = store, append(w.places, store.String())
			}
			w.run()
		})
	}
}

type world struct {
	*testing.T
	random *rand.Rand
	stores map[string]blob.Store
	places []string
	admins []*pki.Credentials

	// named and mark are what the cluster's map has.
	named string
	mark  *pb.RecordMark
	// Each entry has a word of its own. Confirmed has the number of each whose writer was told of success, and refused has those
	// whose writers were told that they are not stored.
	words     int
	confirmed map[string]uint64
	refused   []string
	// late are writes of dead commands that are still on their way.
	late []func()
	// depth is how many commands are under way. Calm turns the faults off.
	depth int
	calm  bool
}

var errDied = errors.New("the command has died")

// command is one process's way to the stores. Once it has died, it writes nothing more.
type command struct {
	*world
	mu   sync.Mutex // A move copies in parallel.
	dead bool
	// copies counts the writes after the first, and diesAt is the one that is fatal. Which entry that is depends on the scheduler.
	copies, diesAt int
}

type faulty struct {
	blob.Store
	*command
}

func (f faulty) String() string { return f.Store.String() }

func (f faulty) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	var data bytes.Buffer
	must.Do(fill(&data))
	write := func() error { return blob.Put(context.WithoutCancel(ctx), f.Store, name, data.Bytes()) }
	if f.dead {
		return errDied
	}
	if f.copies == 0 && !f.calm && f.depth < 3 && f.random.IntN(3) == 0 {
		f.step()
	}
	f.copies++
	if f.calm || f.copies != f.diesAt {
		return write()
	}
	f.dead = true
	switch f.random.IntN(3) {
	case 0:
		_ = write()
	case 1:
		f.late = append(f.late, func() { _ = write() })
	}
	return errDied
}

// start begins a command of some admin, which dies at one of its first writes, or at none.
func (w *world) start(writes int) (open func(where string) *Record) {
	c, admin := &command{world: w, diesAt: 1 + w.random.IntN(2*writes)}, w.admins[w.random.IntN(len(w.admins))]
	return func(where string) *Record {
		return must.Get(In(func(where string) (blob.Store, error) { return faulty{w.stores[where], c}, nil }, where, admin))
	}
}

func (w *world) run() {
	issuer := must.Get(pki.NewIssuer(time.Now()))
	w.admins = []*pki.Credentials{adminOf(issuer, pki.FirstAdminName), adminOf(issuer, "alice"), adminWithTPMKey(issuer, "bob")}
	w.named, w.calm = w.places[0], true
	w.mark = must.Get(w.start(1)(w.named).Begin(w.Context(), pb.RecordEntry_INIT, new(pb.RecordEntry))).Mark()
	for range 4 {
		w.calm = false
		for range 10 {
			w.step()
		}
		w.calm = true
		w.check()
	}
	for _, write := range w.late {
		write()
	}
	w.check()
	for range 6 {
		w.damage()
	}
}

func (w *world) step() {
	w.depth++
	defer func() { w.depth-- }()
	switch n := w.random.IntN(12); {
	case n == 0 && len(w.late) > 0:
		write := w.late[0]
		w.late = w.late[1:]
		write()
	case n == 1:
		_ = w.move(w.places[w.random.IntN(len(w.places))])
	default:
		w.write(n < 5)
	}
}

func (w *world) write(claims bool) {
	r := w.start(2)(w.named)
	r.Require(w.mark)
	w.words++
	word := fmt.Sprint("word-", w.words)
	e := &pb.RecordEntry{NodeAddresses: []string{word}}
	var added *Entry
	var err error
	if claims {
		var planned *State
		if planned, err = r.Read(w.Context()); err == nil {
			added, err = r.Claim(w.Context(), planned.Head, e)
		}
		if err == nil && !bytes.Equal(added.Previous, planned.Head.Hash) {
			w.Fatalf("the claim of %s does not follow its plan", word)
		}
	} else {
		added, err = r.Append(w.Context(), "", e)
	}
	switch {
	case err == nil:
		w.confirmed[word] = added.Number
		w.noteMark(r.Place(), added.Mark())
	case errors.Is(err, ErrChanged) && claims, errors.Is(err, ErrShort): // The second is an unfinished move.
		w.refused = append(w.refused, word)
	case !errors.Is(err, ErrUnreachable):
		w.Fatalf("%s: %v", word, err)
	}
}

// noteMark updates the map, unless the command dies first.
func (w *world) noteMark(where string, mark *pb.RecordMark) {
	if mark.Compare(w.mark) > 0 && (w.calm || w.random.IntN(4) > 0) {
		w.named, w.mark = where, mark
	}
}

func (w *world) move(to string) error {
	if to == w.named {
		return nil
	}
	open := w.start(3 + len(w.confirmed))
	from, next := open(w.named), open(to)
	from.Require(w.mark)
	if err := new(Keeper).moveEntries(w.Context(), new(pb.ClusterMap), from, next); err != nil {
		return err
	}
	head, err := next.Head(w.Context())
	if err == nil {
		w.noteMark(next.Place(), head.Mark())
	}
	return err
}

// finishMoves does what the errors tell an admin to do.
func (w *world) finishMoves() {
	for {
		last, err := w.start(1)(w.named).lastHere(w.Context())
		must.Do(err)
		if last.MovedTo == "" {
			return
		}
		must.Do(w.move(last.MovedTo))
	}
}

// check reads the record as a restore would: from each place that a backup may name, and with no mark.
func (w *world) check() {
	w.readEverywhere(true)
	w.finishMoves()
	w.write(false)
	w.readEverywhere(false)
}

func (w *world) readEverywhere(mayBeMoving bool) {
	for _, where := range w.places {
		s, err := w.start(1)(where).Read(w.Context())
		if errors.Is(err, ErrAbsent) && where != w.named && where != w.places[0] || errors.Is(err, ErrShort) && mayBeMoving {
			continue
		} else if errors.Is(err, ErrDamaged) && w.hasOnlyAnAbandonedCopy(where) {
			continue
		} else if err != nil {
			w.Fatalf("from %s: %v", where, err)
		}
		var last uint64
		for _, word := range s.NodeAddresses {
			if number, found := w.confirmed[word]; found && number <= last || slices.Contains(w.refused, word) {
				w.Fatalf("from %s: %s was refused, or is out of its order", where, word)
			}
			last = max(last, w.confirmed[word])
		}
		for word := range w.confirmed {
			if !slices.Contains(s.NodeAddresses, word) {
				w.Fatalf("from %s: the confirmed %s is missing", where, word)
			}
		}
	}
}

// hasOnlyAnAbandonedCopy reports whether a place has never had the record's first entry, so that no map or backup can name it.
func (w *world) hasOnlyAnAbandonedCopy(where string) bool {
	held := must.Get(w.start(1)(where).holdings(w.Context(), &Entry{RecordEntry: new(pb.RecordEntry)}))
	return !held.begun && where != w.named && where != w.places[0]
}

// damage spoils one object, up to the marked one, and checks that a read fails. It then puts the object back.
func (w *world) damage() {
	r, store := w.start(1)(w.named), w.stores[w.named]
	r.Require(w.mark)
	contents := func(number uint64) []byte { return must.Get(r.get(w.Context(), 1, number)).object }
	number := 1 + w.random.Uint64N(w.mark.Number)
	if w.random.IntN(3) == 0 {
		number = w.mark.Number
	}
	name, whole := r.objectName(1, number), contents(number)
	spoiled, how := slices.Clone(whole), w.random.IntN(4)
	switch how {
	case 0:
		spoiled = nil
	case 1:
		spoiled = spoiled[:w.random.IntN(len(spoiled))]
	case 2:
		spoiled[w.random.IntN(len(spoiled))] ^= 1 << w.random.IntN(8)
	case 3:
		spoiled = contents(number%w.mark.Number + 1)
	}
	replace := func(data []byte) {
		must.Do(store.Delete(w.Context(), name))
		if data != nil {
			must.Do(blob.Put(w.Context(), store, name, data))
		}
	}
	replace(spoiled)
	if _, err := r.Read(w.Context()); !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrShort) {
		w.Fatalf("damage %d to entry %d of %d gives: %v", how, number, w.mark.Number, err)
	}
	replace(whole)
	must.Get(r.Read(w.Context()))
}
