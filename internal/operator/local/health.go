package local

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
)

const pollInterval = 25 * time.Millisecond

// WaitHealthy returns once every shard serves and every replica has joined.
// It fails as soon as it finds a machine that has ended by itself.
func (c *Cluster) WaitHealthy(ctx context.Context) error {
	return c.await(ctx, (*admin.Status).Healthy)
}

// flawless also requires every anchor to be in, so that the cluster can lose any one machine.
func flawless(s *admin.Status) bool { return s.Healthy() && len(s.Problems()) == 0 }

func (c *Cluster) await(ctx context.Context, ready func(*admin.Status) bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for ctx.Err() == nil && c.Crashed() == nil {
			time.Sleep(pollInterval)
		}
	}()
	client, err := ledgerlock.New(c.admin)
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := AwaitStatus(ctx, client, ready)
	if err == nil && !ready(status) {
		err = fmt.Errorf("the cluster is not healthy: %s", strings.Join(status.Problems(), "; "))
	}
	return cmp.Or(c.Crashed(), err)
}

// AwaitStatus asks for the status until it is ready or ctx ends, and returns the last that it got.
// An error means that it got none.
func AwaitStatus(ctx context.Context, client *ledgerlock.Client, ready func(*admin.Status) bool) (last *admin.Status, _ error) {
	for pause := pollInterval; ; pause = min(pause*5/4, time.Second) {
		status, err := client.Admin().Status(ctx)
		switch {
		case err != nil && last == nil:
			return nil, err
		case err != nil:
			return last, nil
		case ready(status):
			return status, nil
		}
		last = status
		select {
		case <-ctx.Done():
			return last, nil
		case <-time.After(pause):
		}
	}
}
