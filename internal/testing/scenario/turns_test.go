package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// A way of writing returns once it has had its effect, or else with an error.
type wayOfWriting func(context.Context, *client) error

func committed(v ledgerlock.Verdict, err error) error { return errors.Join(err, v.Err()) }

func byPut(ctx context.Context, k *client) error { return committed(k.Put(ctx, object, []byte("put"))) }

func byUpdate(ctx context.Context, k *client) error { return byUpdateThatTakes(0)(ctx, k) }

func byUpdateThatTakes(work time.Duration) wayOfWriting {
	return func(ctx context.Context, k *client) error {
		return committed(k.Update(ctx, object, []byte("change"), func(ledgerlock.Value) ([]byte, error) {
			host.Sleep(ctx, k.process, work)
			return []byte("update"), nil
		}))
	}
}

func byOpen(ctx context.Context, k *client) error {
	_, err := k.Open(ctx, object)
	return err
}

// bySession opens a session and commits in it, until nobody gets between.
func bySession(ctx context.Context, k *client) error {
	for {
		s, err := k.Open(ctx, object)
		if err != nil {
			return err
		}
		if v, err := s.Commit(ctx, s.Head(), []byte("session")); v.Outcome != ledgerlock.Closed {
			return committed(v, err)
		}
	}
}

// byCommit reads the head and commits on it, until nobody gets between.
func byCommit(ctx context.Context, k *client) error {
	for {
		head, err := k.Head(ctx, object)
		if err != nil {
			return err
		}
		if v, err := k.Commit(ctx, object, head, []byte("commit")); v.Outcome != ledgerlock.Closed {
			return committed(v, err)
		}
	}
}

// contender writes to the object again and again.
type contender struct {
	*client
	roundTrip time.Duration
	took      []time.Duration
	since     time.Duration // Its current write began then.
	err       error
}

func (c *cluster) contend(name string, roundTrip time.Duration, write wayOfWriting, nodes ...string) *contender {
	if len(nodes) == 0 {
		nodes = []string{"a", "b", "c"}
	}
	id := pki.Identity{Role: pki.Client, Name: name, Write: []string{object}}
	k := &contender{client: c.newClientOf(nodes, id, c.NewDisk("state")), roundTrip: roundTrip}
	k.Delay, k.DialTime = roundTrip, roundTrip
	k.process.Go(func() {
		ctx := k.process.Context()
		k.since = c.Now()
		for _, k.err = k.Head(ctx, object); k.err == nil; k.took = append(k.took, c.Now()-k.since) {
			k.since = c.Now()
			k.err = write(ctx, k.client)
		}
	})
	return k
}

// slowest is the longest that a write has taken, or is still taking.
func (k *contender) slowest() time.Duration {
	return slices.Max(append(slices.Clone(k.took), k.cluster.Now()-k.since))
}

// nobodyStarves checks that each write has taken at most 250 ms, six of its own round trips, one turn
// for each other writer, and some extra. A turn is two of its writer's round trips, and a few syncs.
func (c *cluster) nobodyStarves(all []*contender, extra time.Duration) {
	c.t.Helper()
	turn := func(k *contender) time.Duration { return 2*k.roundTrip + 10*time.Millisecond }
	var turns time.Duration
	for _, k := range all {
		turns += turn(k)
	}
	for _, k := range all {
		if bound := 250*time.Millisecond + 6*k.roundTrip + turns - turn(k) + extra; k.err != nil || k.slowest() > bound {
			c.t.Errorf("%s has made %d writes, and one took %v, which is over %v; its error is %v", k.Name, len(k.took), k.slowest(), bound, k.err)
		}
	}
	first, last := all[0], all[len(all)-1]
	c.t.Logf("%s made %d writes, the slowest in %v; %s made %d, in %v", first.Name, len(first.took), first.slowest(), last.Name, len(last.took), last.slowest())
}

func (s *server) figures() *pb.NodeFigures {
	return s.cluster.send(s.cluster.a.identity, s, &pb.Request{Call: &pb.Request_NodeStatus{NodeStatus: new(pb.NodeStatusCall)}}).wait().GetNodeStatus().GetFigures()
}

