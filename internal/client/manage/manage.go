// Package manage has the calls that are about the cluster itself, and not about an object: its map, its status, its register,
// its labels and its losses. Most are for admins and operators. The package keeps no state.
package manage

import (
	"context"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Pool is what these calls need of a link.Pool.
type Pool interface {
	// Call delivers a request until some node answers it.
	Call(context.Context, *pb.Request) (*pb.Reply, error)
	// Ask is Call, with an error for any status but OK. That comes with the reply.
	Ask(context.Context, *pb.Request) (*pb.Reply, error)
	// LeaveCutOffNode adds the present node to those that have been asked, and reports whether it has soon found another.
	LeaveCutOffNode(ctx context.Context, asked *[]string) bool
	// LatestProofs returns the client's latest proof of each shard.
	LatestProofs(context.Context) []*pb.Proof
	Runtime() host.Runtime
}
