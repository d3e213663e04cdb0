package shard

import (
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/quota"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// hasQuota reports whether a call counts against one. A node of the first release doesn't say whose call it forwards.
func hasQuota(c *frontend.Call) bool {
	r := c.Request
	return (r.GetCommit() != nil || r.GetOpen() != nil || r.GetResolve() != nil) && r.Caller != "" && !access.ForAdmin(c)
}

// withinQuota charges an admitted call to its client, and returns the form in which it may enter the log.
func (g *Shard) withinQuota(c *frontend.Call, logged *pb.Request, b *Batch) (*pb.Request, error) {
	s, l, request := g.set, g.ledger.Load(), c.Request
	w := quota.Write{
		Client: request.Caller, Object: request.Object, Size: logged.SizeVT(), Now: s.Runtime.Elapsed(),
		Quota: s.quotas.Of(request.Caller, s.Map(), s.ID, s.Log.Disk().Size),
	}
	if t := logged.GetCommit(); t.GetCiphertext() == nil || seal.IsDeletion(t) {
		return logged, g.meter.AdmitSmall(w)
	}
	exceeded := g.meter.AdmitCommit(w, l)
	if exceeded == nil {
		return logged, nil
	}
	repeat, err := g.admitRepeat(request, b)
	if errors.Is(err, ledger.ErrNotARepeat) {
		err = exceeded
	}
	return repeat, err
}

// answerOverQuota answers a call that a quota has turned away, and reports whether it was one.
func answerOverQuota(c *frontend.Call, err error) bool {
	if slowed, ok := errors.AsType[*quota.SlowedError](err); ok {
		wait := max(slowed.Wait, frontend.RetryAfter)
		c.Answer(&pb.Reply{Status: pb.Reply_BUSY, Detail: err.Error(), RetryAfterMs: uint32(wait.Milliseconds())})
		return true
	}
	_, exceeded := errors.AsType[*quota.ExceededError](err)
	if exceeded {
		c.Fail(pb.Reply_OVER_QUOTA, "%v", err)
	}
	return exceeded
}
