package contact

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/server/session"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

type stoppedClock struct {
	host.Runtime
	now time.Duration
}

func (c *stoppedClock) Elapsed() time.Duration { return c.now }

type rig struct {
	*Book
	clock *stoppedClock
}

func newRig() rig {
	clock := &stoppedClock{host.Real, time.Hour}
	return rig{NewBook(nodeenv.New(1, &pb.ClusterMap{Settings: &pb.Settings{ElectionTimeoutMs: 300}}, clock, nil, nil), nil), clock}
}

func markerOf(i int) string { return fmt.Sprint("a", i, proof.ReportMark) }

// connect opens a connection for an agent of the previous release, which names neither its heartbeat nor its place.
func (r rig) connect(i int) *session.Session {
	c := &session.Session{Sender: access.Sender{Who: pki.Identity{Role: pki.Admin}}, Source: &session.Source{Arrival: session.Arrival{Opened: r.clock.now}}}
	r.NoteWatch(c, &pb.Request{Object: markerOf(i)})
	return c
}

func (r rig) presenceAfter(d time.Duration, i int) pb.Contact_Presence {
	r.clock.now += d
	key := keyOf(markerOf(i))
	answer := r.Sightings(&pb.SightingsCall{Agents: key[:]})
	return judge(answer.Sightings, coverage{completeForMs: answer.CompleteForMs}).Presence
}

func TestAnAgentThatNamesNoHeartbeatGetsTheLongest(t *testing.T) {
	r := newRig()
	r.connect(0)
	must.Equal(t, r.presenceAfter(10*time.Minute, 0), pb.Contact_ONLINE)
	must.Equal(t, r.presenceAfter(time.Minute, 0), pb.Contact_OFF)
}

func TestAnAgentIsSeenFromItsWatchOnItsObject(t *testing.T) {
	r := newRig()
	c := &session.Session{Sender: access.Sender{Who: pki.Identity{Role: pki.Admin}}, Source: &session.Source{Arrival: session.Arrival{Opened: r.clock.now}}}
	r.NoteWatch(c, &pb.Request{Object: "config", Call: &pb.Request_Watch{Watch: &pb.Watch{Agent: markerOf(0)}}})
	must.Equal(t, r.presenceAfter(0, 0), pb.Contact_ONLINE)
}

func TestAnAgentThatPollsIsOnlineUntilItsNextPollIsOverdue(t *testing.T) {
	r := newRig()
	r.NoteClosed(r.connect(0))
	must.Equal(t, r.presenceAfter(time.Hour, 0), pb.Contact_OFF)
	poll := &pb.Watch{Agent: markerOf(0), HeartbeatMs: 20_000}
	r.NotePoll(&pki.Identity{Role: pki.Client, Write: []string{"another"}}, &pb.Request{Call: &pb.Request_Read{Read: &pb.Read{StandsFor: poll}}})
	must.Equal(t, r.presenceAfter(0, 0), pb.Contact_OFF)
	r.NotePoll(&pki.Identity{Role: pki.Client, Write: []string{markerOf(0)}}, &pb.Request{Call: &pb.Request_Read{Read: &pb.Read{StandsFor: poll}}})
	must.Equal(t, r.presenceAfter(29*time.Second, 0), pb.Contact_ONLINE)
	must.Equal(t, r.presenceAfter(2*time.Second, 0), pb.Contact_OFF)
}

func TestAForgottenAgentIsNotOff(t *testing.T) {
	r := newRig()
	r.maxDepartures = 2
	for i := range 9 {
		r.NoteClosed(r.connect(i))
		r.clock.now += time.Second
	}
	must.Equal(t, fmt.Sprint(len(r.conns), len(r.agents), len(r.departed)+len(r.departedEarlier)), "0 0 3")
	must.Equal(t, r.presenceAfter(moveTime, 8), pb.Contact_OFF)
	must.Equal(t, r.presenceAfter(0, 0), pb.Contact_DISCONNECTED)
}

