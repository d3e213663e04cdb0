package store

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Only two things change an object: a record, and the opening of a session, which moves the fence and leaves no record.
// Every record states the fence. So an earlier row and the records since give the present row, unless a session came last.
// The earlier store then has to say what that did (replica/rehearse.go).
// A refusal that has been dropped makes no difference, since a later record has its ID.

// forwarded is an object on its way from an earlier store's entry to the snapshot's.
type forwarded struct {
	Object
	*pb.Patch_Earlier
	modified uint64           // This is the entry of its last record since, or 0.
	receipt  *proof.Statement // This is the last receipt since, or nil.
}

// bringForward returns the rows, by key, of those earlier heads that the records make certain. A nil row does not exist.
func (s *Snapshot) bringForward(p *pb.Patch) map[string][]byte {
	objects, rows := map[string]*forwarded{}, map[string][]byte{}
	for _, e := range p.Earlier {
		if len(e.Key) == 0 {
			return nil
		}
		name := string(e.Key[1:])
		if o, err := parseObject(name, namedValue(e.Row)); err == nil || len(e.Row) == 0 {
			objects[name] = &forwarded{Object: o, Patch_Earlier: e}
		}
	}
	from := firstOf(p.Index + 1)
	_ = s.store.db.use(func(*pebble.DB) error { // After an error, fewer rows are certain.
		if collected, err := getPosition(s.snapshot, collectedRow); err != nil || collected > from || p.Index >= s.Index {
			return err
		}
		err := scan(s.snapshot, from.key(recordsRow), firstOf(s.Index+1).key(recordsRow), func(key, row []byte) error {
			return eachRecord(key, row, func(r *Found) {
				if o := objects[r.Object]; o != nil {
					o.follow(&r.Statement, r.position)
					if o.modified = r.position.index(); r.Kind == proof.Receipt {
						o.receipt = new(r.Statement)
					}
				}
			})
		})
		if err != nil {
			return err
		}
		for _, o := range objects {
			if o.takeRehearsed(); o.modified == 0 && o.Opened == 0 {
				rows[string(o.Key)] = o.Row
			} else if o.modified > o.Opened && s.restoreLivePart(o) {
				rows[string(o.Key)] = o.appendTo(binary.AppendUvarint(nil, o.modified))
			}
		}
		return nil
	})
	return rows
}

// takeRehearsed leaves no doubt about the object's sessions, if the earlier store has applied them, and agrees with the records.
func (o *forwarded) takeRehearsed() {
	r := o.Rehearsed
	if r == nil || r.Modified < o.modified {
		return
	}
	if r.Modified != 0 {
		theirs, err := parseObject("", r.Row)
		if err != nil || theirs.Head != o.Head || theirs.highestID != o.highestID {
			return
		}
		o.Fence, o.modified = theirs.Fence, r.Modified
	}
	o.Opened = 0
}

// Scratch returns a second view of a store that is open only for reading, to which entries can be applied in memory. It is never closed.
func (s *Store) Scratch() (*Store, error) {
	if !s.readOnly {
		return nil, errors.New("the store is in use")
	}
	scratch := &Store{db: s.db, readOnly: true, log: s.log, maxObjects: defaultObjects}
	if err := s.db.use(scratch.loadSeed); err != nil {
		return nil, err
	}
	return scratch, scratch.load()
}

// Rehearsed says what the entries that were applied to a Scratch have made of an object.
func (s *Store) Rehearsed(name string) *pb.Patch_Rehearsed {
	s.mu.Lock()
	defer s.mu.Unlock()
	if o := s.objects.find(name); o != nil && o.modified > s.stored.Index {
		return &pb.Patch_Rehearsed{Modified: o.modified, Row: o.appendTo(nil)}
	}
	return new(pb.Patch_Rehearsed)
}

// restoreLivePart gives an object the live bytes of its new head, if it has one. It fails if the size of that is not known.
func (s *Snapshot) restoreLivePart(o *forwarded) bool {
	if o.receipt == nil {
		return true
	}
	contents, _ := contentsAt(s.snapshot, s.log, o.headAt, readPointedOrLost) // After an error there are none.
	size := len(contents)
	if isPlaceholder(contents) {
		size = parsePlaceholder(o.headAt.key(contentsRow), contents).size
	}
	o.setLivePart(partOf(o.receipt, size))
	return size > 0 || o.receipt.Author == ""
}
