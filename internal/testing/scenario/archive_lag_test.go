package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/objects"
)

// snapshot returns a function that deletes what has been added to the store since.
func (v *vault) snapshot() (putBack func()) {
	kept := v.names()
	return func() {
		for _, name := range v.names() {
			if !slices.Contains(kept, name) {
				v.replace(name, nil)
			}
		}
	}
}

// notices requires that a follower stops calling its archive current, and then makes it so again.
func (c *chronicle) notices(v *vault, a *archiver, limit time.Duration) {
	must.Equal(c.t, c.RunUntil(limit, func() bool { return a.Status().Lag > time.Hour }), true)
	must.Equal(c.t, c.RunUntil(time.Minute, func() bool { return a.Status().Lag < shortLag }), true)
	c.restoreFrom(v.read())
	c.lacksExactly(nil)
}

func TestAFollowerNoticesThatItsStoreWasPutBack(t *testing.T) {
	for _, busy := range []bool{false, true} {
		for watched := range 2 { // One of the two stands by.
			c := newChronicle(t)
			v := c.newVault()
			both := []*archiver{v.follow(keepAll), v.follow(keepAll)}
			c.RunFor(patience)
			putBack := v.snapshot()
			for range 3 {
				c.put(0)
				c.RunFor(time.Second)
			}
			if putBack(); busy {
				c.put(1)
			}
			c.notices(v, both[watched], 2*shortLag)
		}
	}
}

func TestAFollowerReportsNoLagForABaseUntilItHasListedAllOfIt(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	a := v.follow(smallPages)
	c.RunFor(patience)
	a.Kill()
	v.replace(v.annexes("")[0], nil)
	v.Away = true
	a = v.follow(keepAll)
	v.Away = false
	must.Equal(t, c.RunUntil(time.Minute, func() bool { return a.Status().Lag < time.Hour }), true)
	c.restoreFrom(v.read())
	c.lacksExactly(nil)
}

func TestAFollowerNoticesThatAnOldObjectWasAltered(t *testing.T) {
	for _, annex := range []bool{false, true} {
		c := newChronicle(t)
		v := c.newVault()
		a := v.follow(smallPages)
		for range 3 {
			c.put(0)
			c.RunFor(patience)
		}
		name := v.names()[0]
		if annex {
			name = v.annexes("")[0]
		}
		data := v.object(name)
		data[len(data)-1]++
		v.replace(name, data)
		c.notices(v, a, 2*patience)
	}
}

func TestTheLagIsUnknownUntilTheStoreAnswers(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	v.follow(keepAll).Kill()
	v.Away = true
	c.put(0)
	c.RunFor(time.Minute)
	must.Equal(t, v.follow(keepAll).Status().Lag > time.Minute, true)
}

func TestAnOldBaseGoesWhileTheStoreIsFull(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	v.follow(keepAll).Kill()
	v.follow(archive.Config{Keep: 2 * time.Minute, NewBase: true})
	c.RunFor(patience)
	v.Full = true
	c.RunFor(time.Minute)
	must.Equal(t, v.bases(), "0/1 0/2")
	c.RunFor(3 * time.Minute)
	must.Equal(t, v.bases(), "0/2")
}

func TestAFollowerThatStandsByOutlastsARefusal(t *testing.T) {
	c := newChronicle(t)
	v := c.newVault()
	first := v.follow(keepAll)
	far := &vault{cluster: v.cluster, store: v.store, Conditions: objects.Conditions{Delay: 3 * time.Second}}
	second := far.follow(keepAll)
	for range 200 {
		if c.put(0); c.RunUntil(4*time.Second, func() bool { return second.Status().StandingBy }) {
			break
		}
	}
	must.Equal(t, second.Status().StandingBy && second.Status().Segments == 0, true)
	far.Conditions = objects.Conditions{Refuses: true}
	first.Kill()
	c.put(0)
	c.RunFor(patience)
	far.Refuses = false
	c.RunFor(patience)
	must.Equal(t, second.err == nil && second.Status().Lag < shortLag, true)
}

func TestTheLagCoversAllTheTimeSinceTheFollowerHeardAQuorum(t *testing.T) {
	faults := map[string]func(*chronicle, *archiver, *server){
		"the follower is cut off": func(c *chronicle, a *archiver, _ *server) { c.Part(a.Machine, c.a.Machine, c.b.Machine, c.c.Machine) },
		// Its node still vouches for the map then, so only the shards' own answers are missing.
		"the nodes are cut off from their anchors": func(c *chronicle, _ *archiver, _ *server) {
			each(c.nodes, func(s *server) { s.part(c.anchors...) })
		},
		"it reaches only a node that is cut off": func(c *chronicle, a *archiver, lone *server) {
			for _, other := range c.nodes {
				if other != lone {
					c.Part(other.Machine, a.Machine, lone.Machine)
				}
			}
		},
	}
	for name, strike := range faults {
		for lone := range 3 {
			c := newChronicle(t)
			a := c.newVault().follow(keepAll)
			c.RunFor(shortLag)
			must.Equal(t, a.Status().Lag < shortLag, true)
			strike(c, a, c.nodes[lone])
			struck := c.Now() // From here on the other nodes may commit unheard.
			if c.RunUntil(20*time.Second, func() bool { return c.Now()-a.Status().Lag > struck }) {
				t.Errorf("%s: the lag is %v after %v", name, a.Status().Lag, c.Now()-struck)
			}
		}
	}
}
