package link

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Proofs returns a client's latest proof of each shard. It may wait.
type Proofs func(context.Context) []*pb.Proof

// RememberProofs lets the pool answer a node that asks for them. It comes before the first call.
func (p *Pool) RememberProofs(proofs Proofs) { p.proofs = proofs }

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

// Resume asks a node for the evidence about anchors that have lost their memory, or has it give them the admin's word.
// The admin's own proofs are part of that evidence.
func (p *Pool) Resume(ctx context.Context, call *pb.Resume) (*pb.ResumePlan, error) {
	if p.proofs != nil {
		for _, shown := range p.proofs(ctx) {
			if _, err := p.Call(ctx, &pb.Request{Call: &pb.Request_ShowProof{ShowProof: shown}}); err != nil {
				return nil, err
			}
		}
	}
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_Resume{Resume: call}})
	return reply.GetResumePlan(), err
}