func TestANodeThatLeavesTakesItsRecordAlong(t *testing.T) {
	r := newRig()
	one, two := &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Id: 1}}}, &pb.ClusterMap{Nodes: []*pb.NodeInfo{{Id: 1}, {Id: 2}}}
	r.FollowMap(two, two.CloneVT())
	must.Equal(t, r.presenceAfter(0, 0), pb.Contact_OFF)
	r.FollowMap(two, one)
	must.Equal(t, r.presenceAfter(time.Minute, 0), pb.Contact_DISCONNECTED)
}

func TestAConnectionStandsForFewAgents(t *testing.T) {
	r := newRig()
	c := r.connect(0)
	for i := range 2 * maxAgentsOfConn {
		r.NoteWatch(c, &pb.Request{Object: markerOf(i)})
	}
	must.Equal(t, len(r.agents), maxAgentsOfConn)
}

func TestASightingFromBeforeARestartSettlesNothing(t *testing.T) {
	old := []*pb.Sighting{{Presence: pb.Contact_OFF, HeardAgoMs: 500_000, OverdueAfterMs: 80_000}}
	must.Equal(t, judge(old, coverage{completeForMs: 70_000}).Presence, pb.Contact_DISCONNECTED)
	must.Equal(t, judge(old, coverage{completeForMs: 1000}).Presence, pb.Contact_LEAVING)
	later := judge(old, coverage{completeForMs: 90_000})
	must.Equal(t, later.Presence == pb.Contact_OFF && later.Last == nil, true)
}

func isClone(sightings []*pb.Sighting, spread time.Duration) bool {
	pair, _ := findClones(sightings, (*pb.Place).GetProcess, spread)
	return len(pair) == 2
}

func TestASlowerInquiryFindsACloneThatHasBeenShown(t *testing.T) {
	r := newRig()
	clients := []*session.Session{r.connect(0), r.connect(0)}
	clients[0].Source.Process, clients[1].Source.Process = 1, 2
	r.named = func(string) []*session.Session { return clients }
	r.clock.now += maxDelay + time.Second
	clonedAfter := func(delay time.Duration) bool {
		ask := func(_ uint32, call *pb.SightingsCall) *pb.Sightings {
			answer := r.Sightings(call)
			for _, s := range answer.Sightings {
				s.HeardAgoMs = 0
			}
			r.clock.now += delay
			return answer
		}
		q := inquiry{Service: NewService(r.Env, ask), nodes: []*pb.NodeInfo{{Id: 1}}}
		return q.contacts([]string{markerOf(0)}).Agents[0].Clones != nil
	}
	must.Equal(t, clonedAfter(0), true)
	must.Equal(t, clonedAfter(time.Second), true)
	r.NoteClosed(clients[1])
	must.Equal(t, clonedAfter(0), false)
}

func TestARequestThatWasReadLateMakesNoClone(t *testing.T) {
	sightings := []*pb.Sighting{
		{Presence: pb.Contact_ONLINE, Place: &pb.Place{Process: 1}, OpenedAgoMs: 90_000},
		{Presence: pb.Contact_ONLINE, Place: &pb.Place{Process: 2}, OpenedAgoMs: 30_000},
		{Presence: pb.Contact_ONLINE, OpenedAgoMs: 30_000},
	}
	must.Equal(t, isClone(sightings, 0), true)
	sightings[0].ReadLate = true
	must.Equal(t, isClone(sightings, 0), false)
}

func TestTwoAgentsOfOneMachineAtTwoNodesMakeNoClone(t *testing.T) {
	for machines := range uint64(2) {
		ask := func(node uint32, call *pb.SightingsCall) *pb.Sightings {
			s := &pb.Sighting{Presence: pb.Contact_ONLINE, OpenedAgoMs: 90_000, Place: &pb.Place{Machine: 1 + machines*uint64(node), Process: 1 + uint64(node)}}
			if len(call.Agents) > 0 {
				s.Index = node
			}
			return &pb.Sightings{Sightings: []*pb.Sighting{s}}
		}
		q := inquiry{Service: NewService(newRig().Env, ask), nodes: []*pb.NodeInfo{{Id: 0}, {Id: 1}}}
		must.Equal(t, q.contacts([]string{markerOf(0), markerOf(1)}).Agents[0].Clones != nil, machines > 0)
	}
}
