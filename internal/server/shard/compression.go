package shard

import (
	"sync"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A few hundred bytes can ask for milliseconds of work: a difference, or contents that unpack to 1 MiB.
// Each kind has goroutines of its own, so no event loop and none of the disk's readers waits for it.

const differenceGoroutines, unpackingGoroutines = 4, 1

// maxRatioOnLoop keeps an event loop's work in proportion to the bytes that it is sent. Real files seldom shrink more.
const maxRatioOnLoop = 16

func unpacksToMuch(c *call.Call) bool {
	return c.Request.GetCommit().UnpackedSize() > maxRatioOnLoop*c.Size
}

func (g *Shard) submitFromUnpacker(c *call.Call) {
	g.set.reads.unpackers.add(g.set, c, func() { g.submitAlone(c) })
}

// differences answers the reads that name a base. Its goroutines read the disk side by side,
// but only one computes at a time, so a crowd takes one processor.
type differences struct {
	fairWorkers
	computing sync.Mutex
}

func namesBase(read *pb.Read) bool { return read.Contents && read.Base != nil }

// addWithBase takes over a read that names a base.
func (r *readers) addWithBase(c *call.Call) {
	r.differences.add(r.set, c, func() {
		if r.recent.complete(c) { // A call that was ahead in the line has asked for the same.
			c.Attest()
		} else {
			r.readHistory(c)
		}
	})
}

// shorten turns the contents in a call's reply into differences, if its base can be read.
func (r *readers) shorten(c *call.Call) {
	base := c.Result.Shard.Ledger.ReadBase(r.set.Cluster, c.Request.Object, proof.HeadOf(c.Request.GetRead().Base))
	if base != nil {
		r.differences.computing.Lock()
		defer r.differences.computing.Unlock()
		base.Shorten(r.set.Cluster, c.Reply)
	}
}
