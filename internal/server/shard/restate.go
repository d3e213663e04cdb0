package shard

import "github.com/ledgerlock/ledgerlock/internal/shared/pb"

// restating returns the call for the next step in restating the shard's objects, if this node leads it and it has room for new records.
func (g *Shard) restating() *pb.Request {
	l, r := g.ledger.Load(), g.replica.Load()
	if l == nil || r == nil || !l.NeedsRestating() || !g.Leads() || r.Lacking() != 0 {
		return nil
	}
	return &pb.Request{Shard: g.Id, Call: &pb.Request_Restate{Restate: new(pb.Restate)}}
}
