package access

import (
	"bytes"
	"errors"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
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
func mayUseRoot(who *pki.Identity, request *pb.Request, write bool) bool {
	_, isRoot := proof.IsPlanRoot(request.Object)
	return isRoot && who.Role == pki.Client && request.GetWatch() == nil && (len(who.Write) > 0 || !write && len(who.Read) > 0)
}

// maySetWaves reports whether a writer that may read a plan, and so may run its own part of it, sets the plan's mark of waves.
func maySetWaves(who *pki.Identity, request *pb.Request) bool {
	_, _, page, ok := proof.CutPlanPage(request.Object)
	return ok && page == proof.WavesMark && request.GetResolve() != nil && len(who.Write) > 0 && who.CanRead(request.Object)
}

// checkPlan refuses a request that breaks the rules for the objects that hold plans.
func (s *Sender) checkPlan(request *pb.Request) *pb.Reply {
	if !proof.IsRolloutRecord(request.Object) {
		return nil
	}
	if s.readsRoot(request) {
		request.KeyGeneration = 0 // The reply then brings the keys with which hideRoot opens it.
	}
	if s.lacksRightToPlan(request) {
		return refusal(pb.Reply_DENIED, "%s may not plan or abort rollouts. Use an admin's profile, "+
			"or have this name enrolled again with --rollouts", s.Who)
	}
	floor := control.PlanFloor(s.guard.Map())
	if id, isRoot := proof.IsPlanRoot(request.Object); isRoot && id.Time().Before(time.UnixMilli(floor)) {
		return &pb.Reply{Status: pb.Reply_TOO_OLD, Detail: "the ID may be from before the upgrade to feature level 2", EarliestMs: floor}
	}
	if err := checkPlanWrite(s.guard.Map(), request); err != nil {
		return refusal(pb.Reply_INVALID, "%v", err)
	}
	return nil
}

// lacksRightToPlan reports whether a client without that right would decide an ID's root, or hold its writers up.
// It is refused at a plan's first page already, so that it leaves none behind. An operator can only close the root, as an abort does.
func (s *Sender) lacksRightToPlan(request *pb.Request) bool {
	_, isRoot := proof.IsPlanRoot(request.Object)
	_, _, page, isPage := proof.CutPlanPage(request.Object)
	isPage = isPage && !strings.HasPrefix(page, proof.WaveRecordMark) // Whoever may run a plan records its waves.
	t := request.GetCommit()
	plans := isRoot && (t != nil || request.GetResolve() != nil || request.TurnToken != 0) || isPage && t != nil && !seal.IsDeletion(t)
	return plans && !s.Who.CanPlan() && s.Who.Role != pki.Operator
}

// checkPlanWrite lets a root have one version, under its own ID, whoever asks. It also refuses the old form of
// a rollout's record, which could give an ID a second plan.
func checkPlanWrite(m *pb.ClusterMap, request *pb.Request) error {
	id, isRoot := proof.IsPlanRoot(request.Object)
	t := request.GetCommit()
	switch _, _, _, isSegment := proof.CutOldSegment(request.Object); {
	case isSegment && t != nil && m.LevelInUse() >= pb.Level2:
		return errors.New("the cluster has been upgraded, so a rollout needs a newer release of this program")
	case !isRoot:
		return nil
	case request.GetOpen() != nil, request.GetResolve() != nil && !bytes.Equal(request.GetResolve().Id, id[:]),
		t != nil && (!bytes.Equal(t.Id, id[:]) || t.Expected.GetVersion() != 0 || seal.IsDeletion(t) || seal.PlainSize(t)+seal.Overhead > maxRoot):
		return errors.New("the root of a rollout's plan has one small version, under the rollout's ID")
	}
	return nil
}
