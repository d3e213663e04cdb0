package fleet

import (
	"context"
	"errors"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// tally finds out what appliances have reported about the versions of one rollout.
// It can be counted again and again, and then reads only the reports that have changed.
type tally struct {
	Fleet
	known map[reportOn]reading
}

// reportOn is a report object, and a configuration that it is about.
type reportOn struct{ report, object string }

// reading is what one version of a report says about the rollout's version.
type reading struct {
	version proof.Version
	Outcome
	skipped bool // It does not mention that version, but proves that its agent has dealt with a later one.
}

// source is a report that a listing has found.
type source struct {
	reportOn
	version proof.Version
	about   *Status
}

func (f Fleet) newTally() *tally { return &tally{f, map[reportOn]reading{}} }

// count fills in what has been reported for each of the objects that are Committed.
// If several agents follow one object, it has failed if any of them says so.
func (t *tally) count(ctx context.Context, statuses []Status, progress func(stage string, done, total int)) error {
	sources, err := t.find(ctx, statuses)
	if err != nil {
		return err
	}
	var changed []source
	for _, s := range sources {
		if t.known[s.reportOn].version != s.version {
			changed = append(changed, s)
		}
	}
	readings := make([]reading, len(changed))
	sweep := t.contentsSweep(Query{Progress: progress}.ticker("reading reports", len(changed)))
	err = sweep.run(ctx, len(changed), func(ctx context.Context, i int) (err error) {
		readings[i], err = t.read(ctx, changed[i], sweep)
		return err
	})
	if err != nil {
		return err
	}
	for i, s := range changed {
		t.known[s.reportOn] = readings[i]
	}
	for _, s := range sources {
		said, status := t.known[s.reportOn], s.about
		status.skipped = status.skipped || said.skipped
		if said.Status == Failed && status.Report != Failed || said.Status == Applied && status.Report == Silent {
			status.Report, status.ReportObject, status.Error = said.Status, s.report, said.Error
		}
	}
	return nil
}

// find lists all that the profile may read, since a report may have any name. It resets the objects to Silent.
func (t *tally) find(ctx context.Context, statuses []Status) (sources []source, err error) {
	byName, byKey := map[string]*Status{}, map[string]*Status{}
	for i := range statuses {
		if s := &statuses[i]; s.State == Committed {
			s.Report, s.ReportObject, s.Error, s.skipped = Silent, "", "", false
			byName[s.Object], byKey[reportKey(s.Object)] = s, s
		}
	}
	if len(byName) == 0 {
		return nil, nil
	}
	var last Head // This is the last ordinary object.
	err = t.list(ctx, "", func(head Head) {
		report, key, isMarker := cutMarker(head.Object)
		if s := byKey[key]; isMarker && s != nil && report == last.Object {
			sources = append(sources, source{reportOn{report, s.Object}, last.Version, s})
		} else if !proof.IsRolloutRecord(head.Object) {
			last = head
		}
		if s := byName[head.Object]; s != nil {
			s.deleted = head.Deleted
		}
	})
	return sources, err
}

// read takes whatever is not a report on the very version for silence, so no appliance can stop the count.
func (t *tally) read(ctx context.Context, s source, sweep *sweep) (reading, error) {
	contents, err := t.Client.Read(ctx, s.report, s.version)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDeleted) || errors.Is(err, ErrDropped) {
		err = nil
	}
	if err != nil {
		return reading{}, fatal(err)
	}
	sweep.holds(contents)
	outcomes := ParseReport(contents, s.object)
	for _, o := range outcomes {
		if o.Hash == s.about.hash {
			o.Error = Clip(o.Error)
			return reading{version: s.version, Outcome: o}, nil
		}
	}
	if len(outcomes) == 0 || outcomes[0].Version <= s.about.Version {
		return reading{version: s.version}, nil
	}
	later, err := t.Client.Receipt(ctx, s.object, outcomes[0].Version)
	if err != nil && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrDropped) {
		return reading{}, fatal(err)
	}
	return reading{version: s.version, skipped: err == nil && later.Head.Hash == outcomes[0].Hash}, nil
}
