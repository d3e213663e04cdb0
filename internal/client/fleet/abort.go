package fleet

import (
	"cmp"
	"context"
	"errors"
	"strings"
)

// ErrPartial means that an abort or a revert has covered only the objects that exist.
var ErrPartial = errors.New("the rollout's plan is lost, so this has covered only the objects that exist. No new run can begin, " +
	"but one that is under way may still create others: stop any such run, and then repeat this")

// checkWhole returns ErrPartial if the ID may yet commit on objects that the plan no longer names.
func (p *part) checkWhole() error {
	if p.lost {
		return ErrPartial
	}
	return nil
}

// Abort closes the ID on every target where it has not committed. An ID that has no plan yet can't get one afterwards.
func (f Fleet) Abort(ctx context.Context, q Query) (Report, error) {
	p, err := f.open(ctx, q, f.Client.Resolve)
	if errors.Is(err, errAbortedFirst) {
		return Report{Aborted: true}, nil
	} else if err != nil {
		return Report{}, err
	}
	if err := f.markAborted(ctx, p); err != nil {
		return Report{}, err
	}
	report := Report{Prefix: p.under, Aborted: !p.lost, NoPlan: p.old != nil}
	err = f.newJudge(p.plan).askAll(ctx, p.entries, f.Client.Resolve, q.ticker("closing", p.count), q.collect(&report))
	return report, cmp.Or(err, p.checkWhole())
}

// markAborted lets later runs know, so that they help to close the ID. It is the closures that make an abort final.
func (f Fleet) markAborted(ctx context.Context, p *part) error {
	if err := f.checkWrite(p.under); err != nil {
		return err
	}
	var marks []string
	if p.old != nil {
		for _, r := range p.old.records {
			if strings.HasPrefix(r.prefix, p.under) {
				marks = append(marks, r.name+stopMark)
			}
		}
	} else if p.under == p.prefix {
		marks = append(marks, p.name+abortMark)
	}
	return f.sweep(maxCalls, nil).run(ctx, len(marks), func(ctx context.Context, i int) error { return f.setMark(ctx, marks[i], p.id) })
}
