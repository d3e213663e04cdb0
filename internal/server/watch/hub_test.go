package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// leader stands for the shard's leader. It takes every interest, and holds the call that waits for reports.
type leader struct {
	interests []uint64
	reads     int
	waiting   func(*pb.Reply)
}

func (*leader) ShardAt(uint64) uint32 { return 1 }

func (l *leader) Ask(request *pb.Request, done func(*pb.Reply)) {
	switch follow := request.GetFollow(); {
	case follow == nil:
		l.reads++
		done(&pb.Reply{Head: &pb.Head{Version: 1}, Proofs: []*pb.Proof{{}, {}}})
	case follow.Wait:
		l.waiting = done
	default:
		for _, i := range follow.Add {
			l.interests = append(l.interests, i.Id)
		}
		done(&pb.Reply{Followed: &pb.Followed{Token: 7}})
	}
}

type client struct{ told []uint64 }

func (*client) String() string                         { return "a client" }
func (c *client) Deliver(tag uint64, _ *frontend.News) { c.told = append(c.told, tag) }
func (*client) CloseDeadSibling() *Conn                { return nil }

// watchThrice has one client watch an object under the tags 1 to 3.
func watchThrice(r *envtest.Rig) (*Hub, *leader, *client, *Conn) {
	l, c := new(leader), new(client)
	hub, conn := NewHub(r.Env, l), NewConn(c, new(Count))
	for tag := range uint64(3) {
		request := &pb.Request{Tag: tag + 1, Object: "config", Call: &pb.Request_Watch{Watch: new(pb.Watch)}}
		hub.Watch(&conn, r.Loops.NewCall(request, func(*pb.Reply) {}), 0)
	}
	r.Sleep(time.Millisecond)
	return hub, l, c, &conn
}

func TestWatchersOfOneHeadShareAnInterestAndARead(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		hub, l, c, conn := watchThrice(r)
		hub.Unwatch(conn, 2)
		must.Equal(t, len(l.interests), 1)
		must.Equal(t, hub.Held(), 2)
		l.waiting(&pb.Reply{Followed: &pb.Followed{Token: 7, Moved: l.interests}})
		r.Sleep(time.Millisecond)
		must.Equal(t, l.reads, 1)
		must.Equal(t, fmt.Sprint(c.told), "[1 3]")
		must.Equal(t, hub.Held(), 0)
		must.Equal(t, *conn.name, Count{})
	})
}

// A node whose map is old admits a watch for an epoch that has ended. Its own read is not checked for the watcher's name.
func TestAWatcherGetsNoNewsOfAnEpochThatItWasNotAdmittedFor(t *testing.T) {
	read := &pb.Reply{Head: &pb.Head{Version: 1}, Fence: &pb.Writer{Epoch: 2}, Proofs: []*pb.Proof{{}, {}}}
	for admitted, want := range map[uint32]int{0: 0, 1: 0, 2: 1, 3: 1} {
		g := &group{key: key{epoch: admitted}}
		must.Equal(t, len(g.news(read).Proofs), want)
	}
}

func TestWatchersAreToldOnceTheLeaderStopsConfirming(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		_, l, c, _ := watchThrice(r)
		for range 10 {
			r.Sleep(confirmEvery(r.Env))
			l.waiting(&pb.Reply{Followed: &pb.Followed{Token: 7, Confirmed: true}})
		}
		must.Equal(t, len(c.told), 0)
		r.Sleep(feedTimeout(r.Env) + time.Millisecond)
		must.Equal(t, fmt.Sprint(c.told), "[1 2 3]")
		must.Equal(t, l.reads, 0)
	})
}
