// Command calls times each call of the library and each command, one at a time, and prints a table.
//
// It counts a call's round trips by timing it again through a proxy that adds a known delay.
// Those of a command, and of a first call, include one for TCP and one for TLS.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/local"
)

var (
	binary      = flag.String("ledgerlock", "ledgerlock", "the `path` of the binary")
	profilePath = flag.String("profile", "", "an admin's, for a cluster that may get objects, a label and tokens (default: a fresh one on this machine)")
	prefix      = flag.String("prefix", "calls/", "of the objects' names; the old retry repeats the first commit ever made there")
	parent      = flag.String("dir", os.TempDir(), "where state directories go; on a real disk, the times include the client's fsync")
	repeats     = flag.Int("n", 200, "how often to time a call with small contents; a tenth as often with large ones")
	roundTrip   = flag.Duration("round-trip", 200*time.Millisecond, "the proxy's delay; 0 counts no round trips")
	only        = flag.String("only", "", "time only the calls whose names match this `regexp`")
	atOnce      = flag.Bool("at-once", false, "time all the rows at once, for a slow link; the old objects must exist")
)

const small, large = 100, 1 << 20

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp(*parent, "ledgerlock-calls-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if *profilePath == "" {
		cluster, err := local.Start(ctx, local.Options{Binary: *binary, Dir: filepath.Join(dir, "cluster")})
		if err != nil {
			return err
		}
		defer cluster.Forget() //nolint:errcheck // What is left takes a few KiB until the next reboot.
		defer cluster.Close()
		*profilePath = cluster.Path("admin.toml")
	}
	distant := filepath.Join(dir, "distant.toml")
	if err := writeDistantProfile(ctx, distant); err != nil {
		return err
	}

	var rows []func() (string, error)
	for _, c := range slices.Concat(libraryCalls, commands) {
		for _, size := range []int{small, large} {
			if wanted.MatchString(c.name) && (size == small || c.sized) {
				row := sync.OnceValues(func() (string, error) { return c.row(ctx, distant, dir, size) })
				if rows = append(rows, row); *atOnce {
					go func() { _, _ = row() }() // the loop below gets the result
				}
			}
		}
	}
	fmt.Println("| Call | Contents, bytes | p50, ms | p99, ms | Round trips |\n|---|--:|--:|--:|--:|")
	var failures error
	for _, row := range rows {
		line, err := row()
		fmt.Println(line)
		failures = errors.Join(failures, err)
	}
	return failures
}

// row measures one line of the table.
func (c call) row(ctx context.Context, distant, dir string, size int) (string, error) {
	n := *repeats
	if size == large {
		n /= 10
	}
	near, err := c.time(ctx, *profilePath, dir, size, max(n, 1))
	trips := ""
	if err == nil && *roundTrip > 0 {
		var far []time.Duration
		if far, err = c.time(ctx, distant, dir, size, 3); err == nil {
			trips = fmt.Sprintf("%.0f", max(0, percentile(far, 50)-percentile(near, 50))/(roundTrip.Seconds()*1000))
		}
	}
	if err != nil {
		return fmt.Sprintf("| %s | %d | failed | | |", c.name, size), fmt.Errorf("%s, %d bytes: %w", c.name, size, err)
	}
	return fmt.Sprintf("| %s | %d | %.2f | %.2f | %s |", c.name, size, percentile(near, 50), percentile(near, 99), trips), nil
}

// writeDistantProfile writes a copy of the profile that reaches every address through a delay.
func writeDistantProfile(ctx context.Context, path string) error {
	profile, err := ledgerlock.LoadProfile(*profilePath)
	if err != nil {
		return err
	}
	for i, address := range profile.Addresses {
		if profile.Addresses[i], err = delay(ctx, address, *roundTrip); err != nil {
			return err
		}
	}
	return os.WriteFile(path, profile.Marshal(), 0o600)
}

// time returns the times of n calls, shortest first. One call before them is not timed.
func (c call) time(ctx context.Context, profile, dir string, size, n int) (times []time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	f, err := newFixture(ctx, profile, dir, size)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.client.Close()) }()
	for range n + 1 {
		start := time.Now()
		if err := c.do(ctx, f); err != nil {
			return nil, err
		}
		times = append(times, time.Since(start))
	}
	return slices.Sorted(slices.Values(times[1:])), nil
}

// percentile is in milliseconds.
func percentile(sorted []time.Duration, p int) float64 {
	return sorted[(len(sorted)*p+99)/100-1].Seconds() * 1000
}
