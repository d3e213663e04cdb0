// Command compare finds, for each system, the highest rate of commits with p99 under 50 ms, or measures given rates.
// It prints a summary, and writes it, every report and a plot to a directory. Start it with run.sh.
// Flags after "--" go to each run of "ledgerlock bench".
//
// The systems take turns, one point each, so that a change in the machine's speed touches them all.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

var (
	systems = flag.String("systems", "fleet,fleet=a6a137e1,valkey-fleet,valkey-gateway-fleet,ledgerlock,ledgerlock=a6a137e1,valkey",
		"what to compare: ledgerlock, fleet or a peer. NAME=BUILD takes another build: a binary, a source directory or a git revision.\n"+
			"NAME@RATE,RATE measures only those rates (0 is saturation), and NAME@RATE.. starts the search at that rate")
	runs       = flag.Int("runs", 3, "how many runs at a rate must all meet the goal")
	resolution = flag.Float64("resolution", 0.08, "stop when a missed rate is within this fraction of a met one")
	duration   = flag.Duration("duration", 15*time.Second, "of each run")
	sustained  = flag.Duration("sustained", time.Minute, "repeat each search, except a fleet's, with runs this long; 0 skips that")
	clients    = flag.Int("clients", 60_000, "the size of a fleet")
	useText    = flag.Bool("text", false, "commit configurations, which a peer's clients compress too, in place of random bytes")
	sameLoad   = flag.Bool("same-load", false, "load the servers of other builds with this build's bench, in place of their own")
	diskRate   = flag.Float64("disk-rate", 500, "the `MB/s` that the disk sustains; a pause makes up for what a run writes beyond it, and 0 is no pause")
	touch      = flag.Float64("touch", 0.5, "the `share` of the free memory to use once beforehand, which a new virtual machine needs")
	serverCPUs = flag.String("server-cpus", "0-11", "the servers' `cores`")
	loadCPUs   = flag.String("load-cpus", "12-31", "the load's `cores`")
	basePort   = flag.Int("base-port", 22000, "the first of 100 loopback ports")
	dataDir    = flag.String("dir", os.TempDir(), "where servers keep their data; it must be on a real disk")
	out        = flag.String("out", "", "the `directory` for runs.jsonl, summary.txt and latency.svg (default: results, beside run.sh)")
	onlyBuild  = flag.Bool("prepare", false, "build and install what the systems need, and measure nothing")
	scripts    = flag.String("scripts", ".", "the `directory` of run.sh")
	peersDir   = flag.String("peers", "", "the `directory` to install the peers in (default: take them from PATH)")
)

func main() {
	flag.Parse()
	log.SetFlags(log.Ltime)
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	searches, err := parseSystems(*systems, *duration)
	if err != nil {
		return err
	}
	if flag.NArg() > 0 && !strings.HasPrefix(flag.Arg(0), "-") {
		return fmt.Errorf("%q is not a flag: name the systems with --systems", flag.Arg(0))
	}
	if *runs < 1 || !(*resolution >= 0.02) || *duration <= 0 || *clients < 1 {
		return errors.New("--runs and --clients must be at least 1, --resolution at least 0.02, and --duration positive")
	}
	binaries, err := prepare(ctx, searches)
	if err == nil && *touch > 0 {
		err = touchMemory(min(*touch, 0.9))
	}
	if err != nil || *onlyBuild {
		return err
	}
	dir := cmp.Or(*out, filepath.Join(*scripts, "results"))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	record, err := os.Create(filepath.Join(dir, "runs.jsonl"))
	if err != nil {
		return err
	}
	defer record.Close()

	c := &comparison{searches: searches, binaries: binaries, record: json.NewEncoder(record)}
	failure := c.run(ctx)
	text := summary(c.searches, *runs)
	fmt.Print(text) // What was measured before a failure is still worth having.
	return errors.Join(failure, os.WriteFile(filepath.Join(dir, "summary.txt"), []byte(text), 0o644), draw(searches, filepath.Join(dir, "latency.svg")))
}

// A comparison is all the searches of one command.
type comparison struct {
	searches []*search
	binaries map[string]string // by build
	record   *json.Encoder
}

func (c *comparison) run(ctx context.Context) error {
	if err := c.takeTurns(ctx); err != nil {
		return err
	}
	// Latencies compare only at one rate, so each build also runs at the best peer's.
	for _, s := range c.searches {
		if peer := bestPeer(c.searches, s, *runs); peer != nil && !s.isPeer() && s.bisect {
			s.required = append(s.required, peer.result(*runs))
		}
	}
	if err := c.takeTurns(ctx); err != nil {
		return err
	}
	if err := c.measureWithoutFleets(ctx); err != nil {
		return err
	}
	for _, s := range slices.Clone(c.searches) {
		if best := s.result(*runs); *sustained > 0 && s.bisect && !s.isFleet() && best > 0 {
			long := newSearch(s.system, *sustained)
			long.first = best
			c.searches = append(c.searches, long)
		}
	}
	return c.takeTurns(ctx)
}

// takeTurns measures one point of each search in turn, until none wants another.
func (c *comparison) takeTurns(ctx context.Context) error {
	for searching := true; searching; {
		searching = false
		for _, s := range c.searches {
			rate, more := s.next(*runs, *resolution)
			if !more {
				continue
			}
			searching = true
			report, err := c.measure(ctx, point{system: s.system, rate: rate, duration: s.duration})
			if err != nil {
				return err
			}
			s.add(rate, report)
		}
	}
	return nil
}

// measureWithoutFleets repeats the lowest rate of each fleet's search over a few connections. The difference in memory is that of the connections.
func (c *comparison) measureWithoutFleets(ctx context.Context) (err error) {
	for _, s := range c.searches {
		if rates := s.rates(); s.name == fleet && len(rates) > 0 && s.bisect {
			if s.withoutFleet, err = c.measure(ctx, point{system: s.system, rate: rates[0], duration: s.duration, withoutFleet: true}); err != nil {
				return err
			}
		}
	}
	return nil
}

// measure runs a point, records it, and fails if its figures are void.
func (c *comparison) measure(ctx context.Context, p point) (*load.Report, error) {
	report, err := p.measure(ctx, c.binaries)
	if err != nil {
		return nil, fmt.Errorf("%v at %.0f/s: %w", p.system, p.rate, err)
	}
	log.Printf("%v %v %v", p.system, p.duration, report)
	if err := c.record.Encode(map[string]any{"system": p.String(), "without_fleet": p.withoutFleet, "report": report}); err != nil {
		return nil, err
	}
	// A run that has missed the goal anyway may be too broken to check.
	if err := report.Void(); report.Wrong > 0 || err != nil && report.Meets(goal) {
		return nil, fmt.Errorf("the figures of %v are void: %w", p.system, err)
	}
	return report, nil
}
