package replica

import (
	"context"
	"errors"
	"log/slog"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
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

// Both peers are whole, and run release 0.4. FindReplacement lets the full store go only if each passes.
func TestWholePeersOfRelease04LetAFullReplicaReplaceItsStore(t *testing.T) {
	r := newReplica(Config{
		Runtime: host.Real, Logger: slog.New(slog.DiscardHandler), Log: new(anchoredlog.Log),
		StatusOf: func(uint32) *pb.NodeStatus {
			return &pb.NodeStatus{Level: 2, Replicas: []*pb.ReplicaStatus{{Shard: 1, Joined: true}}}
		},
	}, &pb.Promise{Shard: 1})
	r.repairer.awaitsRoom.Store(true)
	var broken error
	if !r.passesCheck(t.Context(), 2) || !r.passesCheck(t.Context(), 3) {
		broken = errors.New("the replica stays full until its peers are upgraded")
	}
	known.Issue(t, "full-node-needs-upgraded-peers", broken)
}
