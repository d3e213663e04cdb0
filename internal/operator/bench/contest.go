package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
)

// A contest is many clients that each add one to the same counter, again and again.
// Its contents must always be its version, and its version must rise by one for each receipt.
type contest struct {
	name      string
	clients   []*ledgerlock.Client
	first     ledgerlock.Version // the head before the contest
	committed atomic.Uint64
	unknown   atomic.Uint64
}

func (r *run) newContest(ctx context.Context) (_ *contest, err error) {
	c := &contest{name: fmt.Sprintf("%scontest-%d", r.Prefix, r.Part)}
	if c.clients, err = r.clients.several(r.Contenders); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	// Opening fences whatever an earlier run left in flight.
	session, err := c.clients[0].Open(ctx, c.name)
	if err != nil {
		return nil, err
	}
	c.first = session.Head().Version
	return c, nil
}

func (c *contest) run(ctx context.Context, w load.Window, recorder *load.Recorder) {
	load.SleepUntil(ctx, w.From.Add(-w.Warmup))
	var wg sync.WaitGroup
	for _, client := range c.clients {
		wg.Go(func() {
			for now := time.Now(); now.Before(w.Until()) && ctx.Err() == nil; now = time.Now() {
				outcome, err := c.increment(ctx, client)
				recorder.Record(now, outcome, err)
			}
		})
	}
	wg.Wait()
}

func (c *contest) increment(ctx context.Context, client *ledgerlock.Client) (load.Outcome, error) {
	var count uint64
	verdict, err := client.Update(ctx, c.name, []byte("add one"), func(current ledgerlock.Value) ([]byte, error) {
		count, _ = strconv.ParseUint(string(current.Contents), 10, 64) // It is 0 for a new object, and the receipt exposes anything else.
		if r := current.Verdict.Receipt; r != nil && r.Deleted {       // An earlier run has deleted it.
			count = uint64(r.Version)
		}
		count++
		return strconv.AppendUint(nil, count, 10), nil
	})
	switch {
	case err != nil:
		return judged(err)
	case verdict.Outcome == ledgerlock.Unknown:
		c.unknown.Add(1)
		return load.Unknown, verdict.Cause
	case verdict.Outcome == ledgerlock.Closed:
		return load.Closed, errors.New("an Update ran out of attempts")
	case verdict.Outcome == ledgerlock.Reused:
		return judged(fmt.Errorf("%w: the new ID %s is called reused", errWrong, verdict.ID))
	}
	c.committed.Add(1)
	if uint64(verdict.Receipt.Version) != count {
		return judged(fmt.Errorf("%w: the count %d became version %d of %q", errWrong, count, verdict.Receipt.Version, c.name))
	}
	return load.Done, nil
}

func (c *contest) check(ctx context.Context) error {
	head, err := c.clients[0].Head(ctx, c.name)
	least := c.first + ledgerlock.Version(c.committed.Load())
	if err == nil && (head.Version < least || head.Version > least+ledgerlock.Version(c.unknown.Load())) {
		return fmt.Errorf("%w: %q is at version %d, and its receipts reach %d", errWrong, c.name, head.Version, least)
	}
	return err
}
