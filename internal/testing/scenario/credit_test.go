package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// fallBehind makes every node's clients wait so long to be read. 0 ends the overload.
func (c *cluster) fallBehind(by time.Duration) { each(c.nodes, func(s *server) { s.Behind = by }) }

// timedWrite is a write with a deadline. Its contents are unique.
type timedWrite struct {
	contents     string
	began, ended time.Duration // The second is 0 while it is under way.
	verdict      ledgerlock.Verdict
	err          error
}

func (w *timedWrite) hasEnded() bool { return w.ended != 0 }

func (w *timedWrite) endedUnsent() bool {
	return w.err != nil && strings.Contains(w.err.Error(), "overloaded, so nothing was sent")
}

// impatientClient writes to an object of its own, which has its name.
type impatientClient struct {
	*client
	timeout time.Duration
	writes  []*timedWrite
	stopped bool
}

func (c *cluster) newImpatientClient(name string, at *server, timeout time.Duration) *impatientClient {
	id := pki.Identity{Role: pki.Client, Name: name, Write: []string{name}}
	return &impatientClient{client: c.newClientOf([]string{at.Name}, id, c.NewDisk("state")), timeout: timeout}
}

// write takes the ways of writing in turn. It must run in the client's process.
func (k *impatientClient) write() {
	c := k.cluster
	w := &timedWrite{contents: fmt.Sprint("write ", len(k.writes)), began: c.Now()}
	k.writes = append(k.writes, w)
	w.err = k.within(k.timeout, true, func(ctx context.Context, _ *client) (err error) {
		switch contents := []byte(w.contents); len(k.writes) % 4 {
		case 0:
			w.verdict, err = k.Update(ctx, k.Name, contents, func(ledgerlock.Value) ([]byte, error) { return contents, nil })
		case 1:
			w.verdict, err = k.Put(ctx, k.Name, contents, ledgerlock.WithID(c.newID()))
		case 2:
			pipeline := k.Pipeline(ledgerlock.PipelineLimits{})
			if refused := pipeline.Put(ctx, k.Name, contents, func(v ledgerlock.Verdict, failure error) { w.verdict, err = v, failure }); refused != nil {
				return refused
			}
			pipeline.Wait()
		default:
			w.verdict, err = k.Put(ctx, k.Name, contents)
		}
		return err
	})
	w.ended = c.Now()
}

func (k *impatientClient) keepWriting() {
	k.process.Go(func() {
		for !k.stopped {
			k.write()
			k.process.NewSignal().Wait(k.process.Context(), k.cluster.Between(moment, 8*moment))
		}
	})
}

func (k *impatientClient) lastWrite() *timedWrite { return k.writes[len(k.writes)-1] }

func (k *impatientClient) hasJustCommitted() bool {
	return k.lastWrite().verdict.Outcome == ledgerlock.Committed
}

func (k *impatientClient) wasHeldBack() bool {
	return slices.ContainsFunc(k.writes, (*timedWrite).endedUnsent)
}

// checkAnswers compares every answer with the object's history, as another client reads it.
func (k *impatientClient) checkAnswers() {
	c := k.cluster
	reader := c.newClientAs(k.process.Identity)
	for _, w := range k.writes {
		if w.err == nil && w.verdict.Outcome == ledgerlock.Unknown {
			w.verdict = get(reader, func(ctx context.Context) (ledgerlock.Verdict, error) {
				return reader.Resolve(ctx, k.Name, w.verdict.ID)
			})
		}
	}
	stored := map[string][]ledgerlock.Version{}
	for version := range get(reader, func(ctx context.Context) (ledgerlock.Head, error) { return reader.Head(ctx, k.Name) }).Version {
		value := get(reader, func(ctx context.Context) (ledgerlock.Value, error) { return reader.GetVersion(ctx, k.Name, version+1) })
		stored[string(value.Contents)] = append(stored[string(value.Contents)], version+1)
	}
	for _, w := range k.writes {
		var want []ledgerlock.Version
		if w.verdict.Outcome == ledgerlock.Committed {
			want = append(want, w.verdict.Receipt.Version)
		}
		if !slices.Equal(stored[w.contents], want) {
			c.t.Errorf("%s: %s ended as %v (%v), but has the versions %v", k.Name, w.contents, w.verdict, w.err, stored[w.contents])
		}
		if !w.hasEnded() || w.ended-w.began > k.timeout+moment {
			c.t.Errorf("%s: %s had %v, and lasted from %v to %v", k.Name, w.contents, k.timeout, w.began, w.ended)
		}
	}
}

