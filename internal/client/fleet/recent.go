package fleet

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Begun is a rollout that has a plan, or an old record.
type Begun struct {
	ID     proof.ID `json:"id"`
	Prefix string   `json:"prefix"`
	// Reverts is the rollout that this one undoes, if it is a revert.
	Reverts proof.ID `json:"reverts,omitzero"`
	// Author and Message are the plan's.
	Author  string `json:"author,omitzero"`
	Message string `json:"message,omitzero"`
	// Time is when the plan was stored, by the cluster's clock.
	Time  time.Time `json:"time"`
	State Phase     `json:"state"`
}

// candidate is the header of a plan, which may have no root, or else the first segment of an old record.
type candidate struct {
	Begun
	header string
	// first is the name of that header or segment, and stored is the time of its commit, in milliseconds.
	first  string
	stored int64
}

// Recent returns up to limit rollouts under a prefix, newest first. It goes by when their plans were stored, since all IDs have one time
// for some minutes after a loss or an upgrade.
// An old one whose runs named several prefixes comes once for each that no other includes.
func (f Fleet) Recent(ctx context.Context, prefix string, limit int) ([]Begun, error) {
	var names planNames
	if err := f.list(ctx, prefix, names.add); err != nil {
		return nil, err
	}
	return f.recent(ctx, names, limit)
}

// planNames is what a listing shows of the rollouts. The zero value is ready.
type planNames struct {
	found []candidate
	// waveRecords has the number of each plan's records of waves, by its name, and hasRun the IDs that have the record of a run.
	waveRecords map[string]int
	hasRun      map[proof.ID]bool
}

func (names *planNames) add(head Head) {
	if !proof.IsRolloutRecord(head.Object) || head.Deleted || proof.IsReportMarker(head.Object) {
		return
	}
	if names.hasRun == nil {
		names.waveRecords, names.hasRun = map[string]int{}, map[proof.ID]bool{}
	}
	if at, id, page, ok := proof.CutPlanPage(head.Object); ok && page == "0" {
		names.found = append(names.found, candidate{Begun: Begun{ID: id, Prefix: at}, header: head.Object, first: head.Object})
	} else if ok && strings.HasPrefix(page, waveRecordMark) {
		number, _ := strconv.Atoi(page[len(waveRecordMark):])
		name := strings.TrimSuffix(head.Object, page)
		names.waveRecords[name] = max(names.waveRecords[name], number+1)
	} else if _, id, ok := proof.CutRunRecord(head.Object); ok {
		names.hasRun[id] = true
	} else if at, id, segment, ok := proof.CutOldSegment(head.Object); ok && segment == "0" {
		names.found = append(names.found, candidate{Begun: Begun{ID: id, Prefix: at}, first: head.Object})
	}
}

// recent dates and sorts the candidates in place.
func (f Fleet) recent(ctx context.Context, names planNames, limit int) (recent []Begun, err error) {
	found := names.found
	err = f.date(ctx, found)
	slices.SortFunc(found, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(b.stored, a.stored), bytes.Compare(b.ID[:], a.ID[:]), strings.Compare(a.Prefix, b.Prefix))
	})
	for err == nil && len(found) > 0 && len(recent) < limit {
		batch := found[:min(len(found), limit-len(recent))]
		found = found[len(batch):]
		s, genuine := f.sweep(widthFor(proof.MaxContents), nil), make([]bool, len(batch))
		err = s.run(ctx, len(batch), func(ctx context.Context, i int) (err error) {
			genuine[i], err = f.describe(ctx, &batch[i], names, s)
			return err
		})
		for i, c := range batch {
			last := len(recent) - 1
			if genuine[i] && (last < 0 || recent[last].ID != c.ID || !strings.HasPrefix(c.Prefix, recent[last].Prefix)) {
				recent = append(recent, c.Begun)
			}
		}
	}
	return recent, err
}

// recentOrStopped adds up to as many older rollouts that are stopped, so that later plans end no alert.
// A plan that is not stopped can be so only after another record of its waves, so a memory spares the reads until then.
func (f Fleet) recentOrStopped(ctx context.Context, names planNames, limit int, m *Memory) ([]Begun, error) {
	recent, err := f.recent(ctx, names, limit)
	if err != nil || m == nil {
		return recent, err
	}
	goneOn := map[string]int{}
	var older []candidate
	for _, c := range names.found {
		name := strings.TrimSuffix(c.header, "0")
		switch records := names.waveRecords[name]; {
		case records == 0, slices.ContainsFunc(recent, func(r Begun) bool { return r.ID == c.ID }):
		case m.goneOn[name] == records:
			goneOn[name] = records
		default:
			older = append(older, c)
		}
	}
	s := f.sweep(widthFor(proof.MaxContents), nil)
	err = s.run(ctx, len(older), func(ctx context.Context, i int) error {
		_, err := f.describe(ctx, &older[i], names, s)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, c := range older {
		name := strings.TrimSuffix(c.header, "0")
		if c.State == PhaseStopped && len(recent) < 2*limit {
			recent = append(recent, c.Begun)
		} else if c.State != PhaseStopped {
			goneOn[name] = names.waveRecords[name]
		}
	}
	m.goneOn = goneOn
	return recent, nil
}

// date gives each candidate the earliest time of any with its ID. One whose receipt can't be had has the time of that ID.
func (f Fleet) date(ctx context.Context, found []candidate) error {
	err := f.sweep(maxCalls, nil).run(ctx, len(found), func(ctx context.Context, i int) error {
		receipt, err := f.Client.Receipt(ctx, found[i].first, 0)
		if found[i].stored = cmp.Or(receipt.TimeMillis, found[i].ID.Time().UnixMilli()); errors.Is(err, ErrNotFound) {
			return nil
		}
		return fatal(err)
	})
	earliest := map[proof.ID]int64{}
	for _, c := range found {
		earliest[c.ID] = min(cmp.Or(earliest[c.ID], c.stored), c.stored)
	}
	for i := range found {
		found[i].stored = earliest[found[i].ID]
	}
	return err
}

// describe fills a candidate in, and reports whether it is a rollout.
func (f Fleet) describe(ctx context.Context, c *candidate, names planNames, s *sweep) (bool, error) {
	c.Time, c.State = time.UnixMilli(c.stored).UTC(), PhaseUnknown
	if c.header == "" {
		r := newRecord(c.Prefix, c.ID)
		err := r.read(ctx, f.Client, func() bool { return r.change != change{} }, s.answered)
		if c.Reverts = r.change.Reverts; errors.Is(err, errBadRecord) {
			return false, nil
		}
		return r.change != change{}, err
	}
	p, err := f.readHeader(ctx, c.ID)
	if errors.Is(err, ErrNotFound) || errors.Is(err, link.ErrDenied) || errors.As(err, new(*brokenPlan)) || err == nil && p.name+"0" != c.header {
		return false, nil
	} else if err != nil {
		return false, err
	}
	c.Reverts, c.Message = p.Change.Reverts, p.Message
	if c.Author, err = f.author(ctx, c.ID); err == nil {
		c.State, err = f.phaseOf(ctx, p, names)
	}
	return true, err
}
