// Package adminrecord keeps what admins have done where the loss of the cluster can't erase it: in a directory or a bucket.
//
// The record is a series of numbered objects. Each is signed by an admin, has the hash of the one before, and is made by a Create
// that fails if its number is taken. So any number of admins write one history with no lock. Nodes never touch it.
//
// Invariants:
//   - An entry is never changed or removed, and no number is left out.
//   - A writer has verified the entry that it follows. So an entry vouches for all before it, even those of a CA that has been replaced.
//   - The cluster's map, and so each backup, has the mark of an entry. A record that lacks that entry is refused.
//
// entry.go has the objects, state.go what they add up to, and sync.go how the cluster's access log gets into the record.
package adminrecord

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/operator/place"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// None of these errors means that nothing has happened.
var (
	// ErrUnnamed means that nothing says where the record is. A cluster of release 0.5 has none.
	ErrUnnamed = errors.New("no place is named for the record")
	// ErrUnreachable means that the place has failed a call. After a write, the entry may be stored all the same.
	ErrUnreachable = errors.New("cannot be reached")
	// ErrAbsent means that the place has no entry of this cluster. It may be a disk that is not mounted.
	ErrAbsent = errors.New("is not there")
	// ErrDamaged means that an entry is missing, altered or forged.
	ErrDamaged = errors.New("is damaged")
	// ErrShort means that the place lacks an entry that the cluster or a backup has seen. It is an old copy, or was rolled back.
	ErrShort = errors.New("lacks entries")
	// ErrOtherCA means that the last entry is not of this admin's CA.
	ErrOtherCA = errors.New("goes on under another CA")
	// ErrRevoked means that the record has the revocation of this admin.
	ErrRevoked = errors.New("says that this admin has been revoked")
	// ErrChanged means that another entry has taken the number. This one is not stored.
	ErrChanged = errors.New("has changed meanwhile")
	// ErrReplaced means that the entry is about a cluster which a restore has replaced. It is not stored.
	ErrReplaced = errors.New("says that a restore has replaced this cluster")
)

// Record is one cluster's record, as one admin sees it. It belongs to one goroutine.
type Record struct {
	// AnyCA makes this admin take, and vouch for, entries of a CA other than its own. Only an admin's explicit choice may set it.
	AnyCA bool
	// Progress, unless it is nil, is called from any goroutine whenever the place has answered. A record may take any time to read.
	Progress func()

	store blob.Store
	// open opens the place to which the record has moved.
	open  func(where string) (blob.Store, error)
	admin *pki.Credentials
	seen  []*pb.RecordMark
	// listed is where the place ended when it was last read, or nil if that has failed or not been tried.
	listed *pb.RecordMark
	// timeout bounds each write. It is 0 if only the context does.
	timeout time.Duration
}

// Open returns the record in a place. The time-out is for each wait for that place. It uses no network and makes nothing.
func Open(where string, admin *pki.Credentials, timeout time.Duration) (*Record, error) {
	if where == "" {
		return nil, ErrUnnamed
	}
	r, err := In(func(where string) (blob.Store, error) { return place.OpenShared(where, timeout) }, where, admin)
	if err == nil {
		r.timeout = timeout
	}
	return r, err
}

// In is Open with the caller's own stores.
func In(open func(where string) (blob.Store, error), where string, admin *pki.Credentials) (*Record, error) {
	store, err := open(where)
	if err != nil {
		return nil, fmt.Errorf("the record at %s %w: %w", where, ErrUnreachable, err)
	}
	return &Record{store: store, open: open, admin: admin}, nil
}

func (r *Record) progress() {
	if r.Progress != nil {
		r.Progress()
	}
}

// Place is where the record is, after any move that a read has followed.
func (r *Record) Place() string { return r.store.String() }

// Require makes every later read fail with ErrShort unless the record has an entry. The mark may be nil.
func (r *Record) Require(mark *pb.RecordMark) {
	if mark != nil {
		r.seen = append(r.seen, mark)
	}
}

// fail words one of the package's errors. The cause is not wrapped, since a missing file or a time-out means something else to callers.
func (r *Record) fail(kind error, format string, args ...any) error {
	return fmt.Errorf("the record at %s %w: %s", r.Place(), kind, fmt.Sprintf(format, args...))
}

