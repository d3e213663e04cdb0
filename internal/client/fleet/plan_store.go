package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A plan is stored in hidden objects, each of which has one version, so that no retention drops it.
//
// The header is page 0. The pages lie under the rollout's prefix, so only a writer of the whole prefix can make them,
// and only a reader of it can read them. Their name is random, so machines that plan at once don't meet.
// The root comes last, and holds only that name. Its own name depends on the ID alone, so one of those machines wins.
//
// A mark is the ID's closure on an object beside the pages. Setting one needs neither quota nor disk space.

const (
	// maxPages is room for about a hundred million objects.
	maxPages = 10_000
	// tidyPatience bounds how long a shard that does not answer can delay a run that is deleting unused pages.
	tidyPatience = 2 * time.Second
)

var (
	// errNoPlan means that the ID has no plan. If that is for good, the error also matches errAbortedFirst or link.ErrTooOld.
	errNoPlan       = errors.New("the ID has no plan")
	errAbortedFirst = errors.New("an abort has closed it")
)

// brokenPlan is the error for a plan whose root is there, but not all of its pages.
type brokenPlan struct {
	prefix, name string // These are empty if the root can't be read.
	cause        error
}

func (b *brokenPlan) Error() string {
	return fmt.Sprintf("a part of the rollout's plan is lost or unreadable, so it can only be shown, aborted or reverted: %v", b.cause)
}

// idCall is Client.Lookup or Client.Resolve.
type idCall func(ctx context.Context, object string, id proof.ID) (Answer, error)

// ask makes such a call, within the idle time-out. It returns an error if there was no answer.
func (f Fleet) ask(ctx context.Context, how idCall, object string, id proof.ID) (Answer, error) {
	return call(ctx, f, func(ctx context.Context) (Answer, error) {
		a, err := how(ctx, object, id)
		return a, cmp.Or(err, a.Cause)
	})
}

// loadPlan reads an ID's whole plan. If how is Resolve, an ID without a plan can't get one afterwards.
func (f Fleet) loadPlan(ctx context.Context, id proof.ID, how idCall) (*plan, error) {
	if _, err := proof.IDOf(id[:]); err != nil {
		return nil, err
	}
	a, err := f.ask(ctx, how, proof.PlanRoot(id), id)
	return f.planAt(ctx, id, a, err)
}

// planAt reads the plan, given the answer for the ID on its root.
func (f Fleet) planAt(ctx context.Context, id proof.ID, a Answer, err error) (*plan, error) {
	switch {
	case errors.Is(err, link.ErrTooOld):
		return nil, fmt.Errorf("%w, and can get none, so a rollout needs a new ID: %w", errNoPlan, err)
	case err != nil:
		return nil, fmt.Errorf("the rollout's plan: %w", err)
	case a.State == Closed:
		return nil, fmt.Errorf("%w: %w", errNoPlan, errAbortedFirst)
	case a.State == Unknown:
		return nil, errNoPlan
	}
	f.Client.Settle(proof.PlanRoot(id), id) // A run that was killed may have left this intent.
	p, err := call(ctx, f, func(ctx context.Context) (*plan, error) { return f.readHeader(ctx, id) })
	if err != nil {
		return nil, err
	}
	p.pages = &pages{rt: f.Runtime, prefix: p.prefix, packed: make([][]byte, p.Pages)}
	err = f.sweep(widthFor(proof.MaxContents), nil).run(ctx, p.Pages+1, func(ctx context.Context, i int) (err error) {
		if i == p.Pages {
			p.aborted, err = f.askAbortMark(ctx, f.Client.Lookup, p.name, id)
		} else {
			p.pages.packed[i], _, err = readPage[[]entry](ctx, f.Client, p, i+1)
		}
		return err
	})
	return p, err
}

// readHeader reads a plan's root and header. It returns ErrNotFound if there is no root.
func (f Fleet) readHeader(ctx context.Context, id proof.ID) (*plan, error) {
	data, err := f.Client.Read(ctx, proof.PlanRoot(id), 1)
	if err != nil && !errors.Is(err, link.ErrDamaged) {
		return nil, fmt.Errorf("reading the rollout's plan: %w", err)
	}
	name, problem := unpack[string](data)
	prefix, named, page, ok := proof.CutPlanPage(name)
	if !ok || named != id || page != "" {
		problem = cmp.Or(problem, errors.New("its root names no plan of this ID"))
	}
	if err = cmp.Or(err, problem); err != nil {
		return nil, &brokenPlan{cause: err}
	}
	if !f.Identity.CanSee(prefix) {
		return nil, fmt.Errorf("%w: "+proof.OthersPlan, link.ErrDenied, f.Identity)
	}
	p := &plan{id: id, prefix: prefix, name: name}
	if _, p.header, err = readPage[header](ctx, f.Client, p, 0); err != nil {
		return nil, err
	}
	if p.Pages < 0 || p.Pages > maxPages || len(p.Rings) > maxRings || p.check() != nil {
		return nil, &brokenPlan{prefix, name, errors.New("its header is malformed")}
	}
	return p, nil
}

