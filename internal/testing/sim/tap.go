package sim

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/peer"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// watchers know the cluster only by what leaves each process and what is durable on each disk.
// They catch a broken rule when it is broken, long before the other faults that would make it cost a commit.
type watchers struct {
	blind bool // set for a fault that is beyond the design
	anchorWatcher
	relayWatcher
	raftWatcher
	requestWatcher
	readWatcher
	datagramWatcher
}

// seen is what the watchers keep about one process.
type seen struct {
	since       time.Duration
	damagedLive bool // its files were damaged under it
	nodeSeen
	applianceSeen
}

func (s *sim) startWatchers() {
	s.startAnchorWatcher()
	s.startRaftWatcher()
	s.startRequestWatcher()
	s.startReadWatcher()
	s.startDatagramWatcher()
	s.OnConnect = s.tap
}

// link is a connection between two programs, as the watchers follow it.
type link struct {
	purpose pb.Hello_Purpose
	writes  map[uint64]recordWrite // to an anchor, by tag
	life    *pb.AnchorLife         // as the anchor last described it
	listens bool                   // It only takes relays.
	claims  []claim                // that it has yet to answer
	shard   uint32                 // of a transfer
	heir    uint32                 // that asks its parent for one
	sent    point                  // the last entry of a transfer so far

	heartbeats []byte // the last frame for dormant replicas
}

// tap follows both directions of a new connection.
func (s *sim) tap(out *machine.Pipe) {
	dialer, listener := s.running[out.From], s.running[out.To]
	if dialer == nil {
		return // the operator, or an echo
	}
	l := new(link)
	s.frames(out, func(hello *pb.Hello) { l.purpose = hello.Purpose }, func(frame []byte) {
		if group, _ := binary.Uvarint(frame); group == peer.HealthGroup {
			return // It carries no promise, and so many would crowd out the frames that are worth repeating.
		}
		if group, _ := binary.Uvarint(frame); group == peer.DormantGroups {
			s.repeatedHeartbeats(scene{dialer, listener, out}, l, frame)
			return
		}
		if l.purpose != pb.Hello_TRANSFER && l.purpose != pb.Hello_ANCHOR_ADMIN && l.purpose != pb.Hello_ANCHOR_PEER && len(frame) > 0 && !s.calm && !testsLink(dialer, l, frame) {
			s.recorded = append(s.recorded, recording{dialer.member, listener.member, l.purpose, frame})
		}
		switch at := (scene{dialer, listener, out}); l.purpose {
		case pb.Hello_ANCHOR:
			s.anchorRequest(at, l, decode[pb.AnchorRequest](s, frame))
		case pb.Hello_RAFT, pb.Hello_RAFT_LEVEL_4, pb.Hello_RAFT_BELOW_LEVEL_4:
			s.raftFrame(at, frame)
		case pb.Hello_TRANSFER:
			s.transferRequest(at, l, decode[pb.TransferRequest](s, frame))
		case pb.Hello_REQUESTS:
			s.request(at, decode[pb.Request](s, frame))
		case pb.Hello_MAP:
			if s.sawMap(decode[pb.MapNews](s, frame).Map) {
				s.reach(mapSent, at)
			}
		}
	})
	s.frames(out.Back, func(*pb.Hello) {}, func(frame []byte) {
		switch at := (scene{listener, dialer, out.Back}); l.purpose {
		case pb.Hello_ANCHOR:
			s.anchorReply(at, l, decode[pb.AnchorReply](s, frame))
		case pb.Hello_ANCHOR_PEER:
			if len(decode[pb.AnchorGreeting](s, frame).Nodes) > 0 {
				s.reach(peerCopied, at)
			}
		case pb.Hello_TRANSFER:
			s.transfer(at, l, decode[pb.Transfer](s, frame))
		case pb.Hello_REQUESTS:
			s.reply(at, decode[pb.Reply](s, frame))
		case pb.Hello_MAP:
			s.sawMap(decode[pb.MapNews](s, frame).Map)
		case pb.Hello_RAFT, pb.Hello_RAFT_LEVEL_4, pb.Hello_RAFT_BELOW_LEVEL_4: // only the answers to pings
		}
	})
}

// testsLink reports whether a frame is a node's ping. Like its health reports, those are not worth repeating.
func testsLink(dialer *program, l *link, frame []byte) bool {
	request := new(pb.Request)
	return dialer.Role == pki.Node && l.purpose == pb.Hello_REQUESTS && request.UnmarshalVTUnsafe(frame) == nil && request.GetPing() != nil
}

// frames passes on each frame that is written to a pipe.
func (s *sim) frames(pipe *machine.Pipe, hello func(*pb.Hello), each func([]byte)) {
	greeted, partial := false, []byte(nil)
	pipe.OnWrite = func(b []byte) {
		if partial != nil {
			b, partial = append(partial, b...), nil
		}
		for len(b) > 0 && !s.blind {
			end, _ := transport.FrameSize(b, math.MaxInt32)
			if end == 0 || end > len(b) { // A long frame comes in pieces.
				partial = slices.Grow(slices.Clip(b), max(end-len(b), 0))
				break
			}
			if frame := b[4:end:end]; greeted {
				each(frame)
			} else {
				hello(decode[pb.Hello](s, frame))
			}
			b, greeted = b[end:], true
		}
		s.strikeDue()
	}
}

func decode[T any, P interface {
	*T
	transport.Incoming
}](s *sim, frame []byte) P {
	m := P(new(T))
	s.must(m.UnmarshalVTUnsafe(frame))
	return m
}

// synced follows every program's disk.
func (s *sim) synced(process *machine.Process, durable bool) {
	p := s.running[process]
	switch at := (scene{actor: p}); {
	case p.Role == pki.Node && durable:
		s.reach(logSynced, at)
	case p.Role == pki.Node:
		s.reach(logWritten, at)
	case p.Role == pki.Anchor:
		s.followLife(p)
	case p.Role == pki.Client && durable:
		p.keepDurable()
	case p.Role == pki.Client:
		s.reach(intentWritten, at)
	}
	s.strikeDue()
}