// objectName sorts by series and number. A folder has at most 1,000 entries, so that a listing from a mark reads few names.
func (r *Record) objectName(series uint32, number uint64) string {
	return fmt.Sprintf("%s/%04d/%06d/%03d", r.admin.CA.FileTag(), series, number/1000, number%1000)
}

// end returns the series and the number of the last object, or zeros. It lists only those from a mark on, which may be nil.
// It does not look for gaps, since a listing may miss an object that is made meanwhile, and yet show the next.
func (r *Record) end(ctx context.Context, from *pb.RecordMark) (*pb.RecordMark, error) {
	last := new(pb.RecordMark)
	if err := r.list(ctx, from, func(series uint32, number uint64) { last.Series, last.Number = series, number }); err != nil {
		return nil, err
	}
	return last, nil
}

// list visits the entries in order, from a mark on, which may be nil.
func (r *Record) list(ctx context.Context, from *pb.RecordMark, visit func(series uint32, number uint64)) error {
	prefix, after := r.admin.CA.FileTag()+"/", ""
	if from != nil {
		after = r.objectName(from.Series, from.Number-1)
	}
	for object, err := range r.store.List(ctx, prefix, after) {
		if err != nil {
			return r.fail(ErrUnreachable, "%v", err)
		}
		r.progress()
		var series uint32
		var thousands, rest uint64
		_, _ = fmt.Sscanf(object.Name[len(prefix):], "%d/%d/%d", &series, &thousands, &rest) // Any other file fails the comparison.
		if number := 1000*thousands + rest; number > 0 && object.Name == r.objectName(series, number) {
			visit(series, number)
		}
	}
	return nil
}

// get reads one entry, and verifies all that it says of itself.
func (r *Record) get(ctx context.Context, series uint32, number uint64) (*Entry, error) {
	name := r.objectName(series, number)
	file, err := r.store.Open(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, r.fail(ErrDamaged, "%s is missing", name)
	} else if err != nil {
		return nil, r.fail(ErrUnreachable, "%v", err)
	}
	defer file.Close()
	object, err := io.ReadAll(io.LimitReader(file, maxObject+1))
	if err != nil {
		return nil, r.fail(ErrUnreachable, "%v", err)
	}
	r.progress()
	e, err := parseEntry(object, r.admin.CA)
	if errors.Is(err, errNewerFormat) {
		return nil, fmt.Errorf("the record at %s: %w", r.Place(), err)
	} else if err != nil {
		return nil, r.fail(ErrDamaged, "%s %v", name, err)
	}
	if e.Series != series || e.Number != number {
		return nil, r.fail(ErrDamaged, "%s holds entry %d", name, e.Number)
	}
	return e, nil
}

// lastHere returns the last entry in this place, once it has found the marks there.
func (r *Record) lastHere(ctx context.Context) (*Entry, error) {
	var newest *pb.RecordMark
	for _, mark := range r.seen {
		if mark.Compare(newest) > 0 {
			newest = mark
		}
	}
	end, err := r.end(ctx, newest)
	if err == nil && end.Number == 0 && newest != nil {
		end, err = r.end(ctx, nil)
	}
	r.listed = end
	if err != nil {
		return nil, err
	}
	if end.Number == 0 {
		return nil, r.fail(ErrAbsent, "it has no entry under %s/", r.admin.CA.FileTag())
	}
	last, err := r.get(ctx, end.Series, end.Number)
	if err != nil || last.MovedTo != "" {
		return last, err
	}
	for _, mark := range r.seen {
		if err := r.checkMark(ctx, mark, last); err != nil {
			return nil, err
		}
	}
	return last, nil
}

// checkMark passes a mark of an earlier series, since the later one says by its origin that it may lack anything.
func (r *Record) checkMark(ctx context.Context, mark *pb.RecordMark, last *Entry) (err error) {
	if mark.Series < last.Series {
		return nil
	}
	if mark.Compare(last.Mark()) > 0 {
		return r.fail(ErrShort, "it ends with %s, and %s has been seen", r.objectName(last.Series, last.Number), r.objectName(mark.Series, mark.Number))
	}
	marked := last
	if mark.Number < last.Number {
		if marked, err = r.get(ctx, mark.Series, mark.Number); err != nil {
			return err
		}
	}
	if !bytes.Equal(marked.Hash, mark.Hash) {
		return r.fail(ErrShort, "%s is not the entry that has been seen, so this is a copy that went its own way", r.objectName(mark.Series, mark.Number))
	}
	return nil
}

