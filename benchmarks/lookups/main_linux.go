// Command lookups times look-ups of random old IDs, beside a steady load of commits, on a cluster with far more verdicts than its caches hold.
//
// It fills the cluster, and draws the IDs from a reading of all records, which it times too. A machine's page cache would hold
// the stores, so it keeps dropping their files from that. With -dir, later runs use the same cluster. That must be on a real disk.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

var (
	binary     = flag.String("ledgerlock", "ledgerlock", "the `path` of the binary")
	dir        = flag.String("dir", "", "keep the cluster in this `directory` (default: a temporary one)")
	nodes      = flag.Int("nodes", 3, "in the cluster")
	verdicts   = flag.Int("verdicts", 20_000_000, "fill the cluster up to about this many")
	commitRate = flag.Int("commits", 2000, "a second, beside the look-ups")
	lookupRate = flag.Int("lookups", 2000, "a second")
	duration   = flag.Duration("duration", 10*time.Second, "of the look-ups")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cluster, err := start(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	client, err := ledgerlock.New(cluster.AdminProfile())
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err := client.Admin().SetRetention(ctx, func(r *admin.Retention) { r.Contents = time.Second }); err != nil {
		return err
	}
	old, err := fill(ctx, cluster, client)
	if err != nil {
		return err
	}
	go keepCold(ctx, cluster)
	load := bench(ctx, cluster, *commitRate, *duration, "--objects", "2000", "--warmup", "0s")
	if load.Stdout = os.Stdout; load.Start() != nil {
		return fmt.Errorf("cannot run %s", *binary)
	}
	return errors.Join(lookUp(ctx, client, old), load.Wait())
}

func start(ctx context.Context) (*local.Cluster, error) {
	if _, err := os.Stat(filepath.Join(*dir, "admin.toml")); *dir != "" && err == nil {
		return local.Launch(*dir, *binary)
	}
	return local.Start(ctx, local.Options{Binary: *binary, Dir: *dir, Nodes: *nodes})
}

func bench(ctx context.Context, cluster *local.Cluster, rate int, length time.Duration, more ...string) *exec.Cmd {
	args := []string{"bench", "--profile", cluster.Path("admin.toml"), "--state", "/dev/shm", "--keep", "--rate", fmt.Sprint(rate), "--duration", length.String()}
	command := exec.CommandContext(ctx, *binary, append(args, more...)...)
	command.Stderr = os.Stderr
	return command
}

// fill returns an even sample of all receipts, with one for each look-up.
func fill(ctx context.Context, cluster *local.Cluster, client *ledgerlock.Client) (sample []admin.Record, _ error) {
	wanted, query := *lookupRate*int(duration.Seconds()), admin.RecordQuery{VersionsOnly: true}
	for seen, reading := 0, time.Duration(0); ; {
		began := time.Now()
		for page, err := range client.Admin().Records(ctx, query) {
			if err != nil {
				return nil, err
			}
			for i := range page.Records {
				if seen++; len(sample) < wanted {
					sample = append(sample, page.Records[i])
				} else if n := rand.IntN(seen); n < wanted {
					sample[n] = page.Records[i]
				}
			}
			query.After = page.Cursor
		}
		reading += time.Since(began)
		if fmt.Printf("records: read %d in %.1f s\n", seen, reading.Seconds()); seen >= max(*verdicts, wanted) {
			rand.Shuffle(len(sample), func(i, j int) { sample[i], sample[j] = sample[j], sample[i] })
			return sample, nil
		}
		if err := bench(ctx, cluster, 0, 30*time.Second, "--size", "16").Run(); err != nil {
			return nil, err
		}
	}
}

// keepCold drops the stores' tables from the page cache, ten times a second.
func keepCold(ctx context.Context, cluster *local.Cluster) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		tables, _ := filepath.Glob(cluster.Path("node-*/data/store/*/*.sst"))
		for _, path := range tables {
			if f, err := os.Open(path); err == nil { // Otherwise a compaction has just deleted it.
				_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED)
				_ = f.Close()
			}
		}
	}
}

// lookUp counts each look-up from the time at which it was due, and checks its answer.
func lookUp(ctx context.Context, client *ledgerlock.Client, old []admin.Record) error {
	times, failures := make([]time.Duration, len(old)), make([]error, len(old))
	var calls sync.WaitGroup
	next := time.Now()
	for i, r := range old {
		next = next.Add(time.Duration(rand.ExpFloat64() / float64(*lookupRate) * float64(time.Second)))
		due := next
		time.Sleep(time.Until(due))
		calls.Go(func() {
			v, err := client.Lookup(ctx, r.Object, r.ID)
			if times[i] = time.Since(due); err != nil || v.Receipt == nil || v.Receipt.Head() != r.Head {
				failures[i] = fmt.Errorf("version %d of %s is %v: %w", r.Head.Version, r.Object, v.Outcome, err)
			}
		})
	}
	calls.Wait()
	slices.Sort(times)
	millis := func(percentile int) float64 { return times[(len(times)-1)*percentile/100].Seconds() * 1000 }
	fmt.Printf("look-ups: %d a second, p50 %.1f ms, p99 %.1f ms, slowest %.1f ms\n", *lookupRate, millis(50), millis(99), millis(100))
	return cmp.Or(failures...)
}
