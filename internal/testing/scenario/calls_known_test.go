package scenario

import (
	"context"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

func TestUpdateOnASlowLinkGetsItsTurn(t *testing.T) {
	const size = 128 << 10
	c := newCluster(t)
	k := c.slowWriter(size, "a")
	c.contend("near", 0, putEvery(2*time.Second))
	known.Issue(t, "slow-update-outlasts-its-turn", k.writesWithin(40*time.Second, func(ctx context.Context, k *client) error {
		return committed(k.Update(ctx, object, []byte("change"), func(ledgerlock.Value) ([]byte, error) { return make([]byte, size), nil }))
	}))
}
