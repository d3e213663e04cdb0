package watch

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// slowLeader holds the reads too.
type slowLeader struct {
	leader
	held []func(*pb.Reply)
}

func (l *slowLeader) Ask(request *pb.Request, done func(*pb.Reply)) {
	if request.GetRead() == nil {
		l.leader.Ask(request, done)
	} else {
		l.held = append(l.held, done)
	}
}

func TestOneNamesLargeReadsAreBoundedAndHoldUpNoOther(t *testing.T) {
	const watches = 300
	large := &pb.Reply{Head: &pb.Head{Version: 1}, Proofs: []*pb.Proof{{}, {}}, Contents: []*pb.Sealed{{Key: make([]byte, 1<<20)}}}
	envtest.Run(t, func(r *envtest.Rig) {
		l, greedy, other, late := new(slowLeader), new(client), new(client), new(client)
		hub := NewHub(r.Env, l)
		watch := func(c *client, first, last int) {
			conn := NewConn(c, new(Count))
			for n := first; n <= last; n++ {
				request := &pb.Request{Tag: uint64(n), Object: fmt.Sprint(n), Call: &pb.Request_Watch{Watch: &pb.Watch{Contents: true}}}
				hub.Watch(&conn, r.Loops.NewCall(request, func(*pb.Reply) {}), 0)
			}
			r.Sleep(time.Millisecond)
		}
		answer := func() {
			held := l.held
			l.held = nil
			for _, done := range held {
				done(large)
			}
			r.Sleep(time.Millisecond)
		}
		watch(greedy, 1, watches)
		watch(other, watches+1, watches+1)
		l.waiting(&pb.Reply{Followed: &pb.Followed{Token: 7, Moved: l.interests}})
		watch(late, watches, watches) // That group already waits, behind all of the greedy client's.
		must.Equal(t, len(l.held) <= 18, true)
		answer()
		must.Equal(t, len(other.told)+len(late.told), 2)
		for len(l.held) > 0 {
			must.Equal(t, len(l.held) <= 4, true)
			answer()
		}
		must.Equal(t, len(greedy.told), watches)
	})
}

// sizedLeader holds reads, and answers them as a shard does whose heads have some size.
type sizedLeader struct {
	leader
	held []func(size int) (sent int)
}

func (l *sizedLeader) Ask(request *pb.Request, done func(*pb.Reply)) {
	if request.GetRead() == nil {
		l.leader.Ask(request, done)
		return
	}
	l.held = append(l.held, func(size int) int {
		reply := &pb.Reply{Head: &pb.Head{Version: 1}, Proofs: []*pb.Proof{{}, {}}, Contents: []*pb.Sealed{{Key: make([]byte, size)}}}
		reply.FitRoom(request.GetRead())
		done(reply)
		return reply.SizeVT()
	})
}

func TestSmallRepliesBuyANameNoBurstOfLargeOnes(t *testing.T) {
	const small, watches = 100, 400
	envtest.Run(t, func(r *envtest.Rig) {
		l, c := new(sizedLeader), new(client)
		hub, conn := NewHub(r.Env, l), NewConn(c, new(Count))
		for n := range watches {
			request := &pb.Request{Tag: uint64(n + 1), Object: fmt.Sprint(n), Call: &pb.Request_Watch{Watch: &pb.Watch{Contents: true}}}
			hub.Watch(&conn, r.Loops.NewCall(request, func(*pb.Reply) {}), 0)
		}
		r.Sleep(time.Millisecond)
		l.waiting(&pb.Reply{Followed: &pb.Followed{Token: 7, Moved: l.interests}})
		var whole int
		for r.Sleep(time.Millisecond); len(l.held) > 0; r.Sleep(time.Millisecond) {
			held, size, sent := l.held, 10, 0
			if l.held = nil; len(c.told) >= small {
				size = 1 << 20
			}
			for _, answer := range held {
				n := answer(size)
				if sent += n; n > size {
					whole++
				}
			}
			if sent > 2*maxChargeOfName {
				t.Errorf("%d reads at once have brought %d MiB", len(held), sent>>20)
			}
		}
		must.Equal(t, len(c.told), watches)
		must.Equal(t, whole, watches)
	})
}
