package scenario

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// Each standby tries to create an object that exists, so none of them can ever win.
func TestCommitsThatAreAlwaysClosedDoNotHoldUpTheOwner(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	for range 8 {
		k := c.newLoggedClient(c.NewDisk("state"), "a").client
		begin(k, func(ctx context.Context) (bool, error) {
			for host.Sleep(ctx, k.process, 80*time.Millisecond) {
				_, _ = k.Commit(ctx, object, ledgerlock.Head{}, []byte("mine"))
			}
			return true, nil
		})
	}
	c.RunFor(time.Second)
	owner, began := c.newClient(), c.Now()
	for version := 2; version <= 6; version++ {
		name := fmt.Sprint("v", version)
		c.ends(owner.put(name), name)
		c.RunFor(200 * time.Millisecond)
	}
	var broken error
	if took := c.Now() - began - time.Second; took > 20*moment {
		broken = fmt.Errorf("the owner's five commits took %v", took)
	}
	known.Issue(t, "closed-commits-hold-the-object", broken)
}
