package cluster

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// controlGroup answers every call with one state.
type controlGroup struct {
	state   *pb.ControlState
	asked   int
	learned *pb.ClusterMap
}

func (g *controlGroup) Learn(m *pb.ClusterMap) { g.learned = m }

func (g *controlGroup) OldMap() host.Signal { return nil }

func (g *controlGroup) AskWithin(_ time.Duration, _ *pb.Request, done func(*pb.Reply)) {
	g.asked++
	done(&pb.Reply{Control: g.state})
}

func start(r *envtest.Rig) (*Cluster, *controlGroup) {
	g := &controlGroup{state: new(pb.ControlState)}
	c := New(r.Env, g, nil)
	c.FollowMap(r.Map())
	return c, g
}

func TestAChangeAnswersWithTheMapAndNeverTheKeys(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		c, g := start(r)
		var replies envtest.Replies
		c.ChangeMap(nil, replies.Add)
		g.state = &pb.ControlState{Map: r.Map(), Keyring: new(pb.Keyring)}
		c.ChangeMap(nil, replies.Add)
		g.state.Refusal = "no"
		c.ChangeMap(nil, replies.Add)
		must.Equal(t, replies.String(), "UNAVAILABLE OK INVALID")
		must.Equal(t, g.learned, r.Map())
		for _, reply := range replies[1:] {
			must.Equal(t, reply.Control.Map, r.Map())
			must.Equal(t, reply.Control.Keyring, nil)
		}
	})
}

func TestANodeIsGoneOnlyAfterALongSilenceUnderOneLeader(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		c, _ := start(r)
		p, began := c.member(2), r.Runtime.Elapsed()
		must.Equal(t, p.health(began, began), control.Silent)
		p.noteUsable(true)
		must.Equal(t, p.health(began+r.Election, began), control.Alive)
		must.Equal(t, p.health(began+goneAfter/2*r.Election, began), control.Silent)
		later := began + 2*goneAfter*r.Election
		must.Equal(t, p.health(later, began), control.Gone)
		must.Equal(t, p.health(later, later-r.Election), control.Silent)
	})
}

func TestRaisingTheLevelTakesARecentReportFromEveryNode(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		c, g := start(r)
		changesAfter := func(reporting ...uint32) int {
			for _, id := range reporting {
				c.member(id).noteLevel(pb.Level)
			}
			c.recordLevel(r.Ctx, c.roster.Load())
			return g.asked
		}
		must.Equal(t, changesAfter(1, 2), 0)
		r.Sleep(2 * c.heartbeatEvery())
		must.Equal(t, changesAfter(1, 3), 0)
		must.Equal(t, changesAfter(2), 1)
	})
}
