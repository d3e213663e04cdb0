package deploy

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/profile"
	"github.com/ledgerlock/ledgerlock/internal/operator/lineage"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Resumption is a node's plan for anchors that wait for an admin's word, with the vetoes of the admin's register.
type Resumption struct {
	*pb.ResumePlan
	// Recorded says that the register beside the profile knows this cluster, and so would know of a restore that was made from there.
	Recorded bool
	// Replaced says that the register or the anchors know of a restore that has ended the cluster.
	Replaced bool
}

// Resume returns the evidence. If the call confirms that, and nothing refuses, it gives the word. Proofs are the admin's own, or nil.
func Resume(ctx context.Context, admin *profile.Profile, proofs link.Proofs, call *pb.Resume) (*Resumption, error) {
	pool := connect(admin)
	defer pool.Close()
	pool.RememberProofs(proofs)
	r, err := planResumption(ctx, admin, pool, &pb.Resume{Without: call.Without, Moved: call.Moved, Archive: call.Archive})
	if err != nil || r.Token == "" || r.Token != call.Confirm {
		return r, err
	}
	if r.FirstStart { // This comes first, since the cluster may serve even if the answer is lost.
		_, err := lineageOf(admin).Change(ctx, func(l *lineage.Lineage) error {
			c := l.Find(r.Restore)
			if err := checkFirstStart(c, r.ResumePlan); err != nil {
				return err
			}
			c.Start(r.Anchors)
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("cannot record the first start: %w", err)
		}
	}
	return planResumption(ctx, admin, pool, call)
}

func lineageOf(admin *profile.Profile) lineage.File {
	return lineage.File{Dir: filepath.Dir(admin.Path), CA: admin.Credentials.CA}
}

func planResumption(ctx context.Context, admin *profile.Profile, pool *link.Pool, call *pb.Resume) (*Resumption, error) {
	known := new(lineage.Lineage)
	if admin.Path != "" {
		var err error
		if known, err = lineageOf(admin).Read(); err != nil {
			return nil, err
		}
	}
	plan, err := pool.Resume(ctx, call)
	if err != nil {
		return nil, err
	} else if plan == nil {
		return nil, transport.ErrProtocol
	}
	own := known.Find(plan.Restore)
	ended := own != nil && !own.Ended.IsZero()
	switch {
	case plan.Given:
	case ended:
		plan.Vetoes = append(plan.Vetoes, fmt.Sprintf("a restore replaced this cluster at %s, according to %s. It must never serve again",
			own.Ended.UTC().Format(time.RFC3339), profile.RegisterDir))
	case plan.FirstStart && !admin.Credentials.Identity.FirstAdmin():
		plan.Vetoes = append(plan.Vetoes, "these machines hold no history, and a cluster's first start takes "+profile.AdminFile)
	case plan.FirstStart:
		if err := checkFirstStart(own, plan); err != nil {
			plan.Vetoes = append(plan.Vetoes, err.Error())
		}
	}
	if len(plan.Vetoes) > 0 {
		plan.Token = ""
	}
	return &Resumption{plan, own != nil, ended || slices.ContainsFunc(plan.Anchors, func(a *pb.ResumePlan_Anchor) bool { return a.State == pb.StateRetired })}, nil
}

// checkFirstStart requires the record that a cluster has never started.
func checkFirstStart(c *lineage.Cluster, plan *pb.ResumePlan) error {
	switch {
	case c == nil:
		return errors.New("these machines hold no history, and no " + profile.RegisterDir + " beside the profile says that the cluster is new. " +
			"For its first start, use the profile in the directory that init or restore has made")
	case !c.MayStart(plan.Anchors):
		return errors.New("these machines hold no history, and " + profile.RegisterDir + " says that the cluster has been started before. " +
			"They were emptied, or installed again from their first folders. If that start never took effect, make the cluster again with init or restore")
	}
	return nil
}