// last follows any moves, and returns the last entry. It does not say whether that one's CA is to be trusted.
func (r *Record) last(ctx context.Context) (*Entry, error) {
	for moved := (*pb.RecordMark)(nil); ; {
		last, err := r.lastHere(ctx)
		switch {
		case moved != nil && (errors.Is(err, ErrAbsent) || err == nil && last.Mark().Compare(moved) <= 0):
			return nil, r.fail(ErrShort, "its move to this place is unfinished, or the place is not mounted. Repeat: ledgerlock record move")
		case err != nil || last.MovedTo == "":
			return last, err
		}
		store, err := r.open(last.MovedTo)
		if err != nil {
			return nil, r.fail(ErrUnreachable, "it has moved: %v", err)
		}
		from := *r
		r.store, r.listed, moved = store, nil, last.Mark()
		r.Require(moved)
		if err := r.finishStoppedMove(ctx, &from, last); err != nil {
			return nil, err
		}
	}
}

// Head returns the last entry. Its work does not grow with the record, if a recent mark is required.
func (r *Record) Head(ctx context.Context) (*Entry, error) {
	last, err := r.last(ctx)
	if err != nil || r.admin.CA.Key().Equal(last.CA()) {
		return last, err
	}
	s, err := r.Read(ctx) // Only the whole record tells whether this admin's CA has yet to make its first entry.
	if err != nil {
		return nil, err
	}
	return s.Head, nil
}

// readsAtOnce is how many objects are being fetched at a time.
const readsAtOnce = 32

// Read verifies the whole record, and returns what it adds up to.
func (r *Record) Read(ctx context.Context) (*State, error) {
	last, err := r.last(ctx)
	if err != nil {
		return nil, err
	}
	return r.readUpTo(ctx, last)
}

// ReadUnmarked is Read for whatever the place has, even if that lacks the required marks. It must not be taken for the whole record.
func (r *Record) ReadUnmarked(ctx context.Context) (*State, error) {
	unmarked := *r
	unmarked.seen = nil
	return unmarked.Read(ctx)
}

// readUpTo is Read for the entries in this place, of which the last has been read.
func (r *Record) readUpTo(ctx context.Context, last *Entry) (*State, error) {
	entries := make([]*Entry, last.Number)
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(readsAtOnce)
	for i := 0; i < len(entries)-1 && ctx.Err() == nil; i++ {
		readers.Go(func() (err error) {
			entries[i], err = r.get(ctx, last.Series, uint64(i+1))
			return err
		})
	}
	cut := context.Cause(ctx)
	if err := readers.Wait(); err != nil {
		return nil, err
	} else if cut != nil {
		return nil, r.fail(ErrUnreachable, "%v", cut)
	}
	entries[len(entries)-1] = last
	s, err := Fold(entries)
	if err != nil {
		return nil, r.fail(ErrDamaged, "%v", err)
	}
	if !r.AnyCA && !s.admits(r.admin.CA) {
		return nil, r.fail(ErrOtherCA, "use a profile of the newest CA. If that CA is not yours, shut its holder out of the place, and run: ledgerlock record restart")
	}
	if s.Revokes(r.admin.Identity) {
		return nil, r.fail(ErrRevoked, "use another admin's profile")
	}
	return s, nil
}

// Listed reports whether the last reading has seen where the place ends, even if it has then failed.
func (r *Record) Listed() bool { return r.listed != nil }

