// Package sim runs the real client, node and anchor on simulated machines, under faults that a seed draws.
//
// A run draws a cluster (shape.go, anchors.go, sites.go) and starts it (program.go, appliance.go). Appliances work (workload.go)
// while faults strike (faults.go, damage.go, lives.go, replay.go, datagrams.go), many of them in the protocol's narrow windows (aim.go).
// Then the faults stop, the cluster must recover, and the history must pass the checker (operator.go).
// All along, watchers check the protocol's rules from outside, by its frames and disks (tap.go, watch_*.go).
package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// Result says what a run did.
type Result struct {
	// Trace is the same for every run of a seed.
	Trace uint64
	// Counts has the calls, faults and notable events, by name.
	Counts map[string]int
}

type sim struct {
	*machine.World
	shape
	log    *slog.Logger
	counts map[string]int

	cluster *pb.ClusterMap
	issuer  *pki.Issuer
	roots   seal.RootKeys

	nodes, anchors, appliances []*member
	sets                       []*anchorSet
	running                    map[*machine.Process]*program

	history check.History
	witness *check.Witness
	workload
	faults
	aim
	recorder
	officer      *machine.Process // nil if the seed has none
	guests       []*guest         // whom it has started
	revokedNames []string         // some of those that the officer was told are revoked
	rationer     *machine.Process // nil if the seed has none
	recordReader *recordReader    // nil if the seed has none
	archiving    *archiving       // nil if the seed has no archive
	factory      *factory         // nil if nobody joins
	readsAll     bool             // The final audit reads the contents of every version, and not only of a few.
	reshaping
	copies
	disaster
	decay
	lastCopies
	watchers

	commands       *commands  // This is nil unless an appliance only runs commands.
	rebuilt        []uint32   // A store of each of these shards has been rebuilt.
	blockedWatches []follower // These have ended on damaged contents.
}

// Run runs one seed, and fails the test if a rule or a promise breaks. Logs go to out, unless that is nil.
func Run(t *testing.T, seed uint64, out io.Writer) Result {
	s := newSim(t, seed, out)
	s.neverFinished = seed%7 == 6
	return s.runSeed(seed)
}

func (s *sim) runSeed(seed uint64) Result {
	s.collectEagerly()
	s.drawSites(seed)
	s.begin()
	s.startFaults()
	s.addSiteFaults()
	if seed%5 == 3 {
		s.shareHosts()
	}
	s.startDecay()
	s.startOfficer()
	s.startReshaper()
	s.startRationing(seed)
	s.startReadingRecords(seed)
	s.startArchiving(seed)
	s.startFactory(seed)
	if seed%2 == 1 {
		s.startCommands()
	}
	s.RunFor(s.storm)
	return s.finish()
}

func newSim(t *testing.T, seed uint64, out io.Writer) *sim {
	s := &sim{World: machine.NewWorld(t, seed), counts: map[string]int{}, running: map[*machine.Process]*program{}}
	s.log = s.newLogger(out)
	s.drawShape()
	return s
}

// begin builds the cluster in its shape, and starts every program.
func (s *sim) begin() {
	s.log.Info("shape", "drawn", fmt.Sprintf("%+v", s.shape))
	s.build()
	s.drawPaths()
	s.startWatchers()
	s.startWarden()
	s.startUpgrader()
	for _, m := range s.members() {
		s.startAfter(m.programs[0], s.Between(time.Microsecond, s.election/2))
	}
}

// finish ends the faults, and checks the recovery and the history.
func (s *sim) finish() Result {
	s.stopFaults()
	s.followMap()
	operator := s.startOperator()
	if !s.RunUntil(time.Hour, func() bool { return !operator.Alive() }) {
		s.failf("the operator never finished")
	}
	s.checkSites()
	s.counts["runs"], s.counts["steps"], s.counts["simulated ms"] = 1, s.Steps(), int(s.Now().Milliseconds())
	return Result{s.Trace(), s.counts}
}

func (s *sim) failf(format string, args ...any) { s.Fail(fmt.Errorf(format, args...)) }

// must fails the run if the simulator's own step does.
func (s *sim) must(err error) {
	if err != nil {
		panic(err)
	}
}

// note counts an event, and logs it.
func (s *sim) note(event string, args ...any) {
	s.counts[event]++
	s.log.Log(context.Background(), slog.LevelInfo, event, args...)
}

func (s *sim) newLogger(out io.Writer) *slog.Logger {
	if out == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(out, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				a.Value = slog.StringValue(fmt.Sprintf("%.6f", s.Now().Seconds()))
			}
			return a
		},
	}))
}

// pick draws one of some choices.
func pick[T any](s *sim, choices ...T) T { return choices[s.Rand.IntN(len(choices))] }

// recent draws from a list, mostly from near its end.
func recent[T any](s *sim, list []T) T {
	return list[len(list)-1-min(s.Rand.IntN(len(list)), s.Rand.IntN(pick(s, 2, 6, len(list))))]
}

// swarm is a random subset of some choices, with random weights. Leaving kinds out lets the rest go deeper.
func swarm[T any](s *sim, keep float64, choices []T) (weighted []T) {
	for len(weighted) == 0 {
		for _, c := range choices {
			if s.Chance(keep) {
				for range pick(s, 1, 1, 2, 4) {
					weighted = append(weighted, c)
				}
			}
		}
	}
	return weighted
}
