package scenario

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestIdleClientReplacesADeadConnection(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	c.ends(k.put("v1"), "v1")
	k.holdRequests()
	k.holdReplies()
	dead := slices.Clone(c.Pipes())
	each(c.servers(), func(s *server) { s.process.Pause() }) // Their heartbeats would make the wait slow to simulate.
	c.RunFor(30 * time.Minute)
	var broken error
	if !slices.ContainsFunc(c.Pipes(), func(p *machine.Pipe) bool { return p.From == k.process && !slices.Contains(dead, p) }) {
		broken = errors.New("the client has dialed no node in the half hour since its connection died")
	}
	known.Issue(t, "idle-client-stranded", broken)
}

func TestUpdateOnASlowLinkGetsItsTurn(t *testing.T) {
	const size = 128 << 10
	c := newCluster(t)
	k := c.slowWriter(size, "a")
	c.contend("near", 0, putEvery(2*time.Second))
	known.Issue(t, "slow-update-outlasts-its-turn", k.writesWithin(40*time.Second, func(ctx context.Context, k *client) error {
		return committed(k.Update(ctx, object, []byte("change"), func(ledgerlock.Value) ([]byte, error) { return make([]byte, size), nil }))
	}))
}
