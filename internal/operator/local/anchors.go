package local

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/operator/deploy"
	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// PowerOff kills a machine if it is up. An anchor also loses its memory, as in a reboot of its host.
func (c *Cluster) PowerOff(name string) error {
	if err := c.Kill(name); err != nil {
		return err
	}
	return c.endMemory(name)
}

func (c *Cluster) endMemory(name string) error {
	return folder.EndMemory(c.memory, c.admin.Credentials.CA, name)
}

// Forget ends the memory of the anchors, which must be down. It is for a cluster that will not run again.
func (c *Cluster) Forget() (err error) {
	for _, name := range c.Anchors() {
		err = errors.Join(err, c.endMemory(name))
	}
	return err
}

// HideRestore reboots the anchors, and gives them the word with no look at the evidence. After RestoreData that is a false word
// which nothing has exposed. The anchors are down afterwards, and remember.
func (c *Cluster) HideRestore(ctx context.Context) (err error) {
	caller := anchoradmin.Caller{Runtime: host.Real, Network: transport.ClientTLS(c.admin.Credentials), Timeout: stopTimeout}
	var anchors []*pb.AnchorInfo
	for _, name := range c.Anchors() {
		err = errors.Join(err, c.PowerOff(name))
	}
	for _, name := range c.Anchors() {
		f, failure := folder.Read(c.Path(name))
		if err = errors.Join(err, failure, c.Restart(name)); err != nil {
			return err
		}
		anchors = append(anchors, &pb.AnchorInfo{Name: name, Address: f.Listen})
	}
	for cold := true; cold; {
		reports, failures := caller.InspectAll(ctx, anchors)
		cold = false
		for i, report := range reports {
			if report.GetLife().GetState() != pb.AnchorLifeState_LIFE_WARM {
				_, _ = caller.Attest(ctx, anchors[i], &pb.AnchorCall_Attest{Life: report.GetId()}) // It is tried again.
				cold = true
			}
		}
		if !host.Sleep(ctx, host.Real, pollInterval) {
			return errors.Join(append(failures, errors.New("the anchors do not get warm"))...)
		}
	}
	for _, name := range c.Anchors() {
		err = errors.Join(err, c.Kill(name))
	}
	return err
}

// ErrVetoed means that the evidence has refused an admin's word.
var ErrVetoed = errors.New("resume refuses")

// GiveWord runs resume with some options, and confirms whatever it shows, until no anchor waits. The machines may still be starting.
func (c *Cluster) GiveWord(ctx context.Context, options *pb.Resume) error {
	for call := options.CloneVT(); ; {
		r, err := deploy.Resume(ctx, c.admin, nil, call)
		switch {
		case err != nil:
			return err
		case len(r.Vetoes) > 0:
			return fmt.Errorf("%w: %s", ErrVetoed, strings.Join(r.Vetoes, "; "))
		case len(r.Obstacles) == 0 && (r.Given || r.Token == ""):
			return nil
		case call.Confirm == r.Token && !host.Sleep(ctx, host.Real, 4*pollInterval):
			return fmt.Errorf("the anchors still wait: %s", strings.Join(r.Obstacles, "; "))
		}
		call.Confirm = r.Token
	}
}

// AwaitAnchors returns what resume shows once every machine answers, and for a first start once nothing is in its way, or ctx has ended.
func (c *Cluster) AwaitAnchors(ctx context.Context, options *pb.Resume) (*deploy.Resumption, error) {
	for {
		r, err := deploy.Resume(ctx, c.admin, nil, options)
		starting := func(a *pb.ResumePlan_Anchor) bool { return a.State == pb.StateUnreachable }
		if err != nil {
			return nil, err
		}
		if len(r.SilentNodes) == 0 && !slices.ContainsFunc(r.Anchors, starting) && (!r.FirstStart || len(r.Obstacles) == 0) || !host.Sleep(ctx, host.Real, 100*time.Millisecond) {
			return r, nil
		}
	}
}

// WaitAnchored is WaitHealthy, and also waits until every anchor is ok, so that the cluster can lose any one.
func (c *Cluster) WaitAnchored(ctx context.Context) error {
	return c.await(ctx, func(s *admin.Status) bool {
		return s.Healthy() && !slices.ContainsFunc(s.Anchors, func(a admin.AnchorStatus) bool { return a.Problem != "" })
	})
}
