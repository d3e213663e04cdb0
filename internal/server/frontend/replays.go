package frontend

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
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
	// A nonce sets filterBits bits in one word. The first fewNonces of a span go in smallWords words, which is all that a quiet node needs,
	// and the others in largeWords. With 100,000 commits a second at one node, it then takes
	// one new datagram in 2,200 for a replay, and its client sends that again.
	filterBits, fewNonces, smallWords, largeWords = 8, 1 << 11, 1 << 13, 1 << 20
)

// A filter that one client had filled would stop everyone's datagrams. So a secret key picks a nonce's bits, and a name may add
// only noncesOfName to a filter, after which it is sent to TLS. Names share nameCounts counts, by a secret hash.
const noncesOfName, nameCounts = 1 << 17, 1 << 12

// replays are Bloom filters. A replay may come from any address, so all loops share them.
type replays struct {
	filters  [filters]atomic.Pointer[filter]
	scramble cipher.Block
	nameSeed uint64 // This is odd.
}

type filter struct {
	span   int64 // This counts filterSpans since 1970.
	byName [nameCounts]atomic.Uint32
	small  [smallWords]atomic.Uint64
	// large is nil until inSmall has reached fewNonces.
	large   atomic.Pointer[[largeWords]atomic.Uint64]
	inSmall atomic.Int64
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
	overShare // Its name may add no more, so the filter can't tell.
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
	// The parts of a copy share a word, and so one miss of the processor's cache.
	word, random := binary.LittleEndian.Uint32(scratch[:]), binary.LittleEndian.Uint64(scratch[8:])
	var bits uint64
	for i := range filterBits {
		bits |= 1 << ((random>>(6*i) + uint64(part.Index)) % 64)
	}
	if !f.set(word, bits) {
		return seenBefore
	}
	count.Add(1) // A replay does not count, or anyone who had recorded a datagram could use its name's share up.
	return isNew
}

// set reports whether any of the bits of a word was clear.
func (f *filter) set(word uint32, bits uint64) bool {
	if large := f.large.Load(); large != nil {
		return f.small[word%smallWords].Load()&bits != bits && large[word%largeWords].Or(bits)&bits != bits
	}
	if f.small[word%smallWords].Or(bits)&bits == bits {
		return false
	}
	if f.inSmall.Add(1) == fewNonces {
		f.large.Store(new([largeWords]atomic.Uint64))
	}
	return true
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
