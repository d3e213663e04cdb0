package anchor_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

var leaderID = pki.Identity{Role: pki.Node, Name: "leader"}

// settled is enough for any exchange, and too short for a time-out.
const settled = 100 * time.Millisecond

// newRelayRig has three warm anchors, and a second node to relay to, which is not of their set.
func newRelayRig(t *testing.T) (r *rig, follower, leader *node) {
	r = newWarmRig(t, 3)
	follower, leader = r.start().joinsWith(1), &node{rig: r, machine: r.NewMachine("leader")}
	leader.machine.Start(leaderID, func(p *machine.Process) {
		tasks := host.NewGroup(p)
		anchor.Listen(p.Context(), tasks, anchor.ListenConfig{
			Runtime: p, Network: p, Set: r.anchors[0].set, Timeout: time.Second,
			Relayed: func(_ string, relay *pb.Relay) { leader.relayed = append(leader.relayed, string(relay.Message)) },
		})
		tasks.Wait()
	})
	r.RunFor(settled)
	return r, follower, leader
}

func relayOf(text string) *pb.Relay { return &pb.Relay{To: leaderID.Name, Message: []byte(text)} }

// relay stores a record with a message for the leader.
func (n *node) relay(text string) {
	n.set.Store(new(pb.Record), []*pb.Promise{{Term: 2}}, relayOf(text))
}

// leaveRoomForTwo stores so many records that only two more are sent before the anchors answer.
func (n *node) leaveRoomForTwo() {
	for range anchor.MaxUnderWay - 2 {
		n.set.Store(new(pb.Record), []*pb.Promise{{Term: 2}})
	}
}

// hasTaken checks all the relays that a node has taken so far.
func (n *node) hasTaken(want string) {
	n.t.Helper()
	n.RunFor(settled)
	must.Equal(n.t, strings.Join(n.relayed, " "), want)
}

func TestALeaderTakesARelayOnceAMajorityHasPassedItOn(t *testing.T) {
	r, follower, leader := newRelayRig(t)
	second, third := follower.part(1), follower.part(2)
	follower.relay("stored")
	follower.set.Confirm(func() {}, relayOf("confirmed"), &pb.Relay{To: "another", Message: []byte("stray")})
	leader.hasTaken("")
	resume := r.anchors[1].disk.Stall()
	second()
	leader.hasTaken("")
	resume()
	leader.hasTaken("stored confirmed")
	third()
	leader.hasTaken("stored confirmed")
}

func TestARecordCarriesTheRelaysOfThoseThatAnAnchorSkips(t *testing.T) {
	_, follower, leader := newRelayRig(t)
	follower.leaveRoomForTwo()
	for i := range 5 {
		follower.relay(fmt.Sprint(i))
	}
	leader.hasTaken("0 1 2 3 4")
}

func TestAnchorsRelayNothingForASupersededClone(t *testing.T) {
	r, original, leader := newRelayRig(t)
	r.start().joinsWith(1)
	original.relay("stored")
	original.set.Confirm(func() {}, relayOf("confirmed"))
	leader.hasTaken("")
}

// The original and its clone each reach one anchor with their first relay.
func TestRelaysOfTwoProcessesDoNotAddUp(t *testing.T) {
	r, original, leader := newRelayRig(t)
	original.part(1, 2)
	original.relay("original")
	r.RunFor(settled)
	clone := r.start(0).joinsWith(1)
	clone.part(2)
	clone.relay("clone")
	leader.hasTaken("")
}

// Anchor 0 passes a relay on, and loses the record. It copies the others before that reaches anchor 1.
func TestARelayDoesNotCountALifeThatHasEnded(t *testing.T) {
	for scene := range 4 {
		reconnects, wait := scene%2 == 1, []time.Duration{settled, 3 * settled}[scene/2]
		t.Run(fmt.Sprint("the leader reaches the new life: ", reconnects, ", within ", wait), func(t *testing.T) {
			r, follower, leader := newRelayRig(t)
			follower.part(2)
			deliver := r.Cut(follower.machine, r.anchors[1].Machine)
			follower.relay("lost")
			r.RunFor(settled)

			if follower.part(0); !reconnects {
				leader.part(0)
			}
			r.anchors[0].disk = r.NewDisk("empty")
			r.reboot(r.anchors[0])
			r.become(warm, r.anchors[0])
			r.RunFor(wait)
			deliver()
			leader.hasTaken("")
		})
	}
}

func TestAListenerReplacesConnectionsThatHaveDiedSilently(t *testing.T) {
	r, follower, leader := newRelayRig(t)
	for _, pipe := range r.Pipes() {
		if pipe.To.Machine == leader.machine {
			pipe.Hold()
		}
	}
	r.RunFor(patience)
	follower.relay("later")
	leader.hasTaken("later")
}

// The new map may have taken the replica's promise out of the record.
func TestNoRelayGoesWithTheRecordOfAnotherMap(t *testing.T) {
	_, follower, leader := newRelayRig(t)
	follower.leaveRoomForTwo()
	for _, text := range []string{"first", "second", "queued"} {
		follower.relay(text)
	}
	follower.set.Store(&pb.Record{MapVersion: 1}, nil, relayOf("beside"))
	follower.set.Store(&pb.Record{MapVersion: 1}, nil, relayOf("later"))
	leader.hasTaken("first second later")
}
