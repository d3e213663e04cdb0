package frontend

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/datagram"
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
	// A nonce sets filterBits bits in one of filterWords words. With 100,000 commits a second at one node, it then takes
	// one new datagram in 400 for a replay, which its client sends again. With 30,000 it is one in 30,000.
	filterWords, filterBits = 1 << 19, 8
)

// replays are Bloom filters. A replay may come from any address, so all loops share them. The zero value is ready.
type replays [filters]atomic.Pointer[filter]

type filter struct {
	span  int64 // This counts filterSpans since 1970.
	words [filterWords]atomic.Uint64
}

// add notes a part of an accepted date, and reports whether it is new.
func (r *replays) add(date time.Time, part *datagram.Part) (isNew bool) {
	// The bytes of a copy are random. Its parts share a word, and so one miss of the processor's cache.
	word, random := binary.LittleEndian.Uint32(part.Copy[:])%filterWords, binary.LittleEndian.Uint64(part.Copy[3:])
	var bits uint64
	for i := range filterBits {
		bits |= 1 << ((random>>(6*i) + uint64(part.Index)) % 64)
	}
	return r.filterFor(date).words[word].Or(bits)&bits != bits
}

func (r *replays) filterFor(date time.Time) *filter {
	span := date.Unix() / int64(filterSpan/time.Second)
	for slot := &r[span%filters]; ; {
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
	for i := range r {
		if f := r[i].Load(); f != nil && f.span < oldest {
			r[i].CompareAndSwap(f, nil)
		}
	}
}
