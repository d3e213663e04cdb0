package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Census is what the rows of a whole store hold.
type Census struct {
	Objects, Receipts, Closures int
	Lost                        int               // This counts the versions whose contents could not be read.
	Gaps                        []Gap             // These are those versions.
	Missing                     []MissingVersions // Not even the receipts of these could be read.
	NewestMillis                int64             // This is the date of the last record.
	LastVerdict                 uint64            // No later entry has decided an ID.
	Values                      map[string][]byte // These are the state machine's values.
	// VersionOf returns an object's last version, or 0. It holds about 100 bytes for each object, until it is dropped.
	VersionOf func(object string) proof.Version
}

// Gap is a version whose row of contents has a placeholder.
type Gap struct {
	Key, Object string
	Index       uint64 // This is the index of the entry that made it.
	Chunk       Chunk
	Binding     proof.Hash
}

// EntryOfContents returns the index of the entry that made a row, if that holds contents.
func EntryOfContents(row *pb.Transfer_Row) (uint64, bool) {
	if !isPositioned(row, contentsRow) {
		return 0, false
	}
	return positionIn(row.Key).index(), true
}

// Rows returns the rows of a Snapshot since 0, one at a time, and then io.EOF.
type Rows func() (*pb.Transfer_Row, error)

// nameHash stands for an object's name, in less room.
type nameHash [16]byte

func hashName(object string) nameHash {
	sum := sha256.Sum256([]byte(object))
	return nameHash(sum[:])
}

type chainEnd struct {
	position
	head        proof.Head
	hasContents bool
}

// Check makes sure that rows make a whole store: each chain is linked from the horizon to its object's head, each
// head has its contents or a placeholder, and all contents are those of their receipts. It reads the same rows twice, side by side.
func Check(rows, again Rows, matches func(receipt *proof.Statement, request []byte) bool) (Census, error) {
	c := checker{Census: Census{Values: map[string][]byte{}}, ends: map[nameHash]chainEnd{}, again: again, matches: matches}
	c.VersionOf = func(object string) proof.Version { return c.ends[hashName(object)].head.Version }
	var horizon position
	c.contents, c.err = again()
	for c.err == nil || errors.Is(c.err, io.EOF) {
		row, err := rows()
		switch {
		case errors.Is(err, io.EOF):
			err = c.finish(horizon)
			return c.Census, err
		case err != nil:
		case len(row.Key) == 0, !changes(row.Key) && len(row.Key) != len(position(0).key(0)):
			err = ErrBadRow
		case row.Key[0] == recordsRow:
			err = eachRecord(row.Key, row.Value, c.record)
		case row.Key[0] == objectRow:
			err = c.object(string(row.Key[1:]), row.Value)
		case string(row.Key) == string(namedKey(valueRow, retentionName)):
			var r Retention
			r, err = parseRetention(row.Value)
			horizon = firstOf(r.Horizon)
		case row.Key[0] == valueRow:
			NoteValue(c.Values, row)
		}
		if err != nil {
			return c.Census, err
		}
	}
	return c.Census, c.err
}

// NoteValue adds a row to the state machine's values, if it is one.
func NoteValue(values map[string][]byte, row *pb.Transfer_Row) {
	if len(row.Key) > 0 && row.Key[0] == valueRow {
		values[string(row.Key[1:])] = bytes.Clone(namedValue(row.Value))
	}
}

// IsOfObject reports whether a row has a head, a record or contents, and not one of the state machine's own values.
func IsOfObject(row *pb.Transfer_Row) bool { return len(row.Key) > 0 && row.Key[0] != valueRow }

type checker struct {
	Census
	ends     map[nameHash]chainEnd
	lastGap  position // This is the position of the last receipt that lacks the one before it.
	missing  []Found
	again    Rows
	contents *pb.Transfer_Row // This is the next row of contents. All other rows follow those.
	chunk    position
	requests map[position][]byte // These are the requests of that chunk.
	matches  func(*proof.Statement, []byte) bool
	err      error
}

// request returns a receipt's, or nil. The contents of one chunk come in any order.
func (c *checker) request(at position) []byte {
	if at.chunk() != c.chunk {
		c.chunk, c.requests = at.chunk(), map[position][]byte{}
	}
	for c.err == nil && isPositioned(c.contents, contentsRow) && positionIn(c.contents.Key).chunk() <= c.chunk {
		c.requests[positionIn(c.contents.Key)] = c.contents.Value
		c.contents, c.err = c.again()
	}
	return c.requests[at]
}

