package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// ErrPartial means that an abort or a revert has covered only the objects that it could find.
var ErrPartial = errors.New("the ID may commit, or have committed, on objects that this has not covered")

// These are the reasons for ErrPartial.
var (
	errPlanLost = fmt.Errorf("%w, since the rollout's plan is lost. No new run can begin, and one that is under way stops, "+
		"but the commits that it has sent may still create objects: repeat this once it has ended", ErrPartial)
	errCreationsUnknown = fmt.Errorf("%w: the rollout is aborted for good, but its plan is lost, so nothing names any objects that it created and that a loss has taken. "+
		"Their appliances keep the change", ErrPartial)
)

// Abort closes the ID on every target where it has not committed. An ID that has no plan yet can't get one afterwards.
func (f Fleet) Abort(ctx context.Context, q Query) (Report, error) {
	p, err := f.open(ctx, q, true)
	if errors.Is(err, errAbortedFirst) {
		f.deleteUnnamedPages(ctx, &plan{id: q.ID, prefix: q.Prefix})
		return Report{Aborted: true}, nil
	} else if err != nil {
		return Report{}, err
	}
	if err := f.markAborted(ctx, p); err != nil {
		return Report{}, err
	}
	report := Report{Prefix: p.under, Aborted: p.partial == nil, NoPlan: p.old != nil}
	err = f.newJudge(p.plan).askAll(ctx, p.entries, f.Client.Resolve, q.ticker("closing", p.count), q.collect(&report))
	if err == nil && p.under == p.prefix {
		f.deleteUnnamedPages(ctx, p.plan)
	}
	return report, cmp.Or(err, p.partial)
}

// deleteUnnamedPages deletes what runs have left that were killed while they planned. It keeps all if a lost root may have named them.
func (f Fleet) deleteUnnamedPages(ctx context.Context, p *plan) {
	if f.isOperator() {
		return
	}
	if p.name != "" {
		f.deleteDrafts(ctx, proof.PlanNamesOf(p.prefix, p.id), p.id, func(page string) bool { return !strings.HasPrefix(page, p.name) })
	} else if closed, _ := f.hasMark(ctx, proof.PlanRoot(p.id), p.id); closed {
		f.deleteDrafts(ctx, p.prefix, p.id, func(string) bool { return true })
	}
}

// openLost is openOld for a rollout that may have lost its plan. The ban comes first, so that the listing shows all that the ID ever creates.
// There is none if a shard is halted or has too many.
func (f Fleet) openLost(ctx context.Context, id proof.ID, prefix string, toBan bool) (*plan, error) {
	banned := false
	if toBan && prefix != "" && f.Identity.CanClose(prefix) {
		err := f.withIdleTimeout(ctx, func(ctx context.Context, _ func()) error { return f.Client.Ban(ctx, prefix, id) })
		banned = err == nil
		if fatal(err) != nil && !errors.Is(err, link.ErrInvalid) {
			return nil, err
		}
	}
	p, err := f.openOld(ctx, id, prefix)
	if err == nil {
		p.banned = banned
	}
	return p, err
}

func (p *plan) noteLost() {
	if p.lost = true; !p.banned {
		p.partial = errPlanLost
	}
}

// markAborted lets the runs know, so that they stop, and help to close the ID.
func (f Fleet) markAborted(ctx context.Context, p *part) error {
	if !f.Identity.CanClose(p.under) {
		return f.checkWrite(p.under)
	}
	name, prefix := p.name, p.prefix
	if p.broken != nil {
		name, prefix = p.broken.name, p.broken.prefix
	}
	if name != "" && strings.HasPrefix(prefix, p.under) {
		if _, err := f.askAbortMark(ctx, f.Client.Resolve, name, p.id); err != nil {
			return err
		}
	}
	// Without a ban, nothing stops a run from creating the objects of a lost plan. So this waits until no run starts a commit without a new look.
	if errors.Is(p.partial, errPlanLost) && !host.Sleep(ctx, f.Runtime, lookLasts) {
		return context.Cause(ctx)
	}
	var marks []string
	if p.old != nil {
		for _, r := range p.old.records {
			if strings.HasPrefix(r.prefix, p.under) {
				marks = append(marks, r.name+stopMark)
			}
		}
	} else if p.under != p.prefix {
		marks = append(marks, partMark(p.under, p.id))
	}
	return f.sweep(maxCalls, nil).run(ctx, len(marks), func(ctx context.Context, i int) error { return f.setMark(ctx, marks[i], p.id) })
}
