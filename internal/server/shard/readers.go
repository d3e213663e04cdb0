package shard

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

const readerGoroutines = 8

// maxReads bounds the number of calls that wait for the disk.
func (s *Set) maxReads() int64 { return int64(max(s.Budget/8192, 1)) }

// readers do the work of calls that need the disk, so that no replica or event loop waits for that.
type readers struct {
	workers
	set         *Set
	differences differences
	unpackers   fairWorkers
	summaries   summarizer
	recent      recentHeads
	lists       atomic.Int64 // This many are under way, each in a goroutine of its own.
}

// StartReaders starts the goroutines that read the disk. It must come before the first call.
func (s *Set) StartReaders() {
	s.reads.set = s
	s.reads.start(s, readerGoroutines)
	s.reads.differences.start(s, differenceGoroutines)
	s.reads.unpackers.start(s, unpackingGoroutines)
	s.reads.summaries.start(s, 1)
}

// add takes a call over. Read has to answer it.
func (r *readers) add(c *call.Call, read func()) {
	if r.waiting.Load() >= r.set.maxReads() {
		c.Busy("too many reads are waiting for the disk")
		return
	}
	r.run(read)
}

// addHistory is for a read that has its fresh statement, and still needs history up to that head.
// It takes the call over, unless it can complete it at once.
func (r *readers) addHistory(c *call.Call) (complete bool) {
	switch {
	case r.recent.complete(c):
		return true
	case namesBase(c.Request.GetRead()):
		r.addWithBase(c)
	default:
		r.add(c, func() { r.readHistory(c) })
	}
	return false
}

func (r *readers) readHistory(c *call.Call) {
	s, request, l := r.set, c.Request, c.Result.Shard.Ledger
	if why := c.Replier.Unwanted(); why != "" {
		c.Busy(why)
	} else if err := l.History(s.Cluster, request.Object, request.GetRead(), c.Result.Object.Head.Version, c.Reply); err != nil {
		s.Get(c.Shard).historyFailed(c, err)
	} else if err := l.Rotations(s.Cluster, request, c.Reply); err != nil {
		s.Get(c.Shard).ReadFailed(c, err)
	} else {
		if namesBase(request.GetRead()) && len(c.Reply.Contents) > 0 {
			r.shorten(c)
		}
		if asksForHead(request.GetRead()) {
			r.recent.note(c)
		}
		c.Reply.FitRoom(request.GetRead())
		c.Attest()
	}
}

// historyFailed is ReadFailed, but tells the caller of damaged contents that the replica has failed to mend.
func (g *Shard) historyFailed(c *call.Call, err error) {
	if missing, ok := errors.AsType[*ledger.MissingError](err); ok {
		c.Answer(&pb.Reply{Status: pb.Reply_DAMAGED, Detail: fmt.Sprintf("%v of %q", missing, c.Request.Object), Missing: missing.Versions})
		return
	}
	var asked, everywhere bool
	r := g.replica.Load()
	if r != nil {
		asked, everywhere = r.Scrubber.Unmendable(err)
	}
	if !asked {
		g.ReadFailed(c, err)
		return
	}
	r.Damaged(err)
	object, version := c.Request.Object, cmp.Or(c.Request.GetRead().GetFrom(), uint64(c.Result.Object.Head.Version))
	if everywhere {
		c.Fail(pb.Reply_DAMAGED, "version %d of %q, in shard %d", version, object, g.Id)
	} else {
		c.Unavailable("the contents of version %d of %q are damaged on the replicas of shard %d that answer, and it waits for the others", version, object, g.Id)
	}
}
