package sim

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// openWatcher checks that no write commits after an Open that its name sent after the write had had a refusal.
// Some Opens come from another state directory, so that only the shard can stop the write.
type openWatcher struct {
	sentSoFar int
	firstSent map[proof.ID]sending // This has each write's first request after a refusal, by its ID, and each Open, by its nonce.
	keptOpens map[opener][]keptOpen
	openedBy  map[opener][]begunOpen // These have the appliance's own state directory, or a copy of that.
}

type opener struct{ name, object string }

type sending struct {
	opener
	order int
	takes proof.Writer // An Open asks for this fence.
}

type begunOpen struct {
	by *caller
	at time.Duration
}

type keptOpen struct {
	order int
	fence proof.Writer
}

func (s *sim) startOpenWatcher() {
	s.firstSent, s.keptOpens, s.openedBy = map[proof.ID]sending{}, map[opener][]keptOpen{}, map[opener][]begunOpen{}
}

// sawSent takes a client's commit or Open.
func (s *sim) sawSent(by string, request *pb.Request, id proof.ID) {
	if _, seen := s.firstSent[id]; !seen {
		s.sentSoFar++
		s.firstSent[id] = sending{opener{by, request.Object}, s.sentSoFar, proof.WriterOf(request.GetOpen().GetWriter())}
	}
}

// judgeOpens takes a reply, and its first statement unless that is nil.
func (s *sim) judgeOpens(reply *pb.Reply, stated *proof.Statement) {
	if stated == nil {
		if reply.LastOpen != nil {
			s.counts["writes that an Open has overtaken"]++
		}
		return
	}
	sent, known := s.firstSent[stated.ID]
	switch {
	case !known:
	case stated.Kind == proof.State && reply.LastOpen != nil:
		if last := proof.WriterOf(reply.LastOpen); last.Compare(stated.Fence) == 0 && sent.takes == stated.Fence {
			s.keptOpens[sent.opener] = append(s.keptOpens[sent.opener], keptOpen{sent.order, stated.Fence})
		}
	case stated.Kind == proof.Receipt && s.writes[stated.ID] == 1:
		for _, open := range s.keptOpens[sent.opener] {
			if open.order > sent.order && open.fence.Epoch == stated.Epoch && open.fence.Number < stated.Fence.Number {
				s.failf("ID %s committed after an Open that %s made while its write was running", stated.ID, sent.name)
			}
		}
	}
}

// openElsewhere opens an object under the caller's name, with a state directory of its own.
func (s *sim) openElsewhere(ctx context.Context, c *caller, object string) {
	if c.twin == nil {
		c.twin = s.newCaller(c.process, c.credentials, s.NewDisk("twin"))
	}
	_, err := c.twin.Open(ctx, object)
	s.judge(c.twin, err)
}

// mayBeOvertaken reports whether a verdict is what the first write gets after an Open that its state directory has lost.
// That takes a directory which has gone back after the Open began, and another process, since a client remembers its own.
func (s *sim) mayBeOvertaken(c *caller, v ledgerlock.Verdict) bool {
	p := s.running[c.process]
	mayBeLost := func(o begunOpen) bool { return o.by != c && p != nil && o.at <= p.lostUntil }
	isResolved := v.Outcome == ledgerlock.Closed && v.Closure.Reason == ledgerlock.Resolved
	return isResolved && slices.ContainsFunc(s.openedBy[opener{c.credentials.Identity.Name, v.Object}], mayBeLost)
}
