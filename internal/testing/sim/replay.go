package sim

import (
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// recording is a frame that a dialer has sent.
type recording struct {
	from, to *member
	purpose  pb.Hello_Purpose
	frame    []byte
}

// SizeVT and MarshalToSizedBufferVT let a connection send it as it is.
func (r recording) SizeVT() int { return len(r.frame) }

func (r recording) MarshalToSizedBufferVT(b []byte) (int, error) { return copy(b, r.frame), nil }

// recordings draws some frames that a member has sent for one purpose to one peer, in any order.
func (s *sim) recordings(from *member) (drawn []recording) {
	all := slices.DeleteFunc(slices.Clone(s.recorded), func(r recording) bool { return r.from != from })
	if len(all) == 0 {
		return nil
	}
	first := pick(s, all...)
	all = slices.DeleteFunc(all, func(r recording) bool { return r.to != first.to || r.purpose != first.purpose })
	for range pick(s, 1, 4, 16) {
		drawn = append(drawn, pick(s, recent(s, all), pick(s, all...)))
	}
	return drawn
}

// repeat delivers old messages again, out of order, which a stream alone never does.
func (s *sim) repeat(p *program, _ scene) bool {
	return s.resend(p.Identity, s.recordings(p.member))
}

// trespass sends an appliance's requests, some with bits flipped, as someone with no right to its objects.
func (s *sim) trespass(p *program, _ scene) bool {
	drawn := s.recordings(p.member)
	for i := range drawn {
		drawn[i].frame = pick(s, drawn[i].frame, s.spoil(slices.Clone(drawn[i].frame)))
	}
	return s.resend(pki.Identity{Role: pick(s, pki.Client, pki.Client, pki.Anchor), Name: "stranger"}, drawn)
}

// forge waits for an appliance's next commit, and gets a copy with a broken seal there first.
func (s *sim) forge(*program, scene) bool {
	s.armed[commitSent] = append(s.armed[commitSent], fault{"seal broken", pki.Client, func(s *sim, p *program, at scene) bool {
		if len(s.recorded) == 0 {
			return false
		}
		latest := s.recorded[len(s.recorded)-1]
		if latest.from != p.member {
			return false
		}
		request := decode[pb.Request](s, slices.Clone(latest.frame))
		t := request.GetCommit()
		if t == nil {
			return false
		}
		part := pick(s, t.Ciphertext, pick(s, t.Wraps...).DataKey)
		if len(t.PlainHash) > 0 {
			part = pick(s, part, t.PlainHash)
		}
		part[s.Rand.IntN(len(part))] ^= 1
		latest.frame, _ = request.MarshalVT()
		if at.pipe != nil {
			s.until(s.election, at.pipe.Hold())
		} else {
			s.holdDatagramsFor(p, s.election)
		}
		return s.resend(p.Identity, []recording{latest})
	}})
	return false
}

func (s *sim) resend(as pki.Identity, frames []recording) bool {
	if len(frames) == 0 {
		return false
	}
	to, purpose := frames[0].to, frames[0].purpose
	s.NewMachine("echo").Start(as, func(p *machine.Process) {
		if as.Role == pki.Client && s.Chance(0.5) {
			if stream, err := p.Dial(p.Context(), to.Name, to.Role, time.Second); err == nil {
				p.Go(func() { s.resendAsDatagrams(p, stream, frames) })
				host.Sleep(p.Context(), p, 2*s.election)
			}
			return
		}
		conn, err := transport.DialMachine(p.Context(), p, p, to.Name, to.Identity, purpose, time.Second)
		if err != nil {
			return
		}
		for _, r := range frames {
			conn.Send(r)
		}
		if purpose == pb.Hello_ANCHOR {
			p.Go(func() { s.checkBoots(conn, frames) })
		}
		host.Sleep(p.Context(), p, s.election)
	})
	return true
}

// checkBoots checks that an anchor takes no request that was meant for an earlier boot.
func (s *sim) checkBoots(conn *transport.Conn, frames []recording) {
	hello, err := conn.ReceiveHello()
	for err == nil && len(frames) > 0 {
		reply := new(pb.AnchorReply)
		if err = conn.Receive(reply, transport.MaxFrame); err != nil || reply.Relayed != nil { // A turn's relays go ahead of its replies.
			continue
		}
		r, request := frames[0], decode[pb.AnchorRequest](s, frames[0].frame)
		if frames = frames[1:]; !request.Listen && request.Boot != hello.Boot && reply.Status == pb.AnchorReply_OK {
			s.failf("%s took a request that was meant for another boot", r.to.Name)
		}
	}
}
