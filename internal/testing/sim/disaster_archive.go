package sim

import (
	"context"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// startArchiveRescuer is startRescuer with an archive in place of a backup. Its followers go on through the loss,
// and may still reach the stranded nodes. Each run of the command opens the archive afresh.
func (s *sim) startArchiveRescuer() {
	s.desk, s.givenUp = s.NewMachine("desk"), map[uint32]bool{}
	began, drifts := s.witness.Now(), s.Chance(0.3)
	for _, p := range s.programs(pki.Node) {
		if !drifts {
			p.machine.Rate = 1
		}
	}
	// The archive says until when it is whole. That is by the nodes' clocks, so it can be checked only if all have been right.
	open := func(p *machine.Process) (_ rescue.Source, safe int64) {
		base := s.lookAtArchive(p)
		if safe = began; !drifts && s.skewed == nil && s.counts["fault: node clock jump"]+s.counts["fault: node clone"] == 0 {
			s.counts["rescue: archives whose time was checked"]++
			safe = max(safe, int64(time.UnixMilli(base.Backup.TakenMs).Sub(machine.Epoch)))
		}
		return &rescue.Archive{Base: base}, safe
	}
	s.startArchivers(s.Rand.Uint64())
	s.reshaper = s.NewMachine("rescuer").Start(pki.Identity{}, func(p *machine.Process) {
		for host.Sleep(context.Background(), p, s.elections(2, 15)) && !s.calm && s.lookAtArchive(p) == nil {
		}
		if shard := s.strand(s.archiving.machines[:s.Rand.IntN(3)]...); shard != nil {
			host.Sleep(context.Background(), p, s.elections(1, 6))
			s.acceptLoss(p, shard, open)
		}
	})
}
