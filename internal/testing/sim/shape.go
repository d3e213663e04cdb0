package sim

import (
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// shape is what a seed decides before anything runs.
type shape struct {
	nodeCount, setCount, applianceCount int
	mostNodes                           int // that it may grow to
	shards, replicas, budget, objects   int
	sizes                               replica.Sizes
	loops, busyRate                     int
	limits                              frontend.Limits
	// Most times are drawn in proportion to the election time-out.
	election, rotateEvery      time.Duration
	storm                      time.Duration // how long faults go on
	syncTime                   time.Duration
	think                      time.Duration // between an appliance's calls
	minContents, maxContents   int
	retention                  time.Duration // of replaced contents; 0 is for ever
	reshapes, splitsWithGrowth bool
	purges                     bool    // An admin changes the root key, and ends on one.
	withoutUDP                 float64 // the share of appliances that datagrams don't reach
	hasSites                   bool
	leaderZone                 string
	firstLevel                 uint32        // Below the previous release's, clients wait until an admin has finished the upgrade.
	neverFinished              bool          // No admin finishes an upgrade from the previous release's level.
	anchorsRemember            bool          // through a restart of their processes
	keepHistory                time.Duration // the history retention; 0 is for ever
}

func (s *sim) drawShape() {
	s.nodeCount, s.setCount, s.applianceCount = pick(s, 3, 3, 3, 3, 4, 5), pick(s, 1, 1, 1, 1, 2, 2, 3), 2+s.Rand.IntN(3)
	s.shards, s.replicas, s.budget, s.objects = pick(s, 1, 1, 1, 2, 2, 3), 3, pick(s, 1, 1, 1, 1, 1, 2), pick(s, 1, 2, 3, 6)
	if s.nodeCount == 5 {
		s.replicas = pick(s, 3, 5)
	}
	s.mostNodes = s.nodeCount + 3
	s.sizes = replica.Sizes{Segment: pick(s, 4, 16, 64) << 10, Checkpoint: pick(s, 4, 12, 32, 1024) << 10, Keep: pick(s, 0, 2, 16) << 10}
	if s.sizes.Keep == 0 {
		s.sizes.Objects = 1 // Stores then evict objects, and read them back.
	}
	s.election = time.Duration(pick(s, 100, 200, 300)) * time.Millisecond
	s.rotateEvery, s.storm = s.elections(2, 60), s.elections(20, 50)
	s.Latency, s.syncTime = s.Between(50*time.Microsecond, s.election/25), s.Between(50*time.Microsecond, s.election/25)
	s.SlowChance, s.SlowFor = pick(s, 0, 0.01, 0.2), s.Between(10*time.Microsecond, s.election/10)
	s.think, s.maxContents = s.elections(0.5, 3), pick(s, 16, 300, 2000)
	if s.Chance(0.01) { // so that entries and transfers take several frames
		s.think, s.maxContents = 4*s.election, 1<<20
	} else if s.Chance(0.2) { // so that segments are dense, and stores point into them
		s.minContents, s.maxContents = 10<<10, 24<<10
		s.sizes.Segment, s.sizes.Checkpoint = pick(s, 16, 32, 64)<<10, pick(s, 16, 128)<<10
	}
	s.retention, s.keepHistory = pick(s, 0, 0, 0, s.elections(1, 20)), pick(s, 0, 0, 0, s.elections(2, 20))
	s.reshapes, s.splitsWithGrowth = s.Chance(0.5), s.Chance(0.15)
	s.copiesFiles, s.anchorsRemember = s.Chance(0.5), s.Chance(0.8)
	s.withoutUDP = pick(s, 0, 0, 0.3, 0.3, 1)
	s.firstLevel = levelFor(s.Rand.Float64())
	s.loops, s.busyRate = pick(s, 1, 2, 3), pick(s, 0, 12, 48)
	if conn := pick(s, 0, 3<<10, 8<<10, 32<<10); conn > 0 { // A few calls, or one alone, then use up a budget.
		s.limits = frontend.Limits{Conn: conn, Name: conn * pick(s, 1, 2), Node: conn * pick(s, 2, 8), Floor: 3 << 10, Stall: s.elections(40, 200)}
	}
}

// levelFor turns a draw between 0 and 1 into the feature level that a cluster starts at.
func levelFor(draw float64) uint32 {
	switch {
	case draw < 0.04:
		return pb.Level1
	case draw < 0.07:
		return pb.Level2
	case draw < 0.1:
		return pb.Level3
	case draw < 0.4:
		return pb.PreviousLevel
	}
	return pb.Level
}

// elections draws a time between two multiples of the election time-out.
func (s *sim) elections(low, high float64) time.Duration {
	return s.Between(time.Duration(low*float64(s.election)), time.Duration(high*float64(s.election)))
}

// build does what init does: it makes the certificates and the map, and registers the nodes with their anchors.
func (s *sim) build() {
	var err error
	s.issuer, err = pki.NewIssuer(machine.Epoch)
	s.must(err)
	s.roots = seal.RootKeys{seal.NewRootKey()}
	var last int64
	s.witness = &check.Witness{Recorder: &s.history, Proofs: check.NewProofs(s.issuer.CA.Certificate), Now: func() int64 {
		last = max(last+1, int64(s.Now())) // so that events of one instant keep their order
		return last
	}}
	s.cluster = &pb.ClusterMap{Settings: &pb.Settings{
		RotateEveryMs: s.rotateEvery.Milliseconds(), ElectionTimeoutMs: s.election.Milliseconds(), AnchorBudget: uint32(s.budget),
		ContentsRetentionMs: s.retention.Milliseconds(), Replicas: uint32(s.replicas), SplitWithGrowth: s.reshapes && s.splitsWithGrowth,
		LeaderZone: s.leaderZone,
	}}
	s.retain(s.cluster.Settings)
	if s.rotateEvery < s.storm/2 { // The storm's first or second rotation then closes a page of keys.
		s.cluster.Settings.LeastGeneration = 126 + uint64(s.rotateEvery%2)
	}
	s.cluster.Values = pb.LevelValues(s.firstLevel)
	s.current = s.cluster
	for range s.setCount {
		s.cluster.Anchors = append(s.cluster.Anchors, s.newAnchorSet()...)
	}
	for i := range s.nodeCount {
		m := s.newMember(pki.Identity{Role: pki.Node, Name: fmt.Sprint("node-", i+1)}, i, s.runNode)
		m.credentials, m.signer = s.issue(m.Identity), s.issue(pki.Identity{Role: pki.Signer, Name: m.Name})
		s.nodes = append(s.nodes, m)
		s.cluster.Nodes = append(s.cluster.Nodes, s.sets[i%s.setCount].enrol(m, s.siteOf(i)))
	}
	s.cluster.Shards = control.Place(s.cluster.Nodes, s.shards, s.replicas)
	for i := range s.applianceCount {
		m := s.newMember(pki.Identity{Role: pki.Client, Name: fmt.Sprint("appliance-", i+1), Write: []string{objectPrefix}}, i, s.runAppliance)
		m.credentials = s.issue(m.Identity)
		s.appliances = append(s.appliances, m)
	}

	registrar := s.NewMachine("init").Start(pki.Identity{}, func(p *machine.Process) {
		for _, m := range s.anchors {
			s.must(anchor.Register(p.Dir(m.programs[0].data.disk), s.cluster, m.Name, true))
		}
	})
	s.RunUntil(time.Minute, func() bool { return !registrar.Alive() })
	for _, m := range s.members() {
		m.saved = append(m.saved, m.programs[0].data.copy())
	}
	s.drawWorkload()
}

func (s *sim) issue(id pki.Identity) *pki.Credentials {
	credentials, err := s.issuer.Issue(id, machine.Epoch)
	s.must(err)
	return credentials
}

// idleCores is what a node or an anchor measures. Where nodes may count as busy it varies, so that rounds of every length come and go.
func (s *sim) idleCores() float64 {
	if s.busyRate == 0 {
		return 1
	}
	return s.Rand.Float64()
}
