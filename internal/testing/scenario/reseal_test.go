package scenario

import (
	"context"
	"strings"
	"testing"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// singleWrite is a call that has only one attempt.
type singleWrite func(context.Context, *client, *ledgerlock.Session) (ledgerlock.Verdict, error)

var compressible = []byte(strings.Repeat("v2", 1000))

var singleWrites = map[string]singleWrite{
	"a session's commit": func(ctx context.Context, _ *client, s *ledgerlock.Session) (ledgerlock.Verdict, error) {
		return s.Commit(ctx, s.Head(), compressible)
	},
	"Commit": func(ctx context.Context, k *client, s *ledgerlock.Session) (ledgerlock.Verdict, error) {
		return k.Commit(ctx, object, s.Head(), compressible)
	},
	"DeleteIf": func(ctx context.Context, k *client, s *ledgerlock.Session) (ledgerlock.Verdict, error) {
		return k.DeleteIf(ctx, object, s.Head())
	},
}

// heldThroughRotations begins a write of version 2 that reaches no node, and rotates the keys twice. Its node has to forward it.
func (c *cluster) heldThroughRotations(call singleWrite) (held write, release func()) {
	k := c.newLoggedClient(c.NewDisk("state"), "balancer").client
	session := k.open()
	c.ends(k.commit(session, "v1"), "v1")
	c.Part(k.Machine, c.a.Machine, c.c.Machine)
	release = c.Cut(k.Machine, c.b.Machine)
	held = begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return call(ctx, k, session) })
	c.RunFor(moment)
	c.rotate(false)
	c.rotate(false)
	return held, release
}

func TestACommitWithRetiredKeysIsSealedAgain(t *testing.T) {
	for name, call := range singleWrites {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.compresses = true
			held, release := c.heldThroughRotations(call)
			active := c.rotate(false)
			release()
			must.Equal(t, c.ends(held, "v2").Receipt.KeyGeneration, active)
		})
	}
}

// The reply that turns the request back names the new session's fence, which the second copy must not replace.
func TestACommitThatIsSealedAgainStaysFenced(t *testing.T) {
	for name, call := range singleWrites {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			held, release := c.heldThroughRotations(call)
			successor := c.newClient()
			session := successor.open()
			release()
			c.ends(held, "closed fenced")
			c.ends(successor.commit(session, "v2"), "v2")
			c.holds(2)
		})
	}
}

func TestACommitIsNotSealedAgainAfterAnEmergency(t *testing.T) {
	c := newCluster(t)
	held, release := c.heldThroughRotations(singleWrites["Commit"])
	c.rotate(true)
	c.rotate(false)
	release()
	c.ends(held, "closed key_retired")
}

// The client has no connection, so nobody has told it.
func TestACommitThatBeginsJustAfterAnEmergencyIsNotClosed(t *testing.T) {
	for name, scene := range map[string]struct {
		size   int
		before func(*cluster)
	}{
		"it is small":          {1000, func(*cluster) {}},
		"it is large":          {20_000, func(*cluster) {}},
		"another node is down": {1000, func(c *cluster) { c.b.kill() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			k := c.newTicketed()
			scene.before(c)
			head := c.ends(k.put("v3"), "v3").Receipt.Head()
			active := c.rotate(true)
			must.Equal(t, k.connections(), 0)
			v := c.ends(begin(k.client, func(ctx context.Context) (ledgerlock.Verdict, error) {
				return k.Commit(ctx, object, head, make([]byte, scene.size))
			}), "v4")
			must.Equal(t, v.Receipt.KeyGeneration, active)
			must.Equal(t, v.Earlier, false)
		})
	}
}

// A second copy could not be saved, so the call would end unknown if its first were turned back.
func TestACommitWithRetiredKeysGetsTheVerdictThatItHas(t *testing.T) {
	c := newCluster(t)
	k, session := c.idleThroughARotation()
	heal := c.Part(k.Machine, c.a.Machine, c.c.Machine)
	c.Cut(c.b.Machine, k.Machine)
	held := k.commit(session, "v2")
	c.RunFor(moment)
	first := c.rotate(false) - 1
	c.rotate(false)
	k.disk.Full = true
	heal()
	v := c.ends(held, "v2")
	must.Equal(t, v.Receipt.KeyGeneration, first)
	must.Equal(t, v.Earlier, false)
}

// Otherwise a request that always takes two periods to arrive would never get a verdict.
func TestACommitIsSealedAgainOnlyOnce(t *testing.T) {
	c := newCluster(t)
	var writer *client
	held, release := c.heldThroughRotations(func(ctx context.Context, k *client, s *ledgerlock.Session) (ledgerlock.Verdict, error) {
		writer = k
		return s.Commit(ctx, s.Head(), nil)
	})
	var releaseSecond func()
	writer.disk.OnSync = func(*machine.Process, bool) { // It saves its second copy.
		writer.disk.OnSync, releaseSecond = nil, c.Cut(writer.Machine, c.b.Machine)
	}
	release()
	c.RunUntil(patience, func() bool { return releaseSecond != nil })
	c.rotate(false)
	c.rotate(false)
	releaseSecond()
	c.ends(held, "closed key_retired")
}

func TestNewWrapsDoNotUseUpACommitsOneReseal(t *testing.T) {
	c := newCluster(t)
	k, session := c.idleThroughARotation()
	c.Part(k.Machine, c.a.Machine, c.c.Machine)
	release := c.Cut(k.Machine, c.b.Machine)
	held := k.commit(session, "v2")
	c.RunFor(moment)
	c.rotate(false)
	var releaseSecond func()
	k.disk.OnSync = func(*machine.Process, bool) { // It saves the copy with new wraps.
		k.disk.OnSync, releaseSecond = nil, c.Cut(k.Machine, c.b.Machine)
	}
	release()
	must.Equal(t, c.RunUntil(patience, func() bool { return releaseSecond != nil }), true)
	c.rotate(false)
	c.rotate(false)
	releaseSecond()
	must.Equal(t, c.ends(held, "v2").Earlier, false)
}
