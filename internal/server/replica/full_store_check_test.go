package replica

import (
	"context"
	"log/slog"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestAFullReplicaDoesNotWaitForACheckByARelease04Peer(t *testing.T) {
	for level, want := range map[uint32]bool{2: false, 3: true} {
		ctx, cancel := context.WithCancel(t.Context())
		asked := false
		r := newReplica(Config{
			Runtime: host.Real, Logger: slog.New(slog.DiscardHandler), Log: new(anchoredlog.Log),
			StatusOf: func(uint32) *pb.NodeStatus {
				return &pb.NodeStatus{Level: level, Replicas: []*pb.ReplicaStatus{{Shard: 1, Joined: true}}}
			},
			Dial: func(uint32) (*transport.Conn, func(), error) {
				asked = true
				cancel()
				return nil, nil, ctx.Err()
			},
		}, &pb.Promise{Shard: 1})
		r.repairer.awaitsRoom.Store(true)
		must.Equal(t, r.passesCheck(ctx, 2), false)
		must.Equal(t, asked, want)
		cancel()
	}
}
