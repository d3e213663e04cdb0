package sim

import (
	"context"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// copies is how a seed restores anchors: by copying files, which they notice, or from snapshots of block devices, which they don't.
type copies struct {
	copiesFiles bool
	identified  []*data // a directory's place in this list is the identity of its files
}

func (s *sim) identify(d *data) anchor.Identify {
	if s.copiesFiles && !slices.Contains(s.identified, d) {
		s.identified = append(s.identified, d)
	}
	return func(string) (string, error) { return fmt.Sprint(slices.Index(s.identified, d)), nil }
}

// refuseCopies follows a restore of every machine. If the anchors can tell, nobody may be served. Then an admin
// wrongly calls it a move, so that only the clients' proofs are left, as after snapshots of block devices.
func (s *sim) refuseCopies(stranger *caller, object string) {
	if !s.copiesFiles {
		return
	}
	s.note("every anchor knows that it is a copy")
	stranger.within(20*s.election, func(ctx context.Context) {
		if head, err := stranger.Head(ctx, object); err == nil {
			s.failf("a cluster that was put back from copies answered %v", head)
		}
	})
	for _, p := range s.programs(pki.Anchor) {
		s.kill(p)
		p.data.disk.OnSync = nil // the watchers know only the programs
		admin := s.NewMachine("console").Start(pki.Identity{}, func(process *machine.Process) {
			_, err := anchor.ConfirmMove(process.Dir(p.data.disk), s.identify(p.data), true)
			s.log.Info("move confirmed", "on", p, "error", err) // an anchor that no node uses has no record
		})
		for admin.Alive() {
			host.Sleep(context.Background(), stranger.process, s.election/10)
		}
		s.start(p)
	}
}
