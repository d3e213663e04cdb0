package sim

import (
	"slices"
	"strings"

	connections "github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// No flag overrules the evidence of nodes and clients, so a false veto would turn a power cut into a restore.

// checkVetoes has a node judge the evidence, and fails the run if that shows a rollback while every anchor has its newest disk.
func (s *sim) checkVetoes(process *machine.Process) {
	before := s.newestDisks()
	if before == nil || s.calm {
		return
	}
	var addresses []string
	for _, n := range s.current.Nodes {
		addresses = append(addresses, n.Address)
	}
	pool := connections.New(process, process, addresses, proof.NewVerifier(s.issuer.CA))
	defer pool.Close()
	ctx, cancel := process.WithTimeout(15 * s.election)
	defer cancel()
	plan, err := manage.Resume(ctx, pool, &pb.Resume{Moved: true})
	if err != nil || s.blind || !slices.Equal(before, s.newestDisks()) || !slices.ContainsFunc(plan.Anchors, (*pb.ResumePlan_Anchor).GetNeedsWord) {
		return
	}
	s.note("evidence judged", "clients", plan.Clients)
	for _, veto := range plan.Vetoes {
		if !strings.Contains(veto, "is empty") { // A new set is.
			s.failf("no anchor has gone back, and resume refuses: %s", veto)
		}
	}
}

// newestDisks returns the anchors' disks, or nil unless each is the newest of its place.
func (s *sim) newestDisks() (disks []*data) {
	for _, m := range s.anchors {
		for _, p := range m.programs {
			s.followLife(p)
		}
		if len(m.programs) > 1 || len(m.owed) > 0 || m.programs[0].data != m.newestDisk {
			return nil
		}
		disks = append(disks, m.newestDisk)
	}
	return disks
}
