package scenario

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func putEvery(pause time.Duration) wayOfWriting {
	return func(ctx context.Context, k *client) error {
		host.Sleep(ctx, k.process, pause)
		return byPut(ctx, k)
	}
}

// writesWithin runs a write for at most so long, and returns its error.
func (k *client) writesWithin(timeout time.Duration, write wayOfWriting) error {
	err, done := errors.New("the write has not ended"), false
	k.process.Go(func() { err, done = k.within(timeout, true, write), true })
	k.cluster.RunUntil(timeout+time.Second, func() bool { return done })
	return err
}

func TestLargeCommitLeavesADeadConnection(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	k.Delay, k.DialTime = 1200*time.Millisecond, 1200*time.Millisecond
	c.ends(k.put("v1"), "v1")
	k.holdRequests()
	k.holdReplies()
	known.Issue(t, "large-commit-waits-on-dead-connection", k.writesWithin(30*time.Second, putOfSize(proof.MaxContents)))
}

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

func TestPutOnASlowLinkGetsItsTurn(t *testing.T) {
	const size = 128 << 10
	c := newCluster(t)
	k := c.newClient()
	k.Delay = 100 * time.Millisecond
	k.limitRate(size / 7)
	must.Equal(t, k.writesWithin(30*time.Second, func(ctx context.Context, k *client) error {
		return committed(k.Put(ctx, object, []byte(strings.Repeat("x", size))))
	}), nil)
	c.contend("near", 0, putEvery(2*time.Second))
	known.Issue(t, "slow-link-put-starves", k.writesWithin(40*time.Second, putOfSize(size)))
}

func TestDistantCompareAndCommitGetsItsTurn(t *testing.T) {
	c := newCluster(t)
	c.contend("near", 0, putEvery(20*time.Millisecond))
	k := c.newClient()
	k.Delay, k.DialTime = 120*time.Millisecond, 120*time.Millisecond
	known.Issue(t, "distant-compare-and-commit-starves", k.writesWithin(10*time.Second, byCommit))
}
