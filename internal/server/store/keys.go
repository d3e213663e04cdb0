package store

import (
	"bytes"
	"encoding/binary"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Format numbers the store's format. Numbers in keys are big-endian.
//
//	a                            format, then the index and term of the last entry that the store holds, then a summary (applied.go)
//	b                            the position up to which history has been collected
//	c position                   the request that a receipt committed, with its sealed contents
//	d                            the position up to which a retention has swept
//	e                            the store's age
//	f                            the seed of the index of IDs
//	g segment                    the first and last positions with pointers into that segment of the log
//	h name                       modified, then an object's head, fence, head's position and highest ID, and a 1 if it is deleted,
//	                             or else its part of its author's live bytes, if it has one (live.go)
//	                             A name that starts with 0xff is an opener's (proof/opener.go). Only feature level 4 has those.
//	i slot position              a list that finds records by their IDs (index.go)
//	m position                   the age at which the store first held all before that position, then perhaps the term of the entry before it
//	n name                       the same as the s row, in other files (values.go)
//	p position                   pointers to the requests of a chunk of records, in place of c rows
//	r position                   up to chunkRecords records of one entry, each a link back and a body (author.go, missing.go).
//	                             One that was dropped has no body, and a superseded refusal says when that was (superseded.go).
//	s name                       modified, then a value of the state machine's own
//	t                            nothing that is still read: release 0.5 has its own form of the x row here
//	u                            the key at which the scrub goes on
//	v locator version position   nothing: finds the receipt of a milestone
//	w                            the revision of the root key for which the values have been purged (purge.go)
//	x                            the last hash that the shard has kept, then the position up to which it has dropped the contents above that
//	y                            the last key that the scrub reads of the kind of row that it is at
//
// A locator is an object's hash, which two objects can share; the record has the name.
// Modified is the index of the entry that last changed the row.
//
// Rows with a position are facts that never change, but may be dropped. A transfer that was cut short can leave some
// that lie beyond the store's index, so look-ups pass over those.
const Format = pb.StoreFormat

const (
	appliedRow     = 'a'
	collectedRow   = 'b'
	contentsRow    = 'c'
	sweptRow       = 'd'
	ageRow         = 'e'
	seedRow        = 'f'
	pinRow         = 'g'
	markRow        = 'm'
	secondValueRow = 'n'
	pointersRow    = 'p'
	objectRow      = 'h'
	idRow          = 'i'
	recordsRow     = 'r'
	valueRow       = 's'
	scrubRow       = 'u'
	versionRow     = 'v'
	purgedRow      = 'w'
	splitOffRow    = 'x'
	scrubLimitRow  = 'y'
)

// MaxRecords is the most records that one entry can make.
const MaxRecords = 1 << 14

const chunkRecords = 32

// position is a record's place: its entry's index, and its number among that entry's records.
type position uint64

func firstOf(index uint64) position { return position(index * MaxRecords) }
func (p position) index() uint64    { return uint64(p) / MaxRecords }
func (p position) chunk() position  { return p - p%chunkRecords }

func (p position) appendTo(b []byte) []byte { return binary.BigEndian.AppendUint64(b, uint64(p)) }
func (p position) key(row byte) []byte      { return p.appendTo(append(make([]byte, 0, 9), row)) }

// positionIn reads the position that ends a key.
func positionIn(key []byte) position { return position(binary.BigEndian.Uint64(key[len(key)-8:])) }

// isPositioned reports whether a row is of a kind, and has a position for the rest of its key.
func isPositioned(row *pb.Transfer_Row, kind byte) bool {
	return len(row.Key) == len(position(0).key(0)) && row.Key[0] == kind
}

// keyAfter returns the least key above one.
func keyAfter(key []byte) []byte { return append(bytes.Clone(key), 0) }

func namedKey(row byte, name string) []byte { return append([]byte{row}, name...) }

// modifiedIn reads the start of an object's row, or of that of a state machine's value.
func modifiedIn(row []byte) uint64 { return wal.NewCursor(row).Number() }

// namedValue is the rest of such a row.
func namedValue(row []byte) []byte {
	in := wal.NewCursor(row)
	in.Number()
	return in.Rest()
}

// Point is an entry of the log.
type Point struct{ Index, Term uint64 }

// Object is what decides an object's next transaction.
type Object struct {
	Head   proof.Head
	Fence  proof.Writer
	headAt position // This is the position of the head's receipt.
	// highestID has a record, and no higher ID does. Most new IDs are above it, and need no look-up.
	highestID proof.ID
	locator   uint64
	// Deleted is set while the head is a deletion.
	Deleted bool
	// These are the head's livePart, which would not fit here as a struct.
	liveUnits  uint16
	liveAuthor uint32
}

// Locator is proof.Locate of the object's name.
func (o *Object) Locator() uint64 { return o.locator }

// MayHave reports whether an ID may have a record. If not, ByID would find none.
func (o *Object) MayHave(id proof.ID) bool { return id.Compare(o.highestID) <= 0 }

func (o *Object) appendTo(b []byte) []byte {
	for _, n := range [...]uint64{uint64(o.Head.Version), uint64(o.Fence.Epoch), o.Fence.Number, o.Fence.Nonce, uint64(o.headAt)} {
		b = binary.AppendUvarint(b, n)
	}
	if b = append(append(b, o.Head.Hash[:]...), o.highestID[:]...); o.Deleted {
		b = append(b, 1)
	} else if o.liveUnits != 0 {
		b = o.livePart().appendTo(b)
	}
	return b
}

func parseObject(name string, value []byte) (o Object, err error) {
	o.locator = proof.Locate(name)
	in := wal.NewCursor(value)
	o.Head.Version = proof.Version(in.Number())
	o.Fence = proof.Writer{Epoch: uint32(in.Number()), Number: in.Number(), Nonce: in.Number()}
	o.headAt = position(in.Number())
	size := len(o.Head.Hash) + len(o.highestID)
	switch tail := len(in.Rest()) - size; {
	case tail == 1 && in.Rest()[size] == 1:
		o.Deleted = true
	case tail == livePartSize:
		o.setLivePart(parseLivePart(in.Rest()[size:]))
	case tail != 0:
		return o, corrupt("an object's row is malformed")
	}
	o.Head.Hash, o.highestID = proof.Hash(in.Rest()), proof.ID(in.Rest()[len(o.Head.Hash):])
	return o, nil
}

// changes reports whether a row is of a kind that later entries overwrite.
func changes(key []byte) bool { return key[0] == objectRow || key[0] == valueRow }

// firstOpener is the least key of an opener's row.
var firstOpener = namedKey(objectRow, "\xff")

// endOfFile returns the least key that shares no file with one. Openers outnumber the objects and seldom change,
// so they lie apart, where no compaction of the heads rewrites them.
func endOfFile(key []byte) []byte {
	last := lastInFile(key[0])
	if last == objectRow && bytes.Compare(key, firstOpener) < 0 {
		return firstOpener
	}
	return []byte{last + 1}
}

// lastInFile returns the last kind of row that may share a file with one kind. Those whose keys only rise, and that are many,
// have files of their own, which move down Pebble's levels without being rewritten, unless they are small (merge.go).
// The others share, since each file costs an fsync.
func lastInFile(kind byte) byte {
	switch {
	case kind < contentsRow:
		return collectedRow
	case sweptRow <= kind && kind <= objectRow:
		return objectRow
	case valueRow <= kind && kind <= scrubLimitRow:
		return scrubLimitRow
	}
	return kind
}
