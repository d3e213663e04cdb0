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
	from := liveArchive{sim: s, began: s.witness.Now(), clocksDrift: s.Chance(0.3)}
	if !from.clocksDrift {
		for _, p := range s.programs(pki.Node) {
			p.machine.Rate = 1
		}
	}
	s.startArchivers(s.Rand.Uint64())
	s.reshaper = s.NewMachine("rescuer").Start(pki.Identity{}, func(p *machine.Process) {
		for host.Sleep(context.Background(), p, s.elections(2, 15)) && !s.calm && s.lookAtArchive(p) == nil {
		}
		if shard := s.strand(s.archiving.machines[:s.Rand.IntN(3)]...); shard != nil {
			host.Sleep(context.Background(), p, s.elections(1, 6))
			s.acceptLoss(p, shard, from)
		}
	})
}

// liveArchive is the run's archive as a fallback.
type liveArchive struct {
	*sim
	began       int64
	clocksDrift bool
}

func (a liveArchive) open(p *machine.Process) rescue.Source {
	return &rescue.Archive{Base: a.lookAtArchive(p)}
}

// wholeUntil holds the archive to the time that it states, if every node's clock has always been right.
func (a liveArchive) wholeUntil(plan *rescue.Plan) int64 {
	if a.clocksDrift || a.skewed != nil || a.counts["fault: node clock jump"]+a.counts["fault: node clone"] > 0 {
		return a.began
	}
	a.counts["rescue: archives whose time was checked"]++
	return max(a.began, int64(time.UnixMilli(plan.Backup.TakenMs).Sub(machine.Epoch)))
}
