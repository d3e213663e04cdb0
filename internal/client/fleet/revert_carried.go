package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A pipeline may cancel a rollout after its canaries, and carry it on under a new ID. A revert of the second takes the canaries back
// no further than to the first's versions, so it names them. One rollout has carried another on if both were to replace the same version
// of some object, or if it found nothing left to change while the other was unfinished.

// plannedStep is an object, and the version that a rollout was to replace there.
type plannedStep struct {
	object nameKey
	start  proof.Version
}

// carriedSearch finds the versions of the rollouts that a reverted one has carried on.
type carriedSearch struct {
	*revert
	// partial has the other rollouts that may have changed only some of their targets. Each is PhaseFinished or PhaseUnfinished.
	partial map[proof.ID]Phase
	carried map[proof.ID]bool    // This has those of them that have been judged.
	planned map[plannedStep]bool // These are the reverted rollout's.
}

// findCarried returns the objects that may still hold the change of such a rollout.
func (r *revert) findCarried(ctx context.Context, plans planNames) ([]Status, error) {
	if r.undone.old != nil || r.undone.undoes != nil {
		return nil, nil
	}
	partial, err := r.findPartial(ctx, plans)
	if err != nil || len(partial) == 0 {
		return nil, err
	}
	s := carriedSearch{revert: r, partial: partial, carried: map[proof.ID]bool{}, planned: map[plannedStep]bool{}}
	var suspects []Status
	for _, p := range r.putBacks {
		suspects = append(suspects, Status{Object: p.object, State: Reverted, before: p.change - 1})
	}
	for e := range r.undone.pages.all() {
		if e.Skip == "" {
			s.planned[plannedStep{keyOfName(e.Object), e.Start}] = true
		} else if e.Skip == skipUnchanged && strings.HasPrefix(e.Object, r.undone.under) {
			suspects = append(suspects, Status{Object: e.Object, State: Unchanged, before: e.Start})
		}
	}
	var found []Status
	for len(suspects) > 0 {
		var ended []Status
		if suspects, ended, err = s.stepBack(ctx, suspects); err != nil {
			return nil, err
		}
		found = append(found, ended...)
	}
	err = r.judgeMoved(ctx, found)
	return slices.DeleteFunc(found, func(s Status) bool { return !s.MayHoldChange }), err
}

// findPartial leaves out the rollouts that have changed every target, which spares most reverts the search.
func (r *revert) findPartial(ctx context.Context, plans planNames) (map[proof.ID]Phase, error) {
	others := slices.DeleteFunc(plans.found, func(c candidate) bool {
		overlaps := strings.HasPrefix(c.Prefix, r.undone.prefix) || strings.HasPrefix(r.undone.prefix, c.Prefix)
		return c.header == "" || c.ID == r.undone.id || c.ID == r.plan.id || !overlaps
	})
	phases := make([]Phase, len(others))
	err := r.sweep(maxCalls, nil).run(ctx, len(others), func(ctx context.Context, i int) error {
		name := strings.TrimSuffix(others[i].header, "0")
		finished, err := r.hasMark(ctx, name+string(PhaseFinished), others[i].ID)
		if !finished {
			phases[i] = PhaseUnfinished
			return err
		}
		partial, err := r.hasMark(ctx, name+string(partialMark), others[i].ID)
		if partial {
			phases[i] = PhaseFinished
		}
		return err
	})
	partial := map[proof.ID]Phase{}
	for i, c := range others {
		if phases[i] != "" {
			partial[c.ID] = phases[i]
		}
	}
	return partial, err
}

// stepBack looks at one version of each object. If a carried rollout made that, the search goes on with the version before.
// Otherwise it has ended there, and the object is returned only if it has had such a version.
func (s *carriedSearch) stepBack(ctx context.Context, suspects []Status) (next, ended []Status, _ error) {
	makers := make([]proof.ID, len(suspects))
	err := s.sweep(maxCalls, s.ticker("checking", len(suspects))).run(ctx, len(suspects), func(ctx context.Context, i int) error {
		if suspects[i].before == 0 {
			return nil
		}
		receipt, err := s.Client.Receipt(ctx, suspects[i].Object, suspects[i].before)
		if errors.Is(err, ErrNotFound) {
			return nil
		}
		makers[i] = receipt.ID
		return fatal(unlessGone(err))
	})
	if err != nil {
		return nil, nil, err
	}
	for i, suspect := range suspects {
		switch carried, err := s.isCarried(ctx, makers[i]); {
		case err != nil:
			return nil, nil, fmt.Errorf("the earlier rollout %s: %w", makers[i], err)
		case carried:
			suspect.MayHoldChange, suspect.ChangedBy = true, makers[i]
			suspect.before--
			next = append(next, suspect)
		case suspect.MayHoldChange:
			ended = append(ended, suspect)
		}
	}
	return next, ended, nil
}

func (s *carriedSearch) isCarried(ctx context.Context, id proof.ID) (bool, error) {
	if carried, judged := s.carried[id]; judged || s.partial[id] == "" {
		return carried, nil
	}
	s.carried[id] = false
	p, err := s.loadPlan(ctx, id, s.Client.Lookup)
	if errors.Is(err, errNoPlan) || errors.Is(err, link.ErrDenied) || errors.As(err, new(*brokenPlan)) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for e := range p.targets() {
		if len(s.planned) == 0 && s.partial[id] == PhaseUnfinished || s.planned[plannedStep{keyOfName(e.Object), e.Start}] {
			s.carried[id] = true
			break
		}
	}
	return s.carried[id], nil
}
