package sim

import (
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// disasters runs seeds with an admin of their own. It takes -seeds, -first and -seed as TestSeeds and TestReplay do.
func disasters(t *testing.T, shape, start func(*sim), expected ...string) {
	from, count, total := *first, max(*seeds, 3+seedsPerProcessor/8), map[string]int{}
	var out io.Writer
	if *replay != 0 {
		from, count, out = *replay, 1, os.Stdout
	} else if *seeds != 0 {
		count = *seeds
	}
	missed := func() []string {
		return slices.DeleteFunc(slices.Clone(expected), func(name string) bool { return count < 30 || total[name] > 0 })
	}
	// As in TestSeeds, a long run goes on until it has reached its scenes.
	for seed := from; seed < from+count || len(missed()) > 0 && seed < from+count+mostForScenes && !t.Failed(); seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			s := newSim(t, seed, out)
			shape(s)
			s.begin()
			s.startFaults()
			start(s)
			s.startReadingRecords(seed)
			s.RunFor(s.storm)
			add(total, s.finish().Counts)
		})
	}
	for _, name := range slices.Sorted(maps.Keys(total)) {
		if strings.HasPrefix(name, "rescue") || slices.Contains(expected, name) {
			t.Logf("%8d  %s", total[name], name)
		}
	}
	if len(missed()) > 0 && !t.Failed() {
		t.Errorf("%d seeds never reached %q", total["runs"], missed())
	}
}

const mostForScenes = 200

func TestBackupsSeedRepairs(t *testing.T) {
	disasters(t, func(*sim) {}, func(s *sim) {
		s.startReshaper()
		s.startSeeder()
	}, "rescue: backups", "fault: node seeded from a backup")
}

func TestRetentionsChangeInAStorm(t *testing.T) {
	disasters(t, func(s *sim) { s.keepHistory = s.elections(2, 10) }, func(s *sim) {
		s.startReshaper()
		s.startRetainer()
	}, "retentions changed", "calls: too old")
}

func shapeForALoss(s *sim) {
	s.nodeCount, s.replicas, s.shards, s.objects, s.reshapes, s.losing = 5, 3, 4, 6, false, true
	s.storm = s.elections(70, 150)
	s.think, s.maxContents, s.minContents = max(s.think, s.election), min(s.maxContents, 24<<10), min(s.minContents, s.maxContents)
}

func TestALossIsAccepted(t *testing.T) {
	disasters(t, shapeForALoss, func(s *sim) {
		s.gap *= time.Duration(pick(s, 1, 3, 10))
		s.startRescuer()
	}, "rescue: losses accepted", "rescue: losses acknowledged", "rescue: deletions in a node's name")
}

func TestALossIsAcceptedFromAnArchive(t *testing.T) {
	disasters(t, func(s *sim) {
		shapeForALoss(s)
		s.firstLevel = pb.Level
	}, func(s *sim) {
		s.gap *= time.Duration(pick(s, 1, 3, 10))
		s.startArchiveRescuer()
	}, "rescue: losses accepted", "rescue: archives whose time was checked", "archived shards compared")
}

func TestALossMeetsAChangeOfRootKey(t *testing.T) {
	disasters(t, func(s *sim) {
		shapeForALoss(s)
		s.storm += s.elections(40, 60)
		s.sizes.Checkpoint = min(s.sizes.Checkpoint, 4<<10) // a change of the root key waits for checkpoints
	}, func(s *sim) {
		s.gap *= time.Duration(pick(s, 3, 10))
		s.planRootChange()
		s.startRescuer()
	}, "rescue: losses accepted", "rescue: root changes left unfinished", "rescue: backups refused for their root key")
}
