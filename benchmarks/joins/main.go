// Command joins measures a fleet that joins at a steady rate, and then renews, and what that costs another client's commits.
// Each appliance has a key and handshakes of its own, and reads a head with each new certificate.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/benchmarks/bystander"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/client/setup"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
	"github.com/ledgerlock/ledgerlock/internal/server/accesslog"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var (
	binaryPath = flag.String("ledgerlock", "ledgerlock", "the `path` of the binary")
	rate       = flag.Int("rate", 1000, "appliances a second")
	duration   = flag.Duration("duration", 20*time.Second, "of each phase")
	serverCPUs = flag.String("server-cpus", "", "pin all nodes and anchors to these `cores`, such as 0-11")
)

func isolated(s *setup.Client) { s.Isolated = true }

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	cluster := must.Get(local.Start(ctx, local.Options{Binary: *binaryPath}))
	defer cluster.Close()
	var servers []int
	for _, name := range cluster.Machines() {
		if servers = append(servers, cluster.Process(name).PID()); *serverCPUs != "" {
			must.Do(exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", *serverCPUs, strconv.Itoa(cluster.Process(name).PID())).Run())
		}
	}
	other := must.Get(ledgerlock.New(cluster.AdminProfile(), ledgerlock.WithStateDir(cluster.Path("state"))))
	defer other.Close()
	fleet := make([]*ledgerlock.Profile, int(duration.Seconds()*float64(*rate)))
	token, _, err := other.Admin().CreateToken(ctx, admin.TokenTerms{Write: []string{"fleet/{name}/"}, Read: []string{"shared/"}, Uses: uint64(len(fleet))})
	if err != nil {
		return err
	}
	states := must.Get(os.MkdirTemp("/dev/shm", "joins")) // The appliances' syncs must not share the servers' disk.
	defer func() { must.Do(os.RemoveAll(states)) }()
	logSize := func() int64 { return must.Get(os.Stat(cluster.Path("node-1/data/log/" + accesslog.FileName))).Size() }
	for _, phase := range []struct {
		name string
		step func(i int) error
	}{
		{"nothing", func(int) error { return nil }},
		{"join", func(i int) (err error) {
			if fleet[i], err = ledgerlock.Join(ctx, token, fmt.Sprintf("%016x", host.Random()), must.Get(profile.NewKey("")), nil, isolated); err != nil {
				return err
			}
			return read(ctx, fleet[i], states, false)
		}},
		{"renew", func(i int) error { return read(ctx, fleet[i], states, true) }},
	} {
		size, before, began, stop := logSize(), must.Get(load.Processes(servers...)(ctx)), time.Now(), bystander.Start(ctx, other)
		took, err := atRate(len(fleet), phase.step)
		if err != nil {
			return err
		}
		count, elapsed, after := len(took), time.Since(began), must.Get(load.Processes(servers...)(ctx))
		fmt.Printf("%s: %.0f/s, p50 %s, p99 %s; servers %.2f cores; access log +%d bytes each; others' %s\n", phase.name, float64(count)/elapsed.Seconds(),
			took[count/2], took[count*99/100], (after.CPU-before.CPU).Seconds()/elapsed.Seconds(), (logSize()-size)/int64(count), stop())
	}
	if used := must.Get(other.Admin().Tokens(ctx))[0].Used; used != uint64(len(fleet)) {
		return fmt.Errorf("%d have joined, and the token has counted %d", len(fleet), used)
	}
	return nil
}

func read(ctx context.Context, p *ledgerlock.Profile, states string, renew bool) error {
	client := must.Get(ledgerlock.New(p, isolated, ledgerlock.WithStateDir(filepath.Join(states, p.Credentials.Identity.Name))))
	defer client.Close()
	if renew {
		if _, err := client.Renew(ctx); err != nil {
			return err
		}
	}
	_, err := client.Head(ctx, "fleet/"+p.Credentials.Identity.Name+"/config")
	return err
}

// atRate returns how long each step has taken from when it was due, in order of that.
func atRate(count int, step func(i int) error) ([]time.Duration, error) {
	took, failures, began := make([]time.Duration, count), make([]error, count), time.Now()
	var steps sync.WaitGroup
	for i := range count {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(*rate))
		time.Sleep(time.Until(due))
		steps.Go(func() {
			failures[i] = step(i)
			took[i] = time.Since(due).Round(time.Millisecond)
		})
	}
	steps.Wait()
	slices.Sort(took)
	return took, cmp.Or(failures...)
}