func TestFarWriterGetsItsTurn(t *testing.T) {
	ways := map[string]wayOfWriting{"Put": byPut, "Update": byUpdate, "Open": byOpen, "session": bySession, "Commit": byCommit}
	for _, test := range []struct {
		far, near string
		millis    int
	}{
		{"Put", "Put", 40}, {"Put", "Update", 40}, {"Put", "session", 40}, {"Put", "Commit", 40}, {"Put", "Open", 40},
		{"Update", "Put", 40}, {"Update", "session", 40}, {"Open", "Put", 40}, {"Put", "Put", 600}, {"Update", "Put", 600},
	} {
		roundTrip := time.Duration(test.millis) * time.Millisecond
		t.Run(fmt.Sprintf("%s at %v beside %s", test.far, roundTrip, test.near), func(t *testing.T) {
			c := newCluster(t)
			paced := func(ctx context.Context, k *client) error {
				host.Sleep(ctx, k.process, roundTrip/8)
				return ways[test.near](ctx, k)
			}
			all := []*contender{c.contend("near", 0, paced), c.contend("far", roundTrip, ways[test.far])}
			c.RunFor(30 * roundTrip)
			c.nobodyStarves(all, 0)
		})
	}
}

// crowd starts writers, of which every fourth is far away, and every third speaks to a node that has to forward.
func (c *cluster) crowd(n int) (all []*contender) {
	for i := range n {
		var roundTrip time.Duration
		if i%4 == 3 {
			roundTrip = 40 * time.Millisecond
		}
		nodes := []string{"a", "b", "c"}
		if i%3 == 0 {
			nodes = nodes[1:2]
		}
		all = append(all, c.contend(fmt.Sprint("writer-", i), roundTrip, []wayOfWriting{byPut, byUpdate}[i/4%2], nodes...))
	}
	return all
}

func TestCrowdOfWritersGoesInTurn(t *testing.T) {
	c := newCluster(t)
	all := c.crowd(32)
	c.RunFor(4 * time.Second)
	c.nobodyStarves(all, 0)
	must.Equal(t, c.a.figures().LapsedTurns, 0)
}

func TestWritersOfSingleCommitsGetTheirTurnsInACrowd(t *testing.T) {
	c := newCluster(t)
	all := []*contender{c.contend("sessions", 0, bySession), c.contend("commits", 0, byCommit)}
	all = append(all, c.crowd(8)...)
	c.RunFor(2 * time.Second)
	c.nobodyStarves(all, 0)
}

func TestFrozenWriterCostsOneTurn(t *testing.T) {
	c := newCluster(t)
	all := c.crowd(8)
	c.RunFor(time.Second)
	thaw := all[0].process.Pause()
	c.RunFor(3 * time.Second)
	c.nobodyStarves(all[1:], 0)
	must.Equal(t, c.a.figures().LapsedTurns, 1)

	made := len(all[0].took)
	thaw()
	c.RunFor(time.Second)
	must.Equal(t, len(all[0].took) > made, true)
}

func TestSlowUpdateGetsALongerTurn(t *testing.T) {
	const work = 600 * time.Millisecond
	c := newCluster(t)
	paced := func(ctx context.Context, k *client) error {
		host.Sleep(ctx, k.process, moment)
		return byPut(ctx, k)
	}
	all := []*contender{c.contend("quick", 0, paced), c.contend("slow", 0, byUpdateThatTakes(work))}
	c.RunFor(4 * time.Second)
	c.nobodyStarves(all, 2*work)
}

func TestLineMovesToTheNextLeader(t *testing.T) {
	for name, end := range map[string]func(*server){"stopped": func(s *server) { s.process.Stop() }, "killed": (*server).kill} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			all := c.crowd(12)
			c.RunFor(time.Second)
			end(c.a)
			c.RunFor(3 * time.Second)
			c.nobodyStarves(all, time.Second)
		})
	}
}

func TestOneNameCannotKeepAnObjectFromOthers(t *testing.T) {
	c := newCluster(t)
	other := c.contend("other", 0, func(ctx context.Context, k *client) error {
		host.Sleep(ctx, k.process, time.Second)
		return byPut(ctx, k)
	})
	for range 20 {
		c.contend("hog", 0, byUpdateThatTakes(3*time.Second))
	}
	c.RunFor(40 * time.Second)
	c.nobodyStarves([]*contender{other}, time.Second+2*pb.MaxTurn)
}

