package session

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestALongElectionTimeoutDoesNotProlongTheWaitForDatagrams(t *testing.T) {
	for election, want := range map[time.Duration]time.Duration{30 * time.Millisecond: 300 * time.Millisecond, 300 * time.Millisecond: 3 * time.Second, 30 * time.Second: 3 * time.Second} {
		world := machine.NewWorld(t, 1)
		var took time.Duration
		world.NewMachine("a").Start(pki.Identity{Role: pki.Node, Name: "a"}, func(p *machine.Process) {
			set := &Set{Env: &nodeenv.Env{Runtime: p, Ctx: p.Context(), Election: election}}
			var calls uint64
			began := p.Elapsed()
			set.Linger(func() uint64 { calls++; return calls })
			took = p.Elapsed() - began
		})
		world.RunFor(time.Hour)
		must.Equal(t, took.Round(want/5), want)
	}
}
