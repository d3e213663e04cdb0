package replica

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A node whose map lacks a shard knows only what the replica's promise says of it, which is not where a new epoch starts.
func TestOnlyAShardThatMayBeANewEpochWaitsForItsMap(t *testing.T) {
	for shard, waits := range map[*pb.ShardInfo]bool{{Id: 2}: true, {Id: 2, Parent: 1}: false, {Id: 2, Last: 9, Version: 3}: false, {Id: 0}: false} {
		must.Equal(t, machine.NewWorld(t, 1).NewMachine("node").Do(pki.Identity{}, time.Minute, func(p *machine.Process) {
			r := newReplica(Config{
				Runtime: p, ElectionTimeout: time.Second, Shard: func() *pb.ShardInfo { return shard }, LacksDate: func() bool { return false },
			}, new(pb.Promise))
			ctx, cancel := p.WithTimeout(10 * time.Second)
			defer cancel()
			if started := r.awaitLoss(ctx); started == waits {
				t.Errorf("with the shard %v, started is %t", shard, started)
			}
		}), true)
	}
}
