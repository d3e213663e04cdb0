package sim

import (
	"context"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// rootChange is a change of the root key between a backup and a loss.
type rootChange struct {
	changesRoot bool
	allRoots    seal.RootKeys // the old key and the new one
}

// planRootChange gives the nodes a second root key. It keeps only the faults that bring back no old disk,
// since such a disk rightly needs a key that was given up.
func (s *sim) planRootChange() {
	s.roots = append(s.roots, seal.NewRootKey())
	s.changesRoot, s.allRoots = true, s.roots
	rewinds := []string{"restore", "restore of every node", "wipe", "corruption", "log and store from different times", "rot", "clone"}
	s.kinds = slices.DeleteFunc(s.kinds, func(f fault) bool { return f.role == pki.Node && slices.Contains(rewinds, f.name) })
	s.kinds = append(s.kinds, fault{"kill", pki.Node, (*sim).crash})
}

// changeRoot moves the cluster to the second key. The loss may come in the middle of that. Otherwise the first key is given up.
func (s *sim) changeRoot(waiter *machine.Process) {
	patience := pick(s, s.elections(0.5, 5), s.elections(30, 60), s.elections(30, 60))
	s.officer = s.startAsAdmin("officer", func(c *caller) {
		c.within(patience, func(ctx context.Context) {
			if err := c.library.Admin().UseRootKey(ctx, s.allRoots[1].ID()); err != nil {
				s.note("rescue: root changes left unfinished", "error", err)
			} else if !s.calm {
				s.note("rescue: root keys given up")
				s.restartWithRoots(s.allRoots[1:])
			}
		})
	})
	for s.officer.Alive() {
		waiter.NewSignal().Wait(context.Background(), s.election/4)
	}
}

// returnRoot does what accept-loss asks for, if that is the key that was given up.
func (s *sim) returnRoot(refusal error) {
	if refusal != nil && strings.Contains(refusal.Error(), "the backup needs the root key") && len(s.roots) < len(s.allRoots) {
		s.note("rescue: backups refused for their root key")
		s.restartWithRoots(s.allRoots)
	}
}

// rootsOf returns the keys in a node's folder.
func (s *sim) rootsOf(m *member) seal.RootKeys {
	if m.leftWith != nil {
		return m.leftWith
	}
	return s.roots
}

// restartWithRoots changes the folders of the cluster's nodes. One that has been removed keeps its keys:
// no change of the root key reaches its disk, and it may never learn that it was removed.
func (s *sim) restartWithRoots(roots seal.RootKeys) {
	for _, m := range s.nodes {
		if s.current.Node(uint32(m.index+1)) == nil {
			m.leftWith = s.rootsOf(m)
		}
	}
	s.roots = roots
	for _, p := range s.programs(pki.Node) {
		s.kill(p)
		s.start(p)
	}
}