func (c *checker) record(r *Found) {
	if !r.isLink() {
		c.count(r, false)
		return
	}
	name := hashName(r.Object)
	end, request := c.ends[name], c.request(r.position)
	switch {
	case r.Kind != Missing && request != nil && !isPlaceholder(request) && !c.matches(&r.Statement, request):
		c.err = fmt.Errorf("the contents of version %d of %q are not those of its receipt", r.Head.Version, r.Object)
	case r.previous != end.position:
		c.lastGap = r.position
	case r.Kind != Missing && r.Previous != end.head.Hash || r.First != end.head.Version+1:
		c.err = fmt.Errorf("the chain of %q breaks at version %d", r.Object, r.Head.Version)
	}
	if r.Kind == Missing {
		c.missing = append(c.missing, *r)
	}
	c.count(r, isPlaceholder(request))
	c.ends[name] = chainEnd{position: r.position, head: r.Head, hasContents: request != nil || r.Kind == Missing}
}

func (c *checker) object(name string, row []byte) error {
	o, err := parseObject(name, namedValue(row))
	if err != nil || o.Head.Version == 0 {
		return err
	}
	end := c.ends[hashName(name)]
	if end.head != o.Head || end.position != o.headAt || !end.hasContents {
		return fmt.Errorf("the head of %q lacks its receipt or its contents", name)
	}
	c.Objects++
	return nil
}

func (c *checker) finish(horizon position) error {
	for _, r := range c.missing {
		r.withinHorizon(horizon)
		c.Missing = append(c.Missing, MissingVersions{r.Object, r.First, r.Head.Version})
	}
	slices.SortFunc(c.Missing, func(a, b MissingVersions) int {
		return cmp.Or(strings.Compare(a.Object, b.Object), cmp.Compare(a.First, b.First))
	})
	if c.lastGap != 0 && c.lastGap >= horizon {
		return fmt.Errorf("a receipt of entry %d lacks the one before it", c.lastGap.index())
	}
	if c.Objects != len(c.ends) {
		return fmt.Errorf("%d objects have receipts, and only %d a head", len(c.ends), c.Objects)
	}
	return nil
}

// Counter takes the census of rows that need no Check, since an Assembler has made them.
type Counter struct {
	Census
	// placeholders has the positions of those whose receipts have yet to come.
	placeholders map[position]bool
}

// NewCounter returns one that has seen no row.
func NewCounter() *Counter {
	return &Counter{Census: Census{Values: map[string][]byte{}}, placeholders: map[position]bool{}}
}

// Count takes the next row. It keeps no part of that.
func (c *Counter) Count(row *pb.Transfer_Row) error {
	switch row.Key[0] {
	case contentsRow:
		if isPlaceholder(row.Value) {
			c.placeholders[positionIn(row.Key)] = true
		}
	case recordsRow:
		return eachRecord(row.Key, row.Value, c.countRecord)
	case objectRow:
		o, err := parseObject(string(row.Key[1:]), namedValue(row.Value))
		if err == nil && o.Head.Version > 0 {
			c.Objects++
		}
		return err
	default:
		NoteValue(c.Values, row)
	}
	return nil
}

func (c *Counter) countRecord(r *Found) {
	c.count(r, c.placeholders[r.position])
	delete(c.placeholders, r.position)
	if r.Kind == Missing {
		c.Missing = append(c.Missing, MissingVersions{strings.Clone(r.Object), r.First, r.Head.Version})
	}
}

// count adds a record. If it is lost, it has a placeholder for contents.
func (c *Census) count(r *Found, lost bool) {
	c.LastVerdict = max(c.LastVerdict, r.position.index())
	if r.Kind != Missing {
		c.NewestMillis = r.TimeMillis
	}
	if r.Kind == proof.Closure {
		c.Closures++
	}
	if r.Kind != proof.Receipt {
		return
	}
	if c.Receipts++; lost {
		c.Lost++
		c.Gaps = append(c.Gaps, Gap{string(r.position.key(contentsRow)), strings.Clone(r.Object), r.position.index(), Chunk(r.position.chunk()), r.Binding})
	}
}