// overloadFaults last for a few seconds of an overload, unless they return no end.
var overloadFaults = map[string]func(*cluster, []*impatientClient) (end func()){
	"nothing else": func(*cluster, []*impatientClient) func() { return nil },
	"the leader is killed": func(c *cluster, _ []*impatientClient) func() {
		c.a.kill()
		return c.a.start
	},
	"all nodes lose power": func(c *cluster, _ []*impatientClient) func() {
		each(c.nodes, (*server).losePower)
		return nil
	},
	"the leader is paused": func(c *cluster, _ []*impatientClient) func() { return c.a.process.Pause() },
	"the leader changes":   func(c *cluster, _ []*impatientClient) func() { return c.a.part(c.b, c.c) },
	"the clients are cut from the leader": func(c *cluster, clients []*impatientClient) func() {
		for _, k := range clients {
			c.Part(k.Machine, c.a.Machine)
		}
		return nil
	},
	"the connections break": func(c *cluster, _ []*impatientClient) func() {
		return func() { c.Sever(c.a.Machine) }
	},
	"the credits are lost": func(c *cluster, clients []*impatientClient) func() {
		c.holdPipes(func(p *machine.Pipe) bool { return p.To.Identity.Role == pki.Client })
		var deaf []*machine.Flow
		for _, k := range clients {
			deaf = append(deaf, k.process.Flows()...)
		}
		c.OnDatagram = func(d *machine.Datagram) { d.Drop = d.Answer && slices.Contains(deaf, d.Flow) }
		return nil
	},
	"the keys are rotated": func(c *cluster, _ []*impatientClient) func() {
		c.rotate(true)
		return func() { c.rotate(false) }
	},
	"a client is closed": func(_ *cluster, clients []*impatientClient) func() {
		clients[0].stopped = true
		clients[0].close()
		return nil
	},
}

func TestRationedWritesAreAnsweredRightlyAndGoOnAfterwards(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		for name, fault := range overloadFaults {
			t.Run(name, func(t *testing.T) {
				c := newRoomyCluster(t)
				var clients []*impatientClient
				for i := range 6 {
					k := c.newImpatientClient(fmt.Sprint("writer-", i), c.nodes[i%3], c.Between(700*time.Millisecond, 1500*time.Millisecond))
					k.keepWriting()
					clients = append(clients, k)
				}
				c.RunFor(time.Second)
				c.fallBehind(c.Between(250*time.Millisecond, 600*time.Millisecond))
				for _, k := range clients {
					must.Equal(t, c.RunUntil(patience, k.wasHeldBack), true)
				}
				end := fault(c, clients)
				if c.RunFor(c.Between(7*time.Second, 9*time.Second)); end != nil {
					end()
				}
				c.RunFor(c.Between(0, time.Second))
				c.fallBehind(0)
				c.RunFor(time.Second)
				calm := c.Now()
				c.RunFor(time.Second)
				running := slices.DeleteFunc(slices.Clone(clients), func(k *impatientClient) bool { return k.stopped })
				for _, k := range running {
					k.stopped = true
				}
				c.RunFor(2 * time.Second)
				for _, k := range running {
					for _, w := range k.writes {
						if w.ended > calm && (w.verdict.Outcome != ledgerlock.Committed || w.ended-max(w.began, calm) > 10*moment) {
							t.Errorf("%s: a write from %v to %v ended as %v, though all was calm by %v", k.Name, w.began, w.ended, w.verdict, calm)
						}
					}
				}
				for _, k := range clients {
					k.checkAnswers()
				}
			})
		}
	})
}

// heldWrite returns a client of the leader, which has fallen behind and left it without a credit, and a write that has begun to wait for one.
func (c *cluster) heldWrite(timeout, behind time.Duration) (*impatientClient, *timedWrite) {
	k := c.newImpatientClient("writer", c.a, timeout)
	start := func() *timedWrite {
		k.process.Go(k.write)
		c.RunFor(time.Millisecond)
		return k.lastWrite()
	}
	c.RunUntil(patience, start().hasEnded)
	c.RunFor(3 * time.Second)
	c.a.Behind = behind
	c.a.status() // Its loop wakes up, and measures its queue.
	c.RunFor(6 * moment)
	c.RunUntil(patience, start().hasEnded) // Its reply brings no credit.
	c.RunFor(behind + moment)
	return k, start()
}

func TestAHeldWriteSendsNothingUntilItHasItsCredit(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		c := newCluster(t)
		k, w := c.heldWrite(2*time.Second, time.Second/3)
		sent := c.countBytes(func(p *machine.Pipe) bool { return p.From == k.process })
		c.OnDatagram = func(d *machine.Datagram) {
			if !d.Answer {
				*sent++
			}
		}
		must.Equal(t, c.RunUntil(900*time.Millisecond, w.hasEnded), false)
		must.Equal(t, *sent, 0)
		c.fallBehind(0)
		must.Equal(t, c.RunUntil(2*moment, w.hasEnded), true)
		must.Equal(t, w.verdict.Outcome, ledgerlock.Committed)
	})
}

