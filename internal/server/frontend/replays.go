package frontend

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// A replayed request can change no verdict, but it would be charged to its client's quota. So a node takes a datagram only once,
// as RFC 8446, section 8, does for early data: it must be dated near the node's time, and after the node's start,
// and the node remembers the nonces of all such dates.

// dates says which a node accepts at one moment.
type dates struct {
	now time.Time
	// started is the first whole second of the node's run. An earlier run may have taken any request from before it.
	started time.Time
}

func datesAt(now time.Time, running time.Duration) dates {
	return dates{now, now.Add(-running).Truncate(time.Second).Add(time.Second)}
}

func (d dates) accept(date time.Time) bool {
	return !date.Before(d.started) && date.Sub(d.now).Abs() <= datagram.Window
}

// advice is a date that is accepted.
func (d dates) advice() time.Time {
	if d.now.Before(d.started) {
		return d.started
	}
	return d.now
}

const (
	// A filter has the nonces of filterSpan of dates. A replay has its original's date, so one filter decides.
	filterSpan = 10 * time.Second
	// There are more filters than the accepted dates can fall in.
	filters = int64(2*datagram.Window/filterSpan) + 2
	// A filter is so many hash tables, each with its own lock. One starts with leastSlots, and doubles when three quarters are taken.
	// So a filter has room for 6 million copies, in 64 MiB, and a quiet node's takes next to nothing.
	filterTables, leastSlots, mostSlots = 1 << 8, 1 << 4, 1 << 15
)

// A filter that one client had filled would stop everyone's datagrams. So a secret key picks a nonce's place, and a name may add
// only noncesOfName to a filter, after which it is sent to TLS. Names share nameCounts counts, by a secret hash.
const noncesOfName, nameCounts = 1 << 17, 1 << 12

// replays are the filters. A replay may come from any address, so all loops share them.
//
// They keep 68 bits for each copy of a request. A Bloom filter is smaller, but each new datagram that it takes for a replay
// makes its call 200 ms late. See journal/socket-to-log.md.
type replays struct {
	filters  [filters]atomic.Pointer[filter]
	scramble cipher.Block
	nameSeed uint64 // This is odd.
}

type filter struct {
	span   int64 // This counts filterSpans since 1970.
	byName [nameCounts]atomic.Uint32
	tables [filterTables]nonceTable
}

// nonceTable is a hash table with linear probing. A slot is 0, or has a copy's hash above a bit for each of its parts that has come.
// So the parts of a copy share one miss of the processor's cache.
type nonceTable struct {
	mu    sync.Mutex
	slots []uint64 // Their number is a power of two.
	taken int
}

func newReplays() *replays {
	var key [16]byte
	rand.Read(key[:])
	scramble, _ := aes.NewCipher(key[:]) // It fails only for a key of another size.
	return &replays{scramble: scramble, nameSeed: host.Random() | 1}
}

// novelty is what a filter says of a datagram.
type novelty int

const (
	isNew novelty = iota
	seenBefore
	overShare // The filter is full, or the name may add no more, so it can't tell.
)

// add notes a part of an accepted date from a name. Scratch is any block that the caller owns.
func (r *replays) add(date time.Time, name string, part *datagram.Part, scratch *[aes.BlockSize]byte) novelty {
	f := r.filterFor(date)
	count := &f.byName[xxhash.Sum64String(name)*r.nameSeed>>32%nameCounts]
	if count.Load() >= noncesOfName {
		return overShare
	}
	*scratch = [aes.BlockSize]byte{}
	copy(scratch[:], part.Copy[:])
	r.scramble.Encrypt(scratch[:], scratch[:])
	found := f.tables[int(scratch[8])%filterTables].add(binary.LittleEndian.Uint64(scratch[:])>>datagram.MaxParts, part.Index)
	if found == isNew {
		count.Add(1) // A replay does not count, or anyone who had recorded a datagram could use its name's share up.
	}
	return found
}

func (t *nonceTable) add(hash uint64, part int) novelty {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isFull() && len(t.slots) < mostSlots {
		t.grow()
	}
	slot := t.slotOf(hash)
	switch {
	case *slot&(1<<part) != 0:
		return seenBefore
	case *slot == 0 && t.isFull():
		return overShare
	case *slot == 0:
		t.taken++
	}
	*slot |= hash<<datagram.MaxParts | 1<<part
	return isNew
}

func (t *nonceTable) isFull() bool { return t.taken >= len(t.slots)/4*3 }

// slotOf returns the slot that has a hash, or else the free one where it belongs.
func (t *nonceTable) slotOf(hash uint64) *uint64 {
	for i := hash; ; i++ {
		if slot := &t.slots[i&uint64(len(t.slots)-1)]; *slot == 0 || *slot>>datagram.MaxParts == hash {
			return slot
		}
	}
}

func (t *nonceTable) grow() {
	old := t.slots
	t.slots = make([]uint64, max(2*len(old), leastSlots))
	for _, slot := range old {
		if slot != 0 {
			*t.slotOf(slot >> datagram.MaxParts) = slot
		}
	}
}

func (r *replays) filterFor(date time.Time) *filter {
	span := date.Unix() / int64(filterSpan/time.Second)
	for slot := &r.filters[span%filters]; ; {
		f := slot.Load()
		if f != nil && f.span == span {
			return f
		}
		slot.CompareAndSwap(f, &filter{span: span})
	}
}

// forget frees the filters whose dates have passed.
func (r *replays) forget(now time.Time) {
	oldest := now.Add(-datagram.Window-filterSpan).Unix() / int64(filterSpan/time.Second)
	for i := range r.filters {
		if f := r.filters[i].Load(); f != nil && f.span < oldest {
			r.filters[i].CompareAndSwap(f, nil)
		}
	}
}
