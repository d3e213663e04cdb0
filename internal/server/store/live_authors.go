package store

import (
	"context"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Authors whose names have one hash are twins. The rows can't tell their heads apart, so their receipts have to.
// That is done only before an author is refused, and only in memory.

// AuthorHash is what an object's row has of its head's author.
func AuthorHash(name string) uint32 { return uint32(xxhash.Sum64String(name)) }

// twins divides the live bytes of one hash. The first author has all that no other has.
type twins struct {
	first string
	// heads has the other authors' heads, by object, and sums has their bytes, by author.
	heads map[string]twinHead
	sums  map[string]int64
	// replaced has the objects that have got a new head since the count began. It is nil once that has ended.
	replaced map[string]bool
}

type twinHead struct {
	author string
	bytes  int64
}

// set notes an object's head. One with no bytes is not of this hash.
func (t *twins) set(object string, head twinHead) {
	if old, ok := t.heads[object]; ok {
		t.sums[old.author] -= old.bytes
		delete(t.heads, object)
	}
	if head.bytes != 0 && head.author != t.first {
		head.author = strings.Clone(head.author)
		t.heads[strings.Clone(object)] = head
		t.sums[head.author] += head.bytes
	}
}

// replace follows a new head. The twins may be nil.
func (t *twins) replace(object string, head twinHead) {
	if t == nil {
		return
	}
	if t.set(object, head); t.replaced != nil {
		t.replaced[strings.Clone(object)] = true
	}
}

func (t *twins) counted() bool { return t != nil && t.replaced == nil }

// share returns an author's part of the hash's live bytes, and whether an object's head is that author's if it has that hash.
func (t *twins) share(all int64, author, object string) (live int64, own bool) {
	head, other := t.heads[object]
	if author != t.first {
		return t.sums[author], head.author == author
	}
	for _, sum := range t.sums {
		all -= sum
	}
	return all, !other
}

// TellApart has LiveAbove count an author's heads apart from those of its twins, and reports whether it does by now.
// If not, and no count is under way, it passes start one, which reads the disk, and is to be run on another goroutine.
// Each count serves all who have asked by then, so that many authors cost few passes over the rows.
func (s *Store) TellApart(ctx context.Context, author string, start func(count func())) bool {
	s.mu.Lock()
	sums, hash := s.live, AuthorHash(author)
	if sums == nil || sums.twins[hash].counted() {
		s.mu.Unlock()
		return true
	}
	if sums.twins == nil {
		sums.twins, sums.uncounted = map[uint32]*twins{}, map[uint32]*twins{}
	}
	if sums.twins[hash] == nil {
		t := &twins{first: strings.Clone(author), heads: map[string]twinHead{}, sums: map[string]int64{}, replaced: map[string]bool{}}
		sums.twins[hash], sums.uncounted[hash] = t, t
	}
	if sums.counting {
		s.mu.Unlock()
		return false
	}
	asked := sums.uncounted
	sums.counting, sums.uncounted = true, map[uint32]*twins{}
	s.mu.Unlock()
	start(func() { s.countTwins(ctx, sums, asked) })
	return false
}

// countTwins reads the receipts of some hashes' heads. Those that can't be read stay the first author's, and whoever needs them finds the damage.
func (s *Store) countTwins(ctx context.Context, sums *liveSums, asked map[uint32]*twins) {
	const page = 16 << 10
	for after, more := "", true; more && ctx.Err() == nil; {
		rows, err := s.List("", after, page)
		for i := range rows {
			o := &rows[i]
			t := asked[o.liveAuthor]
			if after = o.Name; t == nil || !sums.covers(&o.Object) || ctx.Err() != nil {
				continue
			}
			if receipt, err := s.ByVersion(o.Name, o.Head.Version); err == nil && receipt.Author != "" {
				s.mu.Lock()
				if !t.replaced[o.Name] {
					t.set(o.Name, twinHead{receipt.Author, o.livePart().bytes()})
				}
				s.mu.Unlock()
			}
		}
		more = err == nil && len(rows) == page
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range asked {
		t.replaced = nil
	}
	sums.counting = false
}
