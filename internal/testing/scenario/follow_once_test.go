package scenario

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func TestFollowingOnceEndsThoughTheWritersKeepAhead(t *testing.T) {
	const backlog = 5000 // This fills several pages.
	c := newCluster(t)
	k, name := c.newClientOn(adminID, c.NewDisk("state")), strings.Repeat("x", ledgerlock.MaxObjectName-3)
	following := begin(k, func(context.Context) (seen int, _ error) {
		ctx := k.process.Context()
		write := func(versions int) {
			const writers = 250
			all := host.NewGroup(k.process)
			for i := range writers {
				all.Go(func() {
					for n := i; n < versions; n += writers {
						must.Get(k.Put(ctx, name+strconv.Itoa(i), []byte("x")))
					}
				})
			}
			all.Wait()
		}
		write(backlog)
		for batch, err := range k.Follow(ctx, ledgerlock.FollowQuery{Once: true}) {
			if seen += len(batch.Changes); err != nil || seen > 3*backlog {
				return seen, err
			}
			write(len(batch.Changes))
		}
		return seen, nil
	})
	c.RunUntil(time.Hour, func() bool { return following.done })
	if seen := must.Get(following.wait()); seen < backlog || seen > 3*backlog {
		t.Errorf("it yielded %d versions, of which %d were there when it began", seen, backlog)
	}
}
