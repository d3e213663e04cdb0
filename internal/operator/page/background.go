package page

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

const (
	// maxChoices bounds the counts of one kind that several browsers can have at once.
	maxChoices = 4
	// A count reads every object. So the pause after it is a multiple of the time that it took,
	// and a longer one if nothing had changed.
	busyPause, idlePause = 2, 10
	countTimeout         = 5 * time.Minute
)

// subject is something to count, which gives a view of type V.
type subject[V any] interface {
	comparable
	// count returns a new view, and whether its figures are those of the last.
	count(ctx context.Context, cluster Cluster, last V) (view V, unchanged bool)
}

// background counts only while a browser asks, and makes no page wait for a large fleet. The zero value is ready.
type background[S subject[V], V any] struct {
	mu     sync.Mutex
	counts map[S]*counting[V]
}

type counting[V any] struct {
	view    V
	running bool
	due     time.Time
}

// refresh returns the last view, which is at first the zero one, and starts another count if that is due.
func (b *background[S, V]) refresh(cluster Cluster, chosen S) V {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.counts == nil {
		b.counts = map[S]*counting[V]{}
	}
	c := b.counts[chosen]
	if c == nil {
		for other, old := range b.counts {
			if len(b.counts) >= maxChoices && !old.running {
				delete(b.counts, other)
			}
		}
		if c = new(counting[V]); len(b.counts) >= maxChoices {
			return c.view
		}
		b.counts[chosen] = c
	}
	if !c.running && !time.Now().Before(c.due) {
		c.running = true
		go b.recount(cluster, chosen, c, c.view)
	}
	return c.view
}

func (b *background[S, V]) recount(cluster Cluster, chosen S, c *counting[V], last V) {
	ctx, cancel := context.WithTimeout(context.Background(), countTimeout)
	defer cancel()
	began := time.Now()
	view, unchanged := chosen.count(ctx, cluster, last)
	pause := busyPause * time.Since(began)
	if unchanged {
		pause = idlePause * time.Since(began)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	c.view, c.running, c.due = view, false, time.Now().Add(min(max(pause, minInterval), 2*time.Minute))
}

// problemOf says why a count has failed, if it has.
func problemOf(err error) string {
	if errors.Is(err, ledgerlock.ErrDenied) && !transport.IsRefusal(err) {
		return "This profile may not read their objects."
	} else if err != nil {
		return err.Error()
	}
	return ""
}
