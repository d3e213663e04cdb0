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

// A shard that is being split takes a change of the root key only once its child serves, which may take hours.
func TestShardThatCannotFinishItsKeysIsAskedWithPauses(t *testing.T) {
	nodes := []*pb.NodeInfo{{Id: 1}}
	state := &pb.ControlState{
		Keyring: &pb.Keyring{Active: 1, Revision: 1}, RetiredBelow: 1, RotatedMs: machine.Epoch.UnixMilli(),
		Map: &pb.ClusterMap{Nodes: nodes, Shards: control.Place(nodes, 1, 1), Settings: control.DefaultSettings()},
	}
	w, asked := machine.NewWorld(t, 1), 0
	w.NewMachine("node").Start(pki.Identity{}, func(p *machine.Process) {
		scheduler := control.Scheduler{
			Runtime: p, Roots: seal.RootKeys{{1}}, Wake: p.NewSignal(), Leading: func() *pb.ControlState { return state },
			Send: func(_ *pb.Request, done func(*pb.Reply)) {
				asked++
				p.Go(func() {
					host.Sleep(p.Context(), p, time.Millisecond)
					done(&pb.Reply{KeyGeneration: 1})
				})
			},
		}
		scheduler.Run(p.Context())
	})
	if w.RunFor(time.Second); asked < 2 || asked > 25 {
		t.Errorf("the shard was asked %d times in a second", asked)
	}
}
