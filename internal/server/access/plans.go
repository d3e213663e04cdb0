package access

import (
	"bytes"
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// The root of a rollout's plan lies under nobody's prefix, so that every profile meets the same one. It holds only the
// name of the plan's pages, which do lie under the rollout's prefix, and which the usual rights guard.

// maxRoot bounds a root's sealed contents.
const maxRoot = 1 << 10

// mayUseRoot reports whether the object is a root, and the caller may read some object or, for a write, may write one.
func mayUseRoot(who pki.Identity, request *pb.Request, write bool) bool {
	_, isRoot := proof.IsPlanRoot(request.Object)
	return isRoot && who.Role == pki.Client && request.GetWatch() == nil && (len(who.Write) > 0 || !write && len(who.Read) > 0)
}

// maySetWaves reports whether a writer that may read a plan, and so may run its own part of it, sets the plan's mark of waves.
func maySetWaves(who pki.Identity, request *pb.Request) bool {
	_, _, page, ok := proof.CutPlanPage(request.Object)
	return ok && page == proof.WavesMark && request.GetResolve() != nil && len(who.Write) > 0 && who.CanRead(request.Object)
}

// admitPlan reports whether a call keeps the rules for the objects that hold plans. If not, it has answered the call.
func (c *Client) admitPlan(call *frontend.Call) bool {
	if !proof.IsRolloutRecord(call.Request.Object) {
		return !call.Request.IsBan() || c.all.requireLevel(call, pb.BanLevel)
	}
	if c.readsRoot(call.Request) {
		call.Request.KeyGeneration = 0 // The reply then brings the keys with which hideRoot opens it.
	}
	m := c.all.Map()
	if id, isRoot := proof.IsPlanRoot(call.Request.Object); isRoot && id.Time().Before(time.UnixMilli(control.PlanFloor(m))) {
		call.Answer(&pb.Reply{Status: pb.Reply_TOO_OLD, Detail: "the ID may be from before the upgrade to feature level 2", EarliestMs: control.PlanFloor(m)})
		return false
	}
	if err := checkPlanWrite(m, call.Request); err != nil {
		call.Fail(pb.Reply_INVALID, "%v", err)
		return false
	}
	_, isRoot := proof.IsPlanRoot(call.Request.Object)
	return !isRoot || call.Request.GetCommit() == nil || c.all.requireLevel(call, 2)
}

// checkPlanWrite lets a root have one version, under its own ID, whoever asks. At level 2 it also refuses the old records,
// without which no earlier release's rollout begins.
func checkPlanWrite(m *pb.ClusterMap, request *pb.Request) error {
	id, isRoot := proof.IsPlanRoot(request.Object)
	t := request.GetCommit()
	switch _, _, _, isSegment := proof.CutOldSegment(request.Object); {
	case isSegment && t != nil && m.LevelInUse() >= 2:
		return errors.New("the cluster has been upgraded, so a rollout needs a newer release of this program")
	case !isRoot:
		return nil
	case request.GetOpen() != nil, request.GetResolve() != nil && !bytes.Equal(request.GetResolve().Id, id[:]),
		t != nil && (!bytes.Equal(t.Id, id[:]) || t.Expected.GetVersion() != 0 || seal.IsDeletion(t) || seal.PlainSize(t)+seal.Overhead > maxRoot):
		return errors.New("the root of a rollout's plan has one small version, under the rollout's ID")
	}
	return nil
}

// AnnouncePlanFloor tells the connected clients the date that their new IDs need from now on. Later ones are greeted with it.
func (s *Clients) AnnouncePlanFloor(old, latest *pb.ClusterMap) {
	floor := control.PlanFloor(latest)
	if old == nil || floor == control.PlanFloor(old) {
		return
	}
	s.Runtime.Go(func() {
		s.announce(func(c *Client) (sent bool) {
			if sent = c.Who.Role != pki.Node && c.served.Load() != nil; sent {
				c.push(&pb.Reply{EarliestMs: floor}, nil)
			}
			return sent
		})
	})
}
