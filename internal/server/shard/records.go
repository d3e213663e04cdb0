package shard

import (
	"crypto/sha256"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// serveRecords takes over a ReadRecords on the node that leads its shard.
func (g *Shard) serveRecords(c *call.Call) {
	switch call := c.Request.GetReadRecords(); {
	case call.WaitMs > 0:
		g.awaitRecords(c)
	case call.Summary != pb.ReadRecords_NONE:
		g.whenCurrent(c, g.answerRecords, func(job func()) { g.set.reads.summaries.inTurn(g.set, c, job) })
	default:
		g.page(c, g.answerRecords)
	}
}

// summarizer is the one goroutine that makes a node's pages for followers. Their names take turns, and it rests between pages.
// So any number of followers take a bounded share of the node, and fall behind if they need more. See journal/following-a-prefix.md.
type summarizer struct {
	fairWorkers
	// busyUntil is when the pages so far will have been paid for with rest.
	busyUntil time.Duration
}

const (
	// The summarizer works for one part in summaryShare of the time, after a burst of summaryBurst.
	summaryShare, summaryBurst = 4, 20 * time.Millisecond
	// pageOverhead stands for what other goroutines spend on a page: its wait, its confirmation, its signature and its way back.
	pageOverhead = 100 * time.Microsecond
)

func (w *summarizer) inTurn(s *Set, c *call.Call, job func()) {
	w.add(s, c, func() {
		began := s.Runtime.Elapsed()
		job()
		now := s.Runtime.Elapsed()
		took := min(now-began, s.Election) // A longer time is that of a stall, and not of work.
		w.busyUntil = max(w.busyUntil, began-summaryBurst) + summaryShare*(took+pageOverhead)
		if w.busyUntil > now {
			s.Sleep(w.busyUntil - now)
		}
	})
}

// answerRecords answers a ReadRecords with a page, and a statement of its digest. One signature then covers every record and gap.
func (g *Shard) answerRecords(c *call.Call, l *ledger.Ledger) {
	call := c.Request.GetReadRecords()
	switch page, err := g.readPage(c, l); {
	case !g.LeadsWith(l):
		g.set.Router.Park(c)
	case errors.Is(err, ledger.ErrForeignPosition):
		c.Fail(pb.Reply_DIVERGED, "shard %d: %v", g.Id, err)
	case err != nil:
		g.ReadFailed(c, err)
	case page == nil:
		c.Unavailable("shard %d no longer owns those objects", g.Id)
	default:
		page.LaterEnds = endsBetween(g.set.Map(), page.Next.Last, call.From.Last)
		encoded, _ := page.MarshalVT() // The message has no field that can fail to encode.
		statement := proof.Statement{Kind: proof.Page, Digest: sha256.Sum256(encoded), Shard: g.Id, Epoch: page.Next.Epoch, TimeMillis: g.set.Clock.Now().UnixMilli()}
		c.Reply = &pb.Reply{RecordPage: encoded, Proofs: []*pb.Proof{{Statement: statement.Encode(g.set.Cluster)}}}
		c.Attest()
	}
}

// lostEverywhere reports whether a read has failed on contents that every replica has been asked for in vain.
func (g *Shard) lostEverywhere(err error) (everywhere bool) {
	if r := g.replica.Load(); r != nil {
		_, everywhere = r.Scrubber.Unmendable(err)
	}
	return everywhere
}
