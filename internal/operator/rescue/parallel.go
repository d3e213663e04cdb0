package rescue

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
)

// partsAtOnce is how many shards' files are copied side by side. Each copy holds a few frames.
const partsAtOnce = 16

// inParallel does jobs 0 to n-1, up to width at a time. The first error ends the others' context, and is returned once they have stopped.
func inParallel(ctx context.Context, rt host.Runtime, width, n int, job func(ctx context.Context, i int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var taken atomic.Int64
	var first error
	var once sync.Once
	workers := host.NewGroup(rt)
	for range min(width, n) {
		workers.Go(func() {
			for i := int(taken.Add(1)) - 1; i < n; i = int(taken.Add(1)) - 1 {
				if err := job(ctx, i); err != nil {
					once.Do(func() { first = err })
					taken.Store(int64(n))
					cancel(err)
				}
			}
		})
	}
	workers.Wait()
	return first
}

// traffic is what the copies of one backup share.
type traffic struct {
	maxRate int64 // This is in bytes a second. 0 is no limit.
	shards  int

	mu       sync.Mutex
	sending  map[uint32]int // This counts the copies that each node is sending.
	finished int
	bytes    int64
	due      time.Duration // By the rate, no more is read before this time.
}

// takeSource returns the place of the first offer whose node is sending least. That node counts as sending until done is called.
func (t *traffic) takeSource(offers []offer) (chosen int, done func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, o := range offers {
		if t.sending[o.node.Id] < t.sending[offers[chosen].node.Id] {
			chosen = i
		}
	}
	node := offers[chosen].node.Id
	t.sending[node]++
	return chosen, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.sending[node]--
	}
}

// received counts a frame, and returns how long its copy has to rest.
func (t *traffic) received(size int, now time.Duration) (rest time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.bytes += int64(size); t.maxRate == 0 {
		return 0
	}
	t.due = max(t.due, now) + time.Duration(size)*time.Second/time.Duration(t.maxRate)
	return t.due - now
}

func (t *traffic) finishShard() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.finished++
}

func (t *traffic) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return fmt.Sprintf("copying: %d of %d shards, %d MiB", t.finished, t.shards, t.bytes>>20)
}