// Begin makes the first entry of a series, and returns it. It fails with ErrChanged if the place has this cluster's record already,
// unless the origin is LOSS. That series comes after those of the required marks, and after every one that the last reading has seen.
// It fails with ErrChanged if another has been begun since that reading, so it never hides one that its caller knows nothing of.
func (r *Record) Begin(ctx context.Context, origin pb.RecordEntry_Origin, e *pb.RecordEntry) (_ *Entry, err error) {
	if !r.Listed() {
		if r.listed, err = r.end(ctx, nil); err != nil {
			return nil, err
		}
	}
	series := r.listed.Series
	for _, mark := range r.seen {
		series = max(series, mark.Series)
	}
	if origin == pb.RecordEntry_LOSS {
		series = max(series, 1) // The lost one had a number, even if nothing names it.
	} else if series > 0 {
		return nil, r.fail(ErrChanged, "it has been begun already")
	}
	// Two admins may know of different series. Each takes every number on the way to its own, so they meet at the first.
	for skipped := r.listed.Series + 1; skipped <= series; skipped++ {
		if _, err := r.put(ctx, &pb.RecordEntry{Origin: origin, Series: skipped, Number: 1, Serving: new(e.GetServing()), MovedTo: e.MovedTo}); err != nil {
			return nil, err
		}
	}
	e = e.CloneVT()
	e.Origin, e.Series, e.Number, e.Serving = origin, series+1, 1, new(e.GetServing())
	return r.put(ctx, e)
}

// Claim adds an entry just after another, and returns it. It fails with ErrChanged if anything has been added since.
// The earlier entry must be the head of a State that this admin has read, or one that it has written since.
func (r *Record) Claim(ctx context.Context, after *Entry, e *pb.RecordEntry) (*Entry, error) {
	e = e.CloneVT()
	e.Series, e.Number, e.Previous = after.Series, after.Number+1, after.Hash
	if e.Serving == nil {
		e.Serving = new(after.GetServing())
	}
	if e.Access == nil {
		e.Access = after.Access
	}
	return r.put(ctx, e)
}

// Append adds an entry about the cluster that a restore with this tag has made, after whatever others have added.
// The empty tag is that of the cluster that init made. It fails with ErrReplaced unless that cluster may serve.
func (r *Record) Append(ctx context.Context, serving string, e *pb.RecordEntry) (*Entry, error) {
	for {
		head, err := r.ownHead(ctx)
		if err == nil {
			err = r.checkServing(head, serving)
		}
		if err != nil {
			return nil, err
		}
		added, err := r.Claim(ctx, head, e)
		if !errors.Is(err, ErrChanged) {
			return added, err
		}
	}
}

// ownHead is Head for an admin who is about to write. One who can be revoked must know that the record does not say so.
func (r *Record) ownHead(ctx context.Context) (*Entry, error) {
	if !r.admin.Identity.Revocable() {
		return r.Head(ctx)
	}
	s, err := r.Read(ctx)
	if err != nil {
		return nil, err
	}
	return s.Head, nil
}

func (r *Record) checkServing(head *Entry, serving string) error {
	if head.GetServing() != serving {
		return r.fail(ErrReplaced, "use the profile that the last restore wrote, and stop this cluster's machines")
	}
	return nil
}

// put signs and stores an entry that has its number.
func (r *Record) put(ctx context.Context, e *pb.RecordEntry) (*Entry, error) {
	signed, err := signEntry(e, r.admin)
	if err != nil {
		return nil, err
	}
	if err := r.storeEntry(ctx, signed); err != nil {
		return nil, err
	}
	r.seen = []*pb.RecordMark{signed.Mark()} // It vouches for the earlier marks.
	return signed, nil
}

// create makes an object, within the time-out.
func (r *Record) create(ctx context.Context, name string, data []byte) error {
	if r.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, r.timeout, link.Timeoutf("timed out after %s", r.timeout))
		defer cancel()
	}
	err := blob.Put(ctx, r.store, name, data)
	if err == nil {
		r.progress()
	}
	return err
}

// storeEntry makes an entry's object durable. It succeeds if that very entry is there already.
func (r *Record) storeEntry(ctx context.Context, e *Entry) error {
	err := r.create(ctx, r.objectName(e.Series, e.Number), e.object)
	if err == nil {
		return nil
	} else if !errors.Is(err, fs.ErrExist) {
		return r.fail(ErrUnreachable, "%v", err)
	}
	found, err := r.get(ctx, e.Series, e.Number)
	if err == nil && !bytes.Equal(found.Hash, e.Hash) {
		err = r.fail(ErrChanged, "%s has added entry %d", found.Author, found.Number)
	}
	return err
}
