// Command followers measures how far the followers of a prefix lag under load, what they cost commits, and how fast one catches up.
//
// Each argument is a run on a fresh cluster: a number of followers that use the library, or "command" or "gateway" for one that uses that.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

var (
	binary     = flag.String("ledgerlock", "ledgerlock", "the `path` of the binary")
	rate       = flag.Int("rate", 20_000, "commits a second")
	duration   = flag.Duration("duration", 10*time.Second, "of the load")
	shards     = flag.Int("shards", 6, "of the cluster")
	serverCPUs = flag.String("server-cpus", "", "move the nodes and anchors to these `cores`")
)

const prefix = "bench/"

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	for i := 0; i < flag.NArg() && err == nil; i++ {
		err = run(ctx, flag.Arg(i))
	}
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, who string) error {
	cluster, err := local.Start(ctx, local.Options{Binary: *binary, Shards: *shards})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := pin(ctx, cluster); err != nil {
		return err
	}
	follow, count := map[string]way{"command": byCommand, "gateway": byGateway}[who], 1
	if follow == nil {
		follow = byLibrary
		if count, err = strconv.Atoi(who); err != nil {
			return err
		}
	}
	following, stop := context.WithCancel(ctx)
	defer stop()
	var running sync.WaitGroup
	followers := make([]follower, count)
	for i := range followers {
		running.Go(func() {
			if err := follow(following, cluster, fmt.Sprint("follower-", i), false, followers[i].take); following.Err() == nil {
				followers[i].err = err
			}
		})
	}
	commits, err := load(ctx, cluster)
	stop()
	running.Wait()
	if err != nil || count == 0 {
		fmt.Printf("%s: %s\n", who, commits)
		return err
	}
	late, began := follower{heads: map[string]ledgerlock.Hash{}}, time.Now()
	err = errors.Join(follow(ctx, cluster, "late", true, late.take), late.err)
	took := time.Since(began)
	var lags []time.Duration
	least := late.count
	for _, f := range followers {
		lags, least, err = append(lags, f.lags...), min(least, f.count), errors.Join(err, f.err)
	}
	if slices.Sort(lags); len(lags) == 0 {
		return errors.Join(err, errors.New("no follower got a version"))
	}
	fmt.Printf("%s: %s; lag p50 %d p99 %d ms; slowest had %d%%; catch-up %.0f/s\n", who, commits,
		lags[len(lags)/2].Milliseconds(), lags[len(lags)*99/100].Milliseconds(), 100*least/late.count, float64(late.count)/took.Seconds())
	return err
}

func pin(ctx context.Context, cluster *local.Cluster) (err error) {
	for _, name := range cluster.Machines() {
		if *serverCPUs != "" && err == nil {
			err = exec.CommandContext(ctx, "taskset", "--all-tasks", "--cpu-list", "--pid", *serverCPUs, fmt.Sprint(cluster.Process(name).PID())).Run()
		}
	}
	return err
}

type follower struct {
	count int
	lags  []time.Duration            // These are of one version in 64.
	heads map[string]ledgerlock.Hash // If this is not nil, the order is checked.
	err   error
}

func (f *follower) take(v *ledgerlock.Change) {
	if f.count++; f.count%64 == 0 {
		f.lags = append(f.lags, time.Since(v.Time))
	}
	if f.heads == nil {
		return
	}
	if v.Previous != f.heads[v.Object] {
		f.err = fmt.Errorf("version %d of %s is out of order", v.Version, v.Object)
	}
	f.heads[v.Object] = v.Hash
}

// load runs the commits, and describes how they fared.
func load(ctx context.Context, cluster *local.Cluster) (string, error) {
	out, err := command(ctx, cluster, "load", "bench", "--rate", fmt.Sprint(*rate), "--duration", duration.String(), "--keep").Output()
	var report struct {
		Rate float64 `json:"committed_per_s"`
		P50  float64 `json:"p50_ms"`
		P99  float64 `json:"p99_ms"`
		CPU  float64 `json:"server_cpu_us_per_commit"`
	}
	err = errors.Join(err, json.Unmarshal(out, &report))
	return fmt.Sprintf("%.0f/s p50 %.1f p99 %.1f ms %.0f µs", report.Rate, report.P50, report.P99, report.CPU), err
}
