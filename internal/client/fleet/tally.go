package fleet

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"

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
	// other is set if it does not mention that version, but proves that its agent has dealt with this one.
	other  proof.Version
	shared bool // The source was shared when it was read.
	// awaited is set if a marker shows that an agent follows the object, and no report of it has a version in the history.
	awaited bool
}

// source is a report that a listing has found, or the marker of one that has never had a version.
type source struct {
	reportOn
	version proof.Version
	marker  proof.Version // This is the head of the report's marker.
	about   *Status
	shared  bool // Another report is about the same object.
}

func (f Fleet) newTally() *tally { return &tally{f, map[reportOn]reading{}} }

// count fills in what has been reported for each of the objects that are Committed.
// If several agents follow one object, it has failed if any of them says so, and is otherwise silent while any of them is.
func (t *tally) count(ctx context.Context, listed *reportIndex, statuses []Status, tick func(done int)) error {
	sources := listed.sourcesOf(statuses)
	var changed []source
	for _, s := range sources {
		if known := t.known[s.reportOn]; known.version != s.version || s.shared && !known.shared {
			changed = append(changed, s)
		}
	}
	readings := make([]reading, len(changed))
	sweep := t.contentsSweep(tick)
	err := sweep.run(ctx, len(changed), func(ctx context.Context, i int) (err error) {
		readings[i], err = t.read(ctx, changed[i], sweep)
		return err
	})
	if err != nil {
		return err
	}
	for i, s := range changed {
		readings[i].shared = s.shared
		t.known[s.reportOn] = readings[i]
	}
	for _, s := range sources {
		said, status := t.known[s.reportOn], s.about
		status.heard = status.heard || said.Status == Applied || said.Status == Failed || said.other > status.Version
		status.lagging = status.lagging || said.awaited || said.other > 0 && said.other < status.Version
		if said.Status == Failed && status.Report != Failed || said.Status == Applied && status.Report == Silent {
			status.Report, status.ReportObject, status.Error = said.Status, s.report, said.Error
		}
	}
	for _, s := range sources {
		if status := s.about; status.Report == Applied && status.lagging {
			status.Report, status.ReportObject, status.Error = Silent, "", ""
		}
	}
	return nil
}

// reportIndex is what one listing has shown.
type reportIndex struct {
	reports map[string][]listedReport // These are keyed by the reportKey of the object that they are about.
	deleted map[string]bool
}

// listedReport is a report, or the marker of one that has never had a version.
type listedReport struct {
	name            string
	version, marker proof.Version
}

// listReports lists all that the profile may read, since a report may have any name.
func (f Fleet) listReports(ctx context.Context) (*reportIndex, error) {
	index := &reportIndex{map[string][]listedReport{}, map[string]bool{}}
	var last Head // This is the last ordinary object.
	return index, f.list(ctx, "", func(head Head) {
		if report, key, isMarker := cutMarker(head.Object); isMarker {
			found := listedReport{head.Object, head.Version, head.Version}
			if report == last.Object {
				found.name, found.version = last.Object, last.Version
			}
			key = strings.Clone(key)
			index.reports[key] = append(index.reports[key], found)
		} else if !proof.IsRolloutRecord(head.Object) {
			if last = head; head.Deleted {
				index.deleted[head.Object] = true
			}
		}
	})
}

// sourcesOf returns the reports on the objects that are Committed, and resets those to Silent.
func (index *reportIndex) sourcesOf(statuses []Status) (sources []source) {
	for i := range statuses {
		s := &statuses[i]
		if s.State != Committed {
			continue
		}
		s.Report, s.ReportObject, s.Error, s.heard, s.lagging, s.deleted = Silent, "", "", false, false, index.deleted[s.Object]
		reports := index.reports[reportKey(s.Object)]
		for _, r := range reports {
			sources = append(sources, source{reportOn{r.name, s.Object}, r.version, r.marker, s, len(reports) > 1})
		}
	}
	return sources
}

// read takes whatever is not a report on the very version for silence, so no appliance can stop the count.
func (t *tally) read(ctx context.Context, s source, sweep *sweep) (reading, error) {
	if report, _, isMarker := cutMarker(s.report); isMarker {
		return t.readMarker(ctx, s, report, sweep)
	}
	contents, err := t.contents(ctx, s.report, s.version, sweep)
	if err != nil {
		return reading{}, fatal(err)
	}
	outcomes := ParseReport(contents, s.object)
	for _, o := range outcomes {
		if o.Hash == s.about.hash {
			o.Error = Clip(o.Error)
			return reading{version: s.version, Outcome: o}, nil
		}
	}
	// An earlier version matters only beside another agent's report, since the object is silent otherwise.
	if len(outcomes) == 0 || outcomes[0].Version == 0 || outcomes[0].Version < s.about.Version && !s.shared {
		return reading{version: s.version}, nil
	}
	if !s.shared {
		outcomes = outcomes[:1]
	}
	// The newest may be of versions that a loss or a retention has taken. Their agent is still to be waited for.
	for _, o := range slices.DeleteFunc(outcomes, func(o Outcome) bool { return o.Version == 0 }) {
		switch genuine, err := t.isGenuine(ctx, s, o); {
		case err != nil:
			return reading{}, fatal(err)
		case genuine:
			return reading{version: s.version, other: o.Version}, nil
		}
	}
	return t.readMarker(ctx, s, s.report, sweep)
}

// readMarker finds out whether a report's marker was made by a reader of the object.
func (t *tally) readMarker(ctx context.Context, s source, report string, sweep *sweep) (reading, error) {
	if !s.shared { // The object is silent anyway.
		return reading{version: s.version}, nil
	}
	contents, err := t.contents(ctx, ReportMarker(report, s.object), s.marker, sweep)
	if err != nil {
		return reading{}, fatal(err)
	}
	genuine, err := t.Client.MarkerContents(ctx, report, s.object)
	return reading{version: s.version, awaited: err == nil && bytes.Equal(contents, genuine)}, fatal(err)
}

// contents returns nil for a version that has none.
func (t *tally) contents(ctx context.Context, object string, version proof.Version, sweep *sweep) ([]byte, error) {
	contents, err := t.Client.Read(ctx, object, version)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDeleted) || errors.Is(err, ErrDropped) {
		err = nil
	}
	sweep.holds(contents)
	return contents, err
}

// isGenuine reports whether an outcome has its version's hash, which only a reader of the object can know.
func (t *tally) isGenuine(ctx context.Context, s source, o Outcome) (bool, error) {
	version := o.Version
	if version+1 == s.about.Version { // A retention may have dropped that one, but the next names its hash.
		version++
	}
	receipt, err := t.Client.Receipt(ctx, s.object, version)
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrDropped) {
		return false, nil
	} else if version != o.Version {
		return err == nil && receipt.Previous == o.Hash, err
	}
	return err == nil && receipt.Head.Hash == o.Hash, err
}
