package rescue

import (
	"cmp"
	"context"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// mustNotServe asks the node of each replica that has made an offer whether some shards serve.
// The admin's own node may only be cut off from their leaders.
func (a *Admin) mustNotServe(ctx context.Context, offers []offer, shards ...uint32) error {
	findings, asks := make([]error, len(offers)), host.NewGroup(a.Runtime)
	for i, o := range offers {
		asks.Go(func() {
			v, err := a.lookFrom(ctx, o.node)
			if err != nil {
				if o.Leading {
					findings[i] = fmt.Errorf("%s leads shard %d, and does not say whether it serves: %w", o, shards[0], err)
				}
				return
			}
			for _, shard := range shards {
				if v.shard(shard).GetServing() {
					findings[i] = fmt.Errorf("shard %d serves the clients of %s, so it knows of no loss. Mend the links between the nodes", shard, o)
				}
			}
		})
	}
	asks.Wait()
	return cmp.Or(cmp.Or(findings...), context.Cause(ctx))
}

// lookFrom returns the cluster as one node sees it.
func (a *Admin) lookFrom(ctx context.Context, node *pb.NodeInfo) (view, error) {
	p, err := a.dial(ctx, node, pb.Hello_REQUESTS)
	if err != nil {
		return view{}, err
	}
	defer p.close()
	const tag = 1 // A notice has none.
	p.Send(&pb.Request{Tag: tag, Call: &pb.Request_ClusterStatus{ClusterStatus: new(pb.ClusterStatusCall)}})
	reply := new(pb.Reply)
	for p.alive(); reply.Tag != tag; {
		reply = new(pb.Reply)
		if err := p.Receive(reply, transport.MaxFrame); err != nil {
			return view{}, err
		}
	}
	return view{cmp.Or(reply.GetClusterStatus(), new(pb.ClusterStatus))}, link.StatusError(reply)
}
