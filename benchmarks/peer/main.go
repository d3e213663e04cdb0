// Command peer measures a fresh cluster of a system that Ledgerlock is compared with.
//
//	peer [flags] SYSTEM[/SETTING:NUMBER]... RATE...
//
// The load, and the report, are those of "ledgerlock bench". A rate of 0 is saturation.
// Several rates are offered to the same cluster, one after another, which is a quick way to try a setting.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

var (
	cpus     = flag.String("server-cpus", "0-11", "the `cores` of the servers, poolers and gateways, as taskset takes them")
	basePort = flag.Int("base-port", 22000, "the first of 100 loopback ports")
	parent   = flag.String("dir", os.TempDir(), "where the servers' data goes while they run")
	duration = flag.Duration("duration", 15*time.Second, "how long to measure each rate")
	objects  = flag.Int("objects", 60_000, "how many objects; a fleet has a client for each")
	inFlight = flag.Int("in-flight", 16384, "the most calls at once in one process, up to half its objects; later ones wait, and the wait counts")
	parts    = flag.Int("parts", 1, "the least `number` of processes that share a fleet's load")
	useText  = flag.Bool("text", false, "commit configurations, compressed with Zstandard, in place of random bytes")
	cold     = flag.Bool("cold", false, "a fleet's clients connect for each commit, and resume their TLS sessions")
	asJSON   = flag.Bool("json", false, "print the reports as JSON")
	role     = flag.String("role", "", "set by the program for the processes that it starts: part, or the address of a gateway")
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "peer:", err)
		os.Exit(1)
	}
}

func run() error {
	if flag.Parse(); flag.NArg() < 2 || *duration <= 0 || *objects < 100 {
		return errors.New("usage: peer [flags] SYSTEM[/SETTING:NUMBER]... RATE..., with a positive --duration and at least 100 --objects")
	}
	s, err := parseSystem(flag.Arg(0))
	if err != nil {
		return err
	}
	var rates []float64
	for _, text := range flag.Args()[1:] {
		rate, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return fmt.Errorf("%q is not a rate", text)
		}
		rates = append(rates, float64(rate))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(len(rates))*(*duration+10*time.Second)+3*time.Minute)
	defer cancel()

	if *role == rolePart || s.front == nil {
		highest := slices.Max(rates)
		if slices.Contains(rates, 0) {
			highest = 0
		} else if s.front != nil {
			highest /= float64(partCount())
		}
		defer load.SpaceCollections(highest)()
	}
	switch *role {
	case "":
		return measureAndPrint(ctx, s, rates)
	case rolePart:
		return servePart(ctx, s.front)
	}
	return serveGateway(ctx, s.product, *role)
}

// inRole is the command line that runs this program again, for the same system.
func inRole(role string) ([]string, error) {
	self, err := os.Executable()
	return append([]string{self, "--role", role}, os.Args[1:]...), err
}

func measureAndPrint(ctx context.Context, s system, rates []float64) error {
	c, ctx, err := newCluster(ctx, *parent, *cpus, ports(*basePort))
	if err != nil {
		return err
	}
	defer c.close()
	reports, err := measure(ctx, c, s, rates)
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	for _, report := range reports {
		if !*asJSON {
			fmt.Println(report)
		} else if err := json.NewEncoder(os.Stdout).Encode(report); err != nil {
			return err
		}
	}
	return nil
}
