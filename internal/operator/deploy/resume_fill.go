package deploy

import (
	"context"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Filling reports whether some anchor that has been given the word is not known to be warm.
func (r *Resumption) Filling() bool {
	return r.Given && slices.ContainsFunc(r.Anchors, func(a *pb.ResumePlan_Anchor) bool { return a.NeedsWord && a.State != pb.StateWarm })
}

// AwaitFill keeps the anchors' states up to date until those that were given the word are warm, or ctx ends.
// The node that passes the word on answers within a few election time-outs, and a slow disk or link can take longer.
func (r *Resumption) AwaitFill(ctx context.Context, admin *profile.Profile) {
	if !r.Filling() {
		return
	}
	pool := connect(admin)
	defer pool.Close()
	r.awaitFill(ctx, func(ctx context.Context, call *pb.Resume) (*pb.ResumePlan, error) {
		return manage.Resume(ctx, pool, call)
	})
}

func (r *Resumption) awaitFill(ctx context.Context, ask func(context.Context, *pb.Resume) (*pb.ResumePlan, error)) {
	for r.Filling() && host.Sleep(ctx, host.Real, 200*time.Millisecond) {
		plan, _ := ask(ctx, new(pb.Resume)) // A failure says nothing about the anchors, so their last states stand.
		latest := map[string]*pb.ResumePlan_Anchor{}
		for _, a := range plan.GetAnchors() {
			latest[a.Name] = a
		}
		for _, a := range r.Anchors {
			if now := latest[a.Name]; a.NeedsWord && now != nil {
				a.State, a.Detail = now.State, now.Detail
			}
		}
	}
}
