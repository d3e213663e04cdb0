// Command watchers measures what idle watchers cost a fresh cluster and their links, how soon commits reach them,
// and how long it takes to list their objects. Each watcher has its own identity and connection.
//
// Latency runs from the start of a Put to the verified contents in a watcher's hands.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/benchmarks/bystander"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

var (
	binaryPath = flag.String("ledgerlock", "ledgerlock", "the `path` of the binary")
	watchers   = flag.Int("watchers", 10_000, "how many watch")
	objects    = flag.Int("objects", 1, "how many objects they are spread over")
	rounds     = flag.Int("rounds", 20, "how often to commit to every object")
	size       = flag.Int("size", 1024, "of the contents, in bytes, from 8")
	pause      = flag.Duration("pause", time.Second, "after each round has reached everyone")
	rate       = flag.Int("rate", 5000, "commits a second, within a round")
	idle       = flag.Duration("idle", 0, "first measure the cost of doing nothing, for so long")
	stall      = flag.Duration("stall", 0, "give the watchers the buffers of a slow link, and stop them for so long in each round")
	burst      = flag.Int("burst", 1, "commits to each object in a round, one after another")
	kill       = flag.Bool("kill", false, "kill a node just before the first round")
	beside     = flag.Bool("beside", false, "time unrelated commits during the rounds")
	heartbeat  = flag.Duration("heartbeat", ledgerlock.DefaultHeartbeat, "the watchers'")
)

// perProcess fits a limit of 20,000 open files, for nodes and for crowds.
const perProcess = 12_000

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	run := measure
	if flag.NArg() > 0 {
		run = serveCrowd
	}
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func objectName(i int) string { return fmt.Sprintf("site/%06d/config", i) }

func measure(ctx context.Context) error {
	if min(*watchers, *objects, *burst, *rate) < 1 {
		return errors.New("-watchers, -objects, -burst and -rate are at least 1")
	}
	processes := (*watchers + perProcess - 1) / perProcess
	cluster, err := local.Start(ctx, local.Options{Binary: *binaryPath, Nodes: max(3, processes)})
	if err != nil {
		return err
	}
	defer cluster.Close()
	admin, err := ledgerlock.New(cluster.AdminProfile(), ledgerlock.WithStateDir(cluster.Path("state")), ledgerlock.WithCompression())
	if err != nil {
		return err
	}
	defer admin.Close()
	fmt.Printf("%d watchers of %d objects, on %d nodes\n", *watchers, *objects, len(cluster.Nodes()))
	if err := commitToAll(ctx, admin); err != nil {
		return err
	}
	if err := timeListing(ctx, admin); err != nil {
		return err
	}
	if err := idleCost(ctx, admin, nil, "no watchers"); err != nil {
		return err
	}
	all, err := startCrowds(ctx, cluster.Path("admin.toml"), processes)
	defer all.stop()
	if err == nil {
		_, err = all.await(1)
	}
	if err == nil {
		err = idleCost(ctx, admin, all, "idle watchers")
	}
	if err != nil {
		return err
	}
	u, _, err := during(ctx, admin, all, func() error { return timeRounds(ctx, cluster, admin, all) })
	if err != nil {
		return err
	}
	if deliveries := *watchers * *rounds * *burst; deliveries > 0 && !*kill {
		each := func(total time.Duration) time.Duration {
			return (total / time.Duration(deliveries)).Round(time.Microsecond)
		}
		fmt.Printf("each delivery, with its share of the commits and the pauses: %s of the nodes' CPU, %s of the watchers', %d bytes\n",
			each(u.nodes), each(u.crowds), u.bytes/uint64(deliveries))
	}
	for _, name := range cluster.Nodes() {
		if cluster.Running(name) {
			fmt.Printf("%s: peak resident memory %d MiB\n", name, peakMemory(cluster.Process(name).PID())>>20)
		}
	}
	return nil
}

