package shard

import (
	"strings"
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

const differenceGoroutines = 4

// differences answers the reads that name a base. A small request and a small reply can stand for milliseconds of work, so:
//   - They have goroutines of their own, and no call that a commit needs waits behind them.
//   - Those read the disk side by side, but only one computes at a time. A crowd therefore takes one processor.
//   - Callers take turns, so one name's reads delay another's by one each.
type differences struct {
	workers
	computing sync.Mutex

	mu     sync.Mutex
	calls  map[asker][]*frontend.Call
	askers []asker // Invariant: these are the keys of calls, in the order of their turns.
}

// asker is a client's name or, for the reads that nodes make for watchers, an object.
type asker struct{ name, object string }

func askerOf(request *pb.Request) asker {
	if request.Caller == "" {
		return asker{object: strings.Clone(request.Object)}
	}
	return asker{name: strings.Clone(request.Caller)}
}

func namesBase(read *pb.Read) bool { return read.Contents && read.Base != nil }

// addWithBase takes over a read that names a base.
func (r *readers) addWithBase(c *frontend.Call) {
	d := &r.differences
	if d.waiting.Load() >= r.set.maxReads() {
		c.Busy("too many reads are waiting for differences")
		return
	}
	d.push(c)
	d.run(func() {
		if c := d.pop(); r.recent.complete(c) { // A call that was ahead in the line has asked for the same.
			c.Attest()
		} else {
			r.readHistory(c)
		}
		host.Sleep(r.set.Ctx, r.set.Runtime, 0) // A node with one processor serves its other calls between two differences.
	})
}

func (d *differences) push(c *frontend.Call) {
	who := askerOf(c.Request)
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.askers) == 0 {
		d.calls = map[asker][]*frontend.Call{}
	}
	if d.calls[who] = append(d.calls[who], c); len(d.calls[who]) == 1 {
		d.askers = append(d.askers, who)
	}
}

// pop returns the oldest call of the asker whose turn it is. There must be one.
func (d *differences) pop() *frontend.Call {
	d.mu.Lock()
	defer d.mu.Unlock()
	who := d.askers[0]
	calls := d.calls[who]
	if d.askers = d.askers[1:]; len(calls) == 1 {
		delete(d.calls, who)
	} else {
		d.calls[who], d.askers = calls[1:], append(d.askers, who)
	}
	return calls[0]
}

// shorten turns the contents in a call's reply into differences, if its base can be read.
func (r *readers) shorten(c *frontend.Call) {
	base := c.Result.Shard.Ledger.ReadBase(r.set.Cluster, c.Request.Object, proof.HeadOf(c.Request.GetRead().Base))
	if base != nil {
		r.differences.computing.Lock()
		defer r.differences.computing.Unlock()
		base.Shorten(r.set.Cluster, c.Reply)
	}
}
