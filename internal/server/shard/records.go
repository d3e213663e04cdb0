package shard

import (
	"crypto/sha256"
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// answerRecords answers a ReadRecords with a page, and a statement of its digest. One signature then covers every record and gap.
func (g *Shard) answerRecords(c *frontend.Call, l *ledger.Ledger) {
	call := c.Request.GetReadRecords()
	switch page, err := l.Records(call, g.lostEverywhere); {
	case !g.LeadsWith(l):
		g.set.Router.Park(c)
	case errors.Is(err, ledger.ErrForeignPosition):
		c.Fail(pb.Reply_INVALID, "shard %d: %v", g.Id, err)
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
		_, everywhere = r.Unmendable(err)
	}
	return everywhere
}
