package link

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Proofs returns a client's latest proof of each shard. It may wait.
type Proofs func(context.Context) []*pb.Proof

// RememberProofs lets the pool answer a node that asks for them. It comes before the first call.
func (p *Pool) RememberProofs(proofs Proofs) { p.proofs = proofs }

// LatestProofs returns those, if the pool has any. It may wait.
func (p *Pool) LatestProofs(ctx context.Context) []*pb.Proof {
	if p.proofs == nil {
		return nil
	}
	return p.proofs(ctx)
}

// showProofs answers a node that waits for an admin's word, and ignores the replies. The caller holds no lock.
func (p *Pool) showProofs(c *conn) {
	if p.proofs == nil {
		return
	}
	p.rt.Go(func() {
		proofs := p.proofs(context.Background())
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, shown := range proofs {
			p.lastTag++
			c.wire.Send(&pb.Request{Tag: p.lastTag, Call: &pb.Request_ShowProof{ShowProof: shown}})
		}
	})
}

// RememberAcknowledgement has every request carry what this machine has acknowledged. It comes before the first call.
func (p *Pool) RememberAcknowledgement(own func() *pb.OwnAcknowledgement) { p.acknowledgement = own }

func (p *Pool) addAcknowledgement(request *pb.Request) {
	if p.acknowledgement != nil {
		request.OwnAcknowledgement = p.acknowledgement()
	}
}