func TestCloseEndsAHeldWriteAtOnce(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		for name, before := range map[string]func(*cluster){
			"it has no credit":             func(*cluster) {},
			"its credit came too late":     func(c *cluster) { c.fallBehind(0) },
			"its node was killed too late": func(c *cluster) { c.a.kill() },
		} {
			t.Run(name, func(t *testing.T) {
				c := newCluster(t)
				k, w := c.heldWrite(2*time.Second, time.Second/3)
				c.RunFor(1100 * time.Millisecond)
				before(c)
				must.Equal(t, c.RunUntil(2*moment, w.hasEnded), false)
				k.process.Go(func() { must.Do(k.Close()) })
				must.Equal(t, c.RunUntil(moment, w.hasEnded), true)
				must.Equal(t, errors.Is(w.err, link.ErrClosed), true)
			})
		}
	})
}

// The node has asked for patience, which any call gives it.
func TestAHeldWriteLeavesANodeThatHasFallenSilent(t *testing.T) {
	for name, silence := range map[string]func(*cluster, *impatientClient){
		"it loses power": func(c *cluster, _ *impatientClient) { c.a.process.PowerOff() },
		"it is paused":   func(c *cluster, _ *impatientClient) { c.a.process.Pause() },
		"it is cut off": func(c *cluster, k *impatientClient) {
			c.Part(c.a.Machine, k.Machine, c.b.Machine, c.c.Machine)
		},
	} {
		t.Run(name, func(t *testing.T) {
			bothWays(t, func(t *testing.T) {
				c := newCluster(t)
				k, w := c.heldWrite(2*time.Second, time.Second/3)
				silence(c, k)
				lost := c.Now()
				c.RunUntil(patience, w.hasEnded)
				if w.verdict.Outcome != ledgerlock.Committed {
					k.keepWriting()
					must.Equal(t, c.RunUntil(2*patience, k.hasJustCommitted), true)
				}
				must.Equal(t, tookOver(5*time.Second, c.Now()-lost), nil)
			})
		})
	}
}

func TestAWriteGetsItsCreditThoughAnOverloadGoesOn(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		c := newCluster(t)
		k, w := c.heldWrite(2*time.Second, 2*time.Second/6)
		must.Equal(t, c.RunUntil(patience, w.endedUnsent), true)
		k.keepWriting()
		must.Equal(t, c.RunUntil(3*time.Second, k.hasJustCommitted), true)
	})
}

func TestALostCreditLapsesWithinASecond(t *testing.T) {
	const behind = 150 * time.Millisecond
	c := newCluster(t)
	_, w := c.heldWrite(2*time.Second, behind)
	c.OnDatagram = func(d *machine.Datagram) { d.Drop = d.Answer }
	c.fallBehind(0)
	c.RunFor(2 * moment)
	c.OnDatagram = nil
	must.Equal(t, w.hasEnded(), false)
	must.Equal(t, c.RunUntil(time.Second-2*moment, w.hasEnded), true)
	must.Equal(t, w.verdict.Outcome, ledgerlock.Committed)
}

// The write that begins at the lapse ends before it has tried another node. The next must not wait for a second lapse.
func TestHeldWritesGoOnWithTheProbesOfOneThatHadNoAnswer(t *testing.T) {
	c := newCluster(t)
	k, w := c.heldWrite(2*time.Second, time.Second/3)
	must.Equal(t, c.RunUntil(patience, w.endedUnsent), true)
	deaf, sent := k.process.Flows(), false
	c.OnDatagram = func(d *machine.Datagram) {
		sent = sent || !d.Answer && slices.Contains(deaf, d.Flow)
		d.Drop = d.Answer && slices.Contains(deaf, d.Flow)
	}
	put := func() (v ledgerlock.Verdict) {
		_ = k.within(3*moment, true, func(ctx context.Context, _ *client) (err error) {
			v, err = k.Put(ctx, k.Name, []byte("contents"))
			return err
		})
		return v
	}
	c.fallBehind(0)
	var last ledgerlock.Verdict
	k.process.Go(func() {
		for last.Outcome != ledgerlock.Committed {
			last = put()
		}
	})
	must.Equal(t, c.RunUntil(patience, func() bool { return sent }), true)
	lapsed := c.Now()
	must.Equal(t, c.RunUntil(patience, func() bool { return last.Outcome == ledgerlock.Committed }), true)
	must.Equal(t, tookOver(2*time.Second, c.Now()-lapsed), nil)
}

// The alert of an overload depends on this count, since such a write never reaches a node.
func TestANodeCountsTheRepliesThatHoldWritesBack(t *testing.T) {
	bothWays(t, func(t *testing.T) {
		c := newCluster(t)
		k := c.newImpatientClient("writer", c.a, time.Second)
		k.keepWriting()
		c.RunFor(3 * time.Second)
		must.Equal(t, c.a.status().GetFigures().GetHoldBacks(), 0)
		c.fallBehind(300 * time.Millisecond)
		must.Equal(t, c.RunUntil(patience, k.wasHeldBack), true)
		c.fallBehind(0)
		must.Equal(t, c.a.status().GetFigures().GetHoldBacks() > 0, true)
	})
}
