package store

import (
	"context"
	"encoding/binary"
	"math"
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An author's live bytes are the sizes of the heads that it has committed, as they would be without compression. Each object's row has its head's part.
// The sums are in memory only, since a split takes objects away without touching their rows.

// liveUnit is what sizes are rounded up to, so that a head's part fits in the spare bytes of a cached object.
const liveUnit = 64

// livePart is what a head adds to its author's live bytes. It is zero for a deletion, and for a head whose record has no author.
type livePart struct {
	units uint16
	// author is a hash. The few names that share one are told apart as twins.
	author uint32
}

const livePartSize = 6

func newLivePart(author string, size int) livePart {
	return livePart{uint16(min((size+liveUnit-1)/liveUnit, math.MaxUint16)), AuthorHash(author)}
}

func (p livePart) bytes() int64 { return int64(p.units) * liveUnit }

func (p livePart) appendTo(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(b, p.units), p.author)
}

func parseLivePart(b []byte) livePart {
	return livePart{binary.BigEndian.Uint16(b), binary.BigEndian.Uint32(b[2:])}
}

func (o *Object) livePart() livePart { return livePart{o.liveUnits, o.liveAuthor} }

func (o *Object) setLivePart(p livePart) { o.liveUnits, o.liveAuthor = p.units, p.author }

// liveSums are the live bytes of each author, among the objects of a range of hashes.
type liveSums struct {
	first, last uint64
	byAuthor    map[uint32]int64
	largest     int64             // No sum has been above this.
	twins       map[uint32]*twins // These are the hashes whose authors are told apart.
	uncounted   map[uint32]*twins // These are the ones that wait for the next count.
	counting    bool
}

// liveCounter keeps those sums. It needs only the lock of the memtables.
type liveCounter struct {
	*memtables
	heads interface {
		Object(name string) (Object, error)
		List(prefix, after string, limit int) ([]Named, error)
		eachObject(visit func(*Object))
	}
	records interface {
		ByVersion(object string, version proof.Version) (Found, error)
	}

	live        *liveSums    // This is nil until CountLive is called.
	largestLive atomic.Int64 // This is live.largest, for those without the lock.
}

func (l *liveSums) add(author uint32, bytes int64) {
	if sum := l.byAuthor[author] + bytes; sum == 0 {
		delete(l.byAuthor, author)
	} else {
		l.byAuthor[author], l.largest = sum, max(l.largest, sum)
	}
}

func (l *liveSums) covers(o *Object) bool {
	return o.liveUnits != 0 && l.first <= o.locator && o.locator <= l.last
}

func (l *liveSums) count(o *Object) {
	if l.covers(o) {
		l.add(o.liveAuthor, o.livePart().bytes())
	}
}

// partOf returns the part of a receipt whose request has some size.
func partOf(receipt *proof.Statement, size int) livePart {
	if receipt.Author == "" || receipt.Deletes() {
		return livePart{}
	}
	return newLivePart(receipt.Author, size)
}

// replaceHead gives an object the part of its new head. The caller holds the lock.
func (l *liveCounter) replaceHead(o *Object, receipt *proof.Statement, size int) {
	part, old := partOf(receipt, size), o.livePart()
	if l.live != nil && l.live.twins != nil {
		l.live.twins[old.author].replace(receipt.Object, twinHead{})
		l.live.twins[part.author].replace(receipt.Object, twinHead{receipt.Author, part.bytes()})
	}
	if o.setLivePart(part); part != old && l.live != nil {
		l.live.add(old.author, -old.bytes())
		l.live.add(part.author, part.bytes())
		if l.live.largest > l.largestLive.Load() {
			l.largestLive.Store(l.live.largest)
		}
	}
}

// CountLive starts to keep the live bytes of the objects in a range of hashes, unless the store does so already.
// It is for the replica's goroutine. Rows that can't be read count for nothing, and whoever needs them finds the damage.
func (l *liveCounter) CountLive(first, last uint64) {
	l.mu.Lock()
	counted := l.live != nil && l.live.first == first && l.live.last == last
	l.mu.Unlock()
	if counted {
		return
	}
	sums := &liveSums{first: first, last: last, byAuthor: map[uint32]int64{}}
	l.heads.eachObject(sums.count)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.live = sums
	l.largestLive.Store(sums.largest)
}

// LiveAbove reports whether an author's live bytes would rise, to above a limit, if it committed a request of some size
// to an object. If so, it returns what they are now.
func (l *liveCounter) LiveAbove(limit int64, author, object string, size int) (live int64, above bool) {
	if l.largestLive.Load()+int64(size)+liveUnit <= limit {
		return 0, false
	}
	part, own := newLivePart(author, size), true
	l.mu.Lock()
	if l.live != nil {
		live = l.live.byAuthor[part.author]
		if t := l.live.twins[part.author]; t.counted() {
			live, own = t.share(live, author, object)
		}
	}
	l.mu.Unlock()
	rise := part.bytes()
	if live+rise <= limit {
		return live, false
	}
	if o, err := l.heads.Object(object); err == nil && own && o.liveAuthor == part.author {
		rise -= o.livePart().bytes()
	}
	return live, rise > 0 && live+rise > limit
}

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
func (l *liveCounter) TellApart(ctx context.Context, author string, start func(count func())) bool {
	l.mu.Lock()
	sums, hash := l.live, AuthorHash(author)
	if sums == nil || sums.twins[hash].counted() {
		l.mu.Unlock()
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
		l.mu.Unlock()
		return false
	}
	asked := sums.uncounted
	sums.counting, sums.uncounted = true, map[uint32]*twins{}
	l.mu.Unlock()
	start(func() { l.countTwins(ctx, sums, asked) })
	return false
}

// countTwins reads the receipts of some hashes' heads. Those that can't be read stay the first author's, and whoever needs them finds the damage.
func (l *liveCounter) countTwins(ctx context.Context, sums *liveSums, asked map[uint32]*twins) {
	const page = 16 << 10
	for after, more := "", true; more && ctx.Err() == nil; {
		rows, err := l.heads.List("", after, page)
		for i := range rows {
			o := &rows[i]
			t := asked[o.liveAuthor]
			if after = o.Name; t == nil || !sums.covers(&o.Object) || ctx.Err() != nil {
				continue
			}
			if receipt, err := l.records.ByVersion(o.Name, o.Head.Version); err == nil && receipt.Author != "" {
				l.mu.Lock()
				if !t.replaced[o.Name] {
					t.set(o.Name, twinHead{receipt.Author, o.livePart().bytes()})
				}
				l.mu.Unlock()
			}
		}
		more = err == nil && len(rows) == page
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, t := range asked {
		t.replaced = nil
	}
	sums.counting = false
}