func readPage[T any](ctx context.Context, client Client, p *plan, number int) (packed []byte, body T, err error) {
	switch packed, err = client.Read(ctx, p.name+strconv.Itoa(number), 1); {
	case err == nil:
		body, err = unpack[T](packed)
	case !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDropped) && !errors.Is(err, ErrDeleted) && !errors.Is(err, link.ErrDamaged):
		return nil, body, fmt.Errorf("reading the rollout's plan: %w", err)
	}
	if err != nil {
		return nil, body, &brokenPlan{p.prefix, p.name, fmt.Errorf("page %d: %w", number, err)}
	}
	return packed, body, nil
}

// storePlan returns the ID's one plan. That is the draft, unless another has been stored first.
func (f Fleet) storePlan(ctx context.Context, draft *plan) (*plan, error) {
	name, drafts := proof.NewPlanName(draft.prefix, draft.id), proof.PlanNamesOf(draft.prefix, draft.id)
	if draft.Pages = len(draft.pages.packed); draft.Pages > maxPages {
		return nil, fmt.Errorf("the plan would have %d pages, and the limit is %d", draft.Pages, maxPages)
	}
	draft.Tracked = true
	all := append([][]byte{pack(draft.header)}, draft.pages.packed...)
	err := f.sweep(widthFor(proof.MaxContents), nil).runPipelined(ctx, len(all), func(ctx context.Context, i int, done func(error)) {
		f.Client.PutAt(ctx, name+strconv.Itoa(i), draft.id, 0, all[i], func(a Answer, err error) {
			if err == nil && a.State != Committed {
				err = cmp.Or(a.Cause, fmt.Errorf("the ID is %s on page %d", a.State, i))
			}
			done(err)
		})
	})
	if errors.Is(err, link.ErrOverQuota) { // Each try would otherwise leave less room for the next.
		f.deleteDrafts(ctx, drafts, draft.id, func(page string) bool { return strings.HasPrefix(page, name) })
	}
	if err != nil {
		return nil, fmt.Errorf("storing the rollout's plan: %w", err)
	}
	root := pack(name)
	a, err := f.createOnce(ctx, proof.PlanRoot(draft.id), draft.id, root)
	stored := draft
	if err != nil || a.State != Committed || !a.Verdict.Matches(root) {
		stored, err = f.planAt(ctx, draft.id, a, err)
	} else {
		draft.name, draft.isNew = name, true
	}
	if aborted := errors.Is(err, errAbortedFirst); aborted || err == nil { // The root has its verdict, so no other draft can become the plan.
		f.deleteDrafts(ctx, drafts, draft.id, func(page string) bool { return aborted || !strings.HasPrefix(page, stored.name) })
	}
	return stored, err
}

// deleteDrafts deletes some of an ID's pages under a prefix, so that they take no quota, and a retention can drop them.
// No root may ever name those. It gives up at any failure, since nothing else depends on it.
func (f Fleet) deleteDrafts(ctx context.Context, under string, id proof.ID, isUnused func(page string) bool) {
	var pages []string
	f.IdleTimeout = tidyPatience
	_ = f.list(ctx, under, func(head Head) {
		if _, named, _, ok := proof.CutPlanPage(head.Object); ok && named == id && !head.Deleted && isUnused(head.Object) {
			pages = append(pages, head.Object)
		}
	})
	_ = f.sweep(maxCalls, nil).run(ctx, len(pages), func(ctx context.Context, i int) error { return f.Client.Delete(ctx, pages[i]) })
}

// createOnce makes that call within the idle time-out. It returns an error if there was no verdict.
func (f Fleet) createOnce(ctx context.Context, object string, id proof.ID, contents []byte) (Answer, error) {
	return call(ctx, f, func(ctx context.Context) (Answer, error) {
		a, err := f.Client.CreateOnce(ctx, object, id, contents)
		if a.State == Unknown {
			err = cmp.Or(err, a.Cause)
		}
		return a, err
	})
}

// setMark closes an ID on a mark's object. An ID that is too old for that object's shard goes without.
func (f Fleet) setMark(ctx context.Context, object string, id proof.ID) error {
	_, err := f.ask(ctx, f.Client.Resolve, object, id)
	return fatal(err)
}

func (f Fleet) hasMark(ctx context.Context, object string, id proof.ID) (bool, error) {
	a, err := f.ask(ctx, f.Client.Lookup, object, id)
	return a.State == Closed, fatal(err)
}
