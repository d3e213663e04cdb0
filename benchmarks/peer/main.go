// Command peer measures one load point on a fresh cluster of a system that Ledgerlock is compared with.
//
//	peer [flags] SYSTEM RATE
//
// The load, and the report, are those of "ledgerlock bench". A rate of 0 is saturation.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/testing/bench/load"
)

// A system starts its servers, and connects to them once they can commit.
type system func(context.Context, *cluster) (store, error)

// systems has each peer in the settings that served it best. journal/valkey.md has those of Valkey and grouped PostgreSQL.
var systems = map[string]system{
	"postgres":         postgres{connections: 256, group: 1, commitDelay: 200}.start,
	"postgres-grouped": postgres{connections: 16, group: 256}.start,
	"valkey":           valkey{shards: 8, connections: 4, group: 512}.start,
	"valkey-6":         valkey{shards: 6, connections: 4, group: 512}.start,
	"valkey-4":         valkey{shards: 4, connections: 4, group: 512}.start,
	"etcd":             etcd{clusters: 1, threads: 12, connections: 2}.start,
	"etcd-3":           etcd{clusters: 3, threads: 4, connections: 1}.start,
	"nats":             jetStream{streams: 1, threads: 8, connections: 2}.start,
	"nats-3":           jetStream{streams: 3, threads: 8, connections: 2}.start,
}

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "peer:", err)
		os.Exit(1)
	}
}

func run() error {
	var (
		cpus     = flag.String("server-cpus", "0-11", "the servers' `cores`, as taskset takes them")
		port     = flag.Int("base-port", 22000, "the first of 50 loopback ports")
		parent   = flag.String("dir", os.TempDir(), "where the servers' data goes while they run")
		duration = flag.Duration("duration", 15*time.Second, "how long to measure")
		inFlight = flag.Int("in-flight", 16384, "the most calls at once; later ones wait, and the wait counts")
		asJSON   = flag.Bool("json", false, "print the report as JSON")
	)
	flag.Parse()
	start, known := systems[flag.Arg(0)]
	rate, err := strconv.ParseFloat(flag.Arg(1), 64)
	if !known || err != nil || !(rate >= 0) || flag.NArg() != 2 || *duration <= 0 {
		return fmt.Errorf("usage: peer [flags] %s RATE", strings.Join(slices.Sorted(maps.Keys(systems)), "|"))
	}
	defer load.SpaceCollections(rate)()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, *duration+3*time.Minute)
	defer cancel()

	c, ctx, err := newCluster(ctx, *parent, *cpus, *port)
	if err != nil {
		return err
	}
	defer c.close()
	s, err := start(ctx, c)
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	report, err := measure(ctx, s, c.pids, rate, *inFlight, *duration)
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	if *asJSON {
		return json.NewEncoder(os.Stdout).Encode(report)
	}
	fmt.Println(report)
	return nil
}