func TestWriterWithoutRivalsTakesNoTurn(t *testing.T) {
	c := newCluster(t)
	k := c.contend("alone", 40*time.Millisecond, byPut)
	c.RunFor(time.Second)
	must.Equal(t, slices.Max(k.took) < 2*k.roundTrip, true)
	must.Equal(t, c.a.figures().Turns, 0)
}

func TestUpdateThatChangesNothingGivesUpItsTurn(t *testing.T) {
	errSoldOut := errors.New("sold out")
	c := newCluster(t)
	all := append(c.crowd(4), c.contend("too-late", 0, func(ctx context.Context, k *client) error {
		_, err := k.Update(ctx, object, []byte("book"), func(ledgerlock.Value) ([]byte, error) { return nil, errSoldOut })
		if !errors.Is(err, errSoldOut) {
			return fmt.Errorf("it ended with %w", err)
		}
		return nil
	}))
	c.RunFor(time.Second)
	c.nobodyStarves(all, 0)
	must.Equal(t, c.a.figures().LapsedTurns, 0)
}

func TestReaderMayNotTakeATurn(t *testing.T) {
	c := newCluster(t)
	request := readRequest()
	request.TurnToken, request.GetRead().Contents = 1, true
	reader := pki.Identity{Role: pki.Client, Name: "reader", Read: []string{object}}
	must.Equal(t, c.send(reader, c.b, request).wait().GetStatus(), pb.Reply_DENIED)
	must.Equal(t, c.send(applianceID, c.b, request).wait().GetStatus(), pb.Reply_OK)
}

// The writes that wait must not take all the credit of their connection, since the next attempt of the first has to come that way.
func TestLargeWritesOfOneConnectionLeaveRoomForTheirNextAttempts(t *testing.T) {
	c := newCluster(t)
	k, contents := c.newClient(), string(make([]byte, 256<<10))
	c.ends(k.put("first"), "v1")
	var all []write
	for range 24 {
		all = append(all, k.put(contents))
	}
	for _, w := range all {
		must.Do(committed(w.wait()))
	}
	must.Equal(t, c.a.figures().LapsedTurns, 0)
}

func TestWriterThatIsTurnedAwayGivesUpItsTurn(t *testing.T) {
	for cause, write := range map[error]wayOfWriting{
		ledgerlock.ErrOverQuota: func(ctx context.Context, k *client) error {
			return committed(k.Put(ctx, object, make([]byte, 2*roomForFive)))
		},
		ledgerlock.ErrTooOld: func(ctx context.Context, k *client) error {
			return committed(k.Put(ctx, object, nil, ledgerlock.WithID(proof.NewID(machine.Epoch))))
		},
	} {
		t.Run(cause.Error(), func(t *testing.T) {
			c := newCluster(t, retaining)
			c.setQuota("turned-away", admin.Quota{Live: roomForFive})
			c.RunFor(2 * keepHistory)
			all := append(c.crowd(4), c.contend("turned-away", 0, func(ctx context.Context, k *client) error {
				if err := write(ctx, k); !errors.Is(err, cause) {
					return fmt.Errorf("it ended with %w", err)
				}
				return nil
			}))
			c.RunFor(time.Second)
			c.nobodyStarves(all, 0)
			must.Equal(t, c.a.figures().LapsedTurns, 0)
		})
	}
}

func TestManyUpdatesOfOneClientKeepTheirObjectBusy(t *testing.T) {
	c := newCluster(t)
	k, began := c.newClient(), c.Now()
	var commits [14]int // These are those of each second.
	for range 600 {
		k.process.Go(func() {
			for {
				ctx, cancel := k.process.WithDeadline(time.Minute)
				err := byUpdateThatTakes(10*time.Millisecond)(ctx, k)
				cancel()
				second := int((c.Now() - began) / time.Second)
				if second >= len(commits) {
					return
				}
				if err == nil {
					commits[second]++
				}
			}
		})
	}
	c.RunFor(time.Duration(len(commits)) * time.Second)
	if slices.Min(commits[1:]) < slices.Max(commits[1:])/3 {
		t.Errorf("the commits of each second are %v", commits)
	}
}
