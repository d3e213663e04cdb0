// Package bystander times the commits of an ordinary client, while a benchmark does something else to its cluster.
package bystander

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
)

const objects, period = 200, 200 * time.Millisecond

// Start commits 1,000 times a second until the result is called, which describes the latencies.
// Each runs from the time that its commit was due.
func Start(ctx context.Context, client *ledgerlock.Client) (stop func() string) {
	running, end := context.WithCancel(ctx)
	var writers sync.WaitGroup
	var mu sync.Mutex
	var latencies []time.Duration
	failures := 0
	for i := range objects {
		writers.Go(func() {
			object, contents := fmt.Sprint("bystander/", i), make([]byte, 1024)
			for due := time.Now().Add(period * time.Duration(i) / objects); running.Err() == nil; due = due.Add(period) {
				time.Sleep(time.Until(due))
				v, _ := client.Put(ctx, object, contents, ledgerlock.Uncompressed())
				mu.Lock()
				if latencies = append(latencies, time.Since(due)); v.Outcome != ledgerlock.Committed {
					failures++
				}
				mu.Unlock()
			}
		})
	}
	return func() string {
		end()
		writers.Wait()
		if slices.Sort(latencies); len(latencies) == 0 {
			return "no commits"
		}
		at := func(q float64) time.Duration {
			return latencies[int(q*float64(len(latencies)-1))].Round(100 * time.Microsecond)
		}
		return fmt.Sprintf("p50 %s, p99 %s, worst %s, %d not committed", at(0.5), at(0.99), at(1), failures)
	}
}
