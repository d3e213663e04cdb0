package shard

import (
	"errors"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/quota"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// errCountingLive is for a client that may be over its limit only with the heads of another whose name has the same hash.
var errCountingLive = errors.New("the shard is counting this client's live bytes")

// hasQuota reports whether a call counts against one. A node's own calls have no caller.
func hasQuota(c *call.Call) bool {
	r := c.Request
	logged := r.GetCommit() != nil || r.GetOpen() != nil || r.GetResolve() != nil || r.GetEvidence() != nil
	return logged && c.Caller.Name() != "" && !c.Caller.IsAdmin()
}

// callHash is the same for each try of a call. Calls that share one only share a place in their client's line.
func callHash(r *pb.Request) uint64 {
	hash := xxhash.Sum64String(r.Object)
	for _, part := range [...][]byte{r.GetCommit().GetId(), r.GetResolve().GetId(), r.GetOpen().GetNonce()} {
		if part != nil {
			hash ^= xxhash.Sum64(part)
		}
	}
	return hash
}

// withinQuota charges an admitted call to its client, and returns the form in which it may enter the log.
func (g *Shard) withinQuota(c *call.Call, logged *pb.Request, b *Batch) (*pb.Request, error) {
	s, l, request, disk := g.set, g.ledger.Load(), c.Request, g.set.Log.Disk()
	w := quota.Write{
		Client: request.Caller, Object: request.Object, Size: logged.SizeVT(), Call: callHash(request), Now: s.Runtime.Elapsed(),
		Quota: s.quotas.Of(request.Caller, s.Map(), s.ID, disk.Size), Ceiling: s.quotas.Ceiling(request.Caller, s.Map(), s.ID, disk.Size, disk.Spare()),
	}
	if t := logged.GetCommit(); t.GetCiphertext() == nil || seal.IsDeletion(t) {
		return logged, g.meter.AdmitSmall(w)
	}
	w.Size += seal.Saved(logged.GetCommit())
	// A head counts as its whole request, whose other parts vary. So the contents decide whether a replacement is larger.
	if live, above := l.LiveAbove(w.Quota.Live, w.Client, w.Object, w.Size); above {
		if !b.mayRead {
			return nil, errNeedsReader
		}
		if l.OwnHeadHolds(s.Cluster, w.Client, w.Object, seal.PlainSize(logged.GetCommit())) {
			w.Quota.Live = math.MaxInt64
		} else if !l.TellApart(s.Ctx, w.Client, s.Goroutines.Go) {
			return nil, errCountingLive
		}
	} else if live+int64(w.Size) > w.Quota.Live && !l.TellApart(s.Ctx, w.Client, s.Goroutines.Go) {
		// It fits only in place of the head, which has this client's hash, and may still be another's.
		if !b.mayRead {
			return nil, errNeedsReader
		}
		if !l.OwnHeadHolds(s.Cluster, w.Client, w.Object, 0) {
			return nil, errCountingLive
		}
	}
	exceeded := g.meter.AdmitCommit(w, l)
	if exceeded == nil {
		return logged, nil
	}
	repeat, err := g.admitRepeat(request, b)
	if errors.Is(err, ledger.ErrNotARepeat) {
		return nil, exceeded
	} else if err != nil {
		return nil, err
	}
	w.Size = repeat.SizeVT()
	return repeat, g.meter.AdmitSmall(w)
}

// learnGrowth tells the meter of a client's growth that was logged at some time.
func (g *Shard) learnGrowth(growth *pb.Growth, timeMillis int64) {
	g.meter.Learn(growth, g.set.Clock.Now().Sub(time.UnixMilli(timeMillis)), g.set.Runtime.Elapsed())
}

// answerOverQuota answers a call that a quota has turned away, and reports whether it was one.
func answerOverQuota(c *call.Call, err error) bool {
	if errors.Is(err, errCountingLive) {
		c.Busy(err.Error())
		return true
	}
	if slowed, ok := errors.AsType[*quota.SlowedError](err); ok {
		wait := max(slowed.Wait, call.RetryAfter)
		c.Answer(&pb.Reply{Status: pb.Reply_BUSY, Detail: err.Error(), RetryAfterMs: uint32(wait.Milliseconds())})
		return true
	}
	_, exceeded := errors.AsType[*quota.ExceededError](err)
	if exceeded {
		c.Fail(pb.Reply_OVER_QUOTA, "%v", err)
	}
	return exceeded
}