func timeRounds(ctx context.Context, cluster *local.Cluster, admin *ledgerlock.Client, all crowds) (err error) {
	var latencies, slowest []time.Duration
	if *beside {
		stop := bystander.Start(ctx, admin)
		defer func() { fmt.Println("unrelated commits meanwhile:", stop()) }()
	}
	for round := range *rounds {
		if time.Sleep(*pause); *kill && round == 0 {
			err = cluster.Kill("node-1")
		}
		all.stall()
		for range *burst {
			err = cmp.Or(err, commitToAll(ctx, admin))
		}
		if err != nil {
			return err
		}
		r, err := all.await(1 + (round+1)**burst)
		if err != nil {
			return err
		}
		latencies, slowest = append(latencies, r.Latencies...), append(slowest, slices.Max(r.Latencies))
	}
	if len(latencies) > 0 {
		fmt.Printf("%d deliveries of %d bytes: p50 %s, p99 %s\n", len(latencies), *size, quantile(latencies, 0.5), quantile(latencies, 0.99))
		fmt.Printf("the last watcher of a round: median %s, worst %s\n", quantile(slowest, 0.5), quantile(slowest, 1))
	}
	return nil
}

func quantile(all []time.Duration, q float64) time.Duration {
	slices.Sort(all)
	return all[int(q*float64(len(all)-1))].Round(100 * time.Microsecond)
}

func peakMemory(pid int) int {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	kiB, _ := strconv.Atoi(append(strings.Fields(rest), "0")[0])
	return kiB << 10
}

// commitToAll makes one round.
func commitToAll(ctx context.Context, admin *ledgerlock.Client) error {
	var writers sync.WaitGroup
	failures, start := make([]error, *objects), time.Now()
	for i := range *objects {
		time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(*rate))))
		writers.Go(func() {
			if v, err := admin.Put(ctx, objectName(i), nextContents()); v.Outcome != ledgerlock.Committed {
				failures[i] = errors.Join(err, errors.New(v.String()))
			}
		})
	}
	writers.Wait()
	return cmp.Or(failures...)
}

func timeListing(ctx context.Context, admin *ledgerlock.Client) error {
	listed, start := 0, time.Now()
	for _, err := range admin.List(ctx, "site/") {
		if listed++; err != nil {
			return err
		}
	}
	fmt.Printf("listed %d objects in %s\n", listed, time.Since(start).Round(100*time.Microsecond))
	return nil
}

// usage is a reading of the counters.
type usage struct {
	at            time.Time
	nodes, crowds time.Duration // of processor time
	memory, bytes uint64        // of all nodes, and on all watchers' links
}

// during returns how the counters rose while something ran, and the memory at its end.
func during(ctx context.Context, admin *ledgerlock.Client, all crowds, run func() error) (u usage, took time.Duration, err error) {
	read := func() (u usage) {
		status, statusErr := admin.Admin().Status(ctx)
		r, crowdErr := all.await(0)
		if err = cmp.Or(err, statusErr, crowdErr); err != nil {
			return u
		}
		for _, node := range status.Nodes {
			u.nodes, u.memory = u.nodes+node.CPU, u.memory+node.MemoryBytes
		}
		return usage{time.Now(), u.nodes, r.CPU, u.memory, r.Bytes}
	}
	before := read()
	err = cmp.Or(err, run())
	u = read()
	u.nodes, u.crowds, u.bytes = u.nodes-before.nodes, u.crowds-before.crowds, u.bytes-before.bytes
	return u, u.at.Sub(before.at), err
}

// idleCost prints what the nodes use while nothing commits, and what the watchers' links carry.
func idleCost(ctx context.Context, admin *ledgerlock.Client, all crowds, label string) error {
	if *idle == 0 {
		return nil
	}
	time.Sleep(5 * time.Second) // for the last work to end
	u, took, err := during(ctx, admin, all, func() error {
		time.Sleep(*idle)
		return nil
	})
	if err != nil {
		return err
	}
	fmt.Printf("%s: all nodes use %.1f%% of a core, and %d MiB\n", label, 100*u.nodes.Seconds()/took.Seconds(), u.memory>>20)
	if all != nil {
		fmt.Printf("each link carries %.0f bytes an hour, both ways, with TCP and IPv4 headers\n", float64(u.bytes)/float64(*watchers)/took.Hours())
	}
	return nil
}
