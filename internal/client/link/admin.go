package link

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Ask is Call, with an error for any status but OK. That comes with the reply.
func (p *Pool) Ask(ctx context.Context, request *pb.Request) (*pb.Reply, error) {
	reply, err := p.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	return reply, StatusError(reply)
}

// ClusterStatus has a node ask every other about itself, and every group commit an entry. It is for admins.
func (p *Pool) ClusterStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_ClusterStatus{ClusterStatus: new(pb.ClusterStatusCall)}})
	return reply.GetClusterStatus(), err
}

// ChangeMap has the control group make an admin's change, which may be nil, and returns the map after it.
// A refusal is ErrInvalid, and comes with the map too.
func (p *Pool) ChangeMap(ctx context.Context, change *pb.MapChange) (*pb.ClusterMap, error) {
	reply, err := p.Ask(ctx, &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: change}})
	return reply.GetControl().GetMap(), err
}
