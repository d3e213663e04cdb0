package control_test

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A revocation is a revision of the keyring, and its command waits for this report.
func TestARevisionIsInstalledThoughAShardStaysARotationBehind(t *testing.T) {
	nodes := []*pb.NodeInfo{{Id: 1}}
	state := &pb.ControlState{
		Keyring: &pb.Keyring{Active: 9, Revision: 4}, RetiredBelow: 8, RotatedMs: machine.Epoch.UnixMilli(),
		Map: &pb.ClusterMap{Nodes: nodes, Shards: control.Place(nodes, 2, 1), Settings: control.DefaultSettings()},
	}
	w, installed := machine.NewWorld(t, 1), uint64(0)
	w.NewMachine("node").Start(pki.Identity{}, func(p *machine.Process) {
		scheduler := control.Scheduler{
			Runtime: p, Roots: seal.RootKeys{{1}}, Wake: p.NewSignal(), Leading: func() *pb.ControlState { return state },
			Send: func(request *pb.Request, done func(*pb.Reply)) {
				installed = max(installed, request.GetControl().GetInstalledRevision())
				reply := &pb.Reply{KeyGeneration: 9, Revision: 4, LastOwned: state.Map.Shard(request.Shard).Last}
				if request.Shard == state.Map.Shards[1].Id {
					reply.KeyGeneration, reply.Revision = 8, 3
				}
				p.Go(func() {
					host.Sleep(p.Context(), p, time.Millisecond)
					done(reply)
				})
			},
		}
		scheduler.Run(p.Context())
	})
	if w.RunFor(time.Second); installed != 3 {
		t.Errorf("revision %d is reported as installed, and the slowest shard has 3", installed)
	}
}
