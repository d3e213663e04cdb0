package sim

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

const upkeepDone moment = "segments emptied, or contents of a child dropped"

// upkeepCounts names the counts of what a store logs.
var upkeepCounts = map[string]string{"left some segments": "segments evacuated", "dropped contents that were split off": "contents of children dropped"}

// shareDenseSegments makes several shards point into the same segments, and keeps every version, so that only an evacuation lets one go.
func (s *sim) shareDenseSegments() {
	s.minContents, s.maxContents, s.shards, s.objects = 16<<10, 24<<10, pick(s, 1, 2, 2, 3), 6
	s.sizes.Segment, s.sizes.Checkpoint = pick(s, 96, 160)<<10, pick(s, 64, 256)<<10
	s.retention, s.keepHistory, s.reshapes = pick(s, 0, 0, 0, s.elections(5, 40)), 0, true
	s.think, s.storm, s.purges = 3*s.election, s.elections(50, 80), s.Chance(0.6)
}

// aimAtEvacuations has the faults of disks strike as the stores leave their segments.
func (s *sim) aimAtEvacuations() {
	s.focus(theme{
		[]string{
			"node kill", "node power loss", "node power loss everywhere", "node restore", "node wipe", "node log and store from different times",
			"node corruption", "node rot", "node little space", "node full disk", "node failed write",
		},
		[]moment{upkeepDone, upkeepDone, upkeepDone, rowsSent, rosterSent},
	})
	s.gap *= 3 // A node must stay up for long enough to get there.
	s.moments = append(s.moments, upkeepDone)
	if s.purges {
		s.startOfficer()
	}
	s.startReshaper()
	if s.Chance(0.3) {
		s.startSeeder()
	}
}

// checkPurge waits until each node says that it has no keys under the other root keys, or that an operator must act.
// It then searches the files of the former for any. Those of a node with a clone, or with a late fault, may be others by then.
func (s *sim) checkPurge(c *caller, inUse seal.RootKey) {
	var status *admin.RootKeyStatus
	var err error
	working := func() (name string) {
		for _, n := range status.Nodes {
			if n.OldWraps != "" && !n.OldWrapsStay {
				return n.Name + ": " + n.OldWraps
			}
		}
		return ""
	}
	c.within(4*progressBound, func(ctx context.Context) {
		var issuer admin.Issuer
		if issuer, err = c.library.Admin().Issuer(ctx); err == nil && issuer.Key != "" {
			_, err = c.library.Admin().ReplaceIssuer(ctx)
		}
		for err == nil {
			var latest *admin.RootKeyStatus
			if latest, err = c.library.Admin().RootKeys(ctx); err == nil {
				if status = latest; working() == "" {
					return
				}
				host.Sleep(ctx, c.process, time.Second)
			}
		}
	})
	if err != nil && status == nil {
		s.failf("no status of the root keys: %w", err)
		return
	} else if err != nil {
		s.failf("the old wraps never go from %s", working())
	}
	for _, n := range status.Nodes {
		for _, p := range s.programs(pki.Node) {
			if p.Name == n.Name && n.OldWraps == "" && len(p.programs) == 1 {
				s.searchForOldWraps(p, inUse)
			}
		}
	}
}

func (s *sim) searchForOldWraps(p *program, inUse seal.RootKey) {
	s.counts["disks searched for old wraps"]++
	search := func(name string, data []byte) {
		for _, root := range s.roots {
			if root != inUse && holdsWrap(data, root) {
				s.failf("%s says that it has no old wraps, and %s has one", p, name)
			}
		}
	}
	for _, name := range p.data.disk.Names() {
		search(name, p.data.disk.Durable(name))
	}
	files := p.data.copyStore(true)
	dirs, _ := files.List(storeDir) // A node without replicas has none.
	for _, dir := range dirs {
		names, _ := files.List(files.PathJoin(storeDir, dir)) // The ballast is no directory.
		for _, name := range names {
			f, err := files.Open(files.PathJoin(storeDir, dir, name))
			s.must(err)
			data, _ := io.ReadAll(f) // So is the lock, to some file systems.
			search(dir+"/"+name, data)
		}
	}
}

// holdsWrap reports whether some bytes have the secret, or an early generation's key, in a form that a root key opens.
func holdsWrap(data []byte, root seal.RootKey) bool {
	keys, id := seal.RootKeys{root}, []byte(root.ID())
	size := len(keys.NewWrapped(0))
	for at := bytes.Index(data, id); at >= 0 && at+size <= len(data); at = bytes.Index(data, id) {
		for generation := range proof.KeyGeneration(400) {
			if _, err := keys.Unwrap(generation, data[at:at+size]); err == nil {
				return true
			}
		}
		data = data[at+1:]
	}
	return false
}
