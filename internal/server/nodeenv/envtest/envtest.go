// Package envtest runs a test of one part of a node on a simulated machine, so that it needs no real time.
package envtest

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// Rig is node 1 of a map with three nodes and two shards. The other nodes don't run.
type Rig struct {
	*nodeenv.Env
	Dir   host.Dir
	Loops *frontend.Server // This makes calls, and has no connections.
}

type idleHandler struct{ frontend.Handler }

func (idleHandler) Flush() {}

// Run runs body as a goroutine of the machine, and then stops the node.
func Run(t *testing.T, body func(*Rig)) {
	t.Helper()
	m := &pb.ClusterMap{Version: 1, Settings: control.DefaultSettings()}
	for i, name := range []string{"a", "b", "c"} {
		m.Nodes = append(m.Nodes, &pb.NodeInfo{Id: uint32(i + 1), Name: name, Address: name})
	}
	m.Shards = control.Place(m.Nodes, 2, 3)
	world := machine.NewWorld(t, 1)
	ended := world.NewMachine("a").Do(pki.Identity{Role: pki.Node, Name: "a"}, time.Hour, func(p *machine.Process) {
		env := nodeenv.New(1, m, p, p, slog.New(slog.DiscardHandler))
		defer env.Stop(nil)
		body(&Rig{Env: env, Dir: p.Dir(world.NewDisk("log")), Loops: must.Get(frontend.Start(env.Ctx, env.Goroutines, frontend.Config{
			Runtime: p, Loops: 1, Limits: frontend.DefaultLimits, Pace: host.NewPace(p, host.PaceConfig{}),
			NewHandler: func() frontend.Handler { return idleHandler{} },
		}))})
	})
	if !ended || world.Err() != nil {
		t.Fatalf("the test did not run to its end: %v", world.Err())
	}
}

// Replies gathers the answers to calls.
type Replies []*pb.Reply

// Add is the done function of a call.
func (r *Replies) Add(reply *pb.Reply) { *r = append(*r, reply) }

// String lists the statuses.
func (r Replies) String() string {
	var statuses []string
	for _, reply := range r {
		statuses = append(statuses, reply.GetStatus().String())
	}
	return strings.Join(statuses, " ")
}
