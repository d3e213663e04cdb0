package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A rollout from before feature level 2 has no plan, and neither has one whose plan a loss has taken. No run goes on
// with either. To show, abort or revert one, this file makes a plan in memory from a listing, and from any old records.
//
// An old rollout has a record under each prefix that its runs named: a log of segments, numbered from 0. The first
// release kept none.

// oldFormat is that of a segment, which is JSON in gzip.
const oldFormat = 1

// stopMark follows a record's name in that of the mark of its abort.
const stopMark = "stop"

var errBadRecord = errors.New("the rollout's record cannot be read")

// segment has the fields that are still read. Its change is zero if it holds only the heads of a narrower run's neighbours.
type segment struct {
	Format  int     `json:"format"`
	Change  change  `json:"change"`
	Entries []entry `json:"entries"`
	// Complete is set on the last segment that a run wrote before it committed, and Match is then the run's pattern.
	Complete bool   `json:"complete"`
	Match    string `json:"match"`
	Aborted  bool   `json:"aborted"`
}

// record is the sum of the segments for one ID and prefix. What an earlier segment says stands.
type record struct {
	prefix   string
	name     string
	segments int

	change  change
	entries map[string]entry // These are keyed by the object's full name.
	matches []string
	aborted bool
}

func newRecord(prefix string, id proof.ID) *record {
	return &record{prefix: prefix, name: proof.OldRecordName(prefix, id), entries: map[string]entry{}}
}

func (r *record) add(s segment) {
	r.segments++
	r.change, r.aborted = cmp.Or(r.change, s.Change), r.aborted || s.Aborted
	if s.Complete && s.Change != (change{}) {
		r.matches = append(r.matches, s.Match)
	}
	for _, e := range s.Entries {
		e.Object = r.prefix + e.Object
		if earlier, ok := r.entries[e.Object]; ok {
			e.Start, e.Digest = earlier.Start, cmp.Or(earlier.Digest, e.Digest)
		}
		r.entries[e.Object] = e
	}
}

// read fetches segments until there are no more, or until it has enough.
func (r *record) read(ctx context.Context, client Client, enough func() bool, answered func()) error {
	for !enough() {
		name := r.name + strconv.Itoa(r.segments)
		data, err := client.Read(ctx, name, 1)
		if errors.Is(err, ErrNotFound) {
			return nil
		} else if err != nil && !errors.Is(err, ErrDropped) {
			return fmt.Errorf("reading the rollout's record: %w", err)
		}
		var s segment
		if err = cmp.Or(err, decode(data, &s)); err == nil && s.Format > oldFormat {
			err = fmt.Errorf("it has format %d", s.Format)
		}
		if err != nil {
			return fmt.Errorf("%w: %q: %w", errBadRecord, name, err)
		}
		r.add(s)
		answered()
	}
	return nil
}

// aimsAt reports whether the record's runs were meant for an object.
func (r *record) aimsAt(object string) bool {
	e, listed := r.entries[object]
	if r.change.Digest.IsZero() {
		return listed && e.Digest.IsZero() != r.change.PerObject
	}
	return listed && (len(r.matches) == 0 || slices.ContainsFunc(r.matches, func(pattern string) bool { return Matches(pattern, object) }))
}

// oldRollout is the records of an ID that cover any object under a prefix.
type oldRollout struct {
	records []*record       // Each has a segment. They are in the order of their prefixes.
	passed  map[string]bool // These are the deleted objects and the reports.
}

// runsOver returns the records that name a change, and cover an object.
func (o *oldRollout) runsOver(object string) (runs []*record) {
	for _, r := range o.records {
		if r.change != (change{}) && strings.HasPrefix(object, r.prefix) {
			runs = append(runs, r)
		}
	}
	return runs
}

// isRecorded reports whether any run has left a record.
func (o *oldRollout) isRecorded() bool {
	return slices.ContainsFunc(o.records, func(r *record) bool { return r.change != change{} })
}

// aimsAt reports whether the rollout was meant for an object. Without any record, it may have been meant for all that are not passed.
func (o *oldRollout) aimsAt(object string) bool {
	return !o.isRecorded() && !o.passed[object] || slices.ContainsFunc(o.runsOver(object), func(r *record) bool { return r.aimsAt(object) })
}

// openOld returns a plan with a target for every object under a prefix on which the ID may have committed, or may yet.
// If the prefix is empty, it is the one that covers the ID's records.
func (f Fleet) openOld(ctx context.Context, id proof.ID, prefix string) (*plan, error) {
	starts, segments := map[string]proof.Version{}, map[string]int{}
	passed := map[string]bool{}
	err := f.listObjects(ctx, prefix, func(head Head, isReport bool) {
		if starts[head.Object] = head.Version; head.Deleted || isReport {
			passed[head.Object] = true
		}
	}, func(object string) {
		if at, named, _, ok := proof.CutOldSegment(object); ok && named == id {
			segments[at]++
		}
	})
	if err != nil {
		return nil, err
	}
	old, err := f.readRecords(ctx, id, prefix, segments)
	if err != nil {
		return nil, err
	}
	p := &plan{id: id, prefix: prefix, old: old}
	if prefix == "" {
		if !old.isRecorded() {
			return nil, fmt.Errorf("%w that this profile can read has the ID %s. One that has lost its plan, or never had one, needs its prefix", ErrNoRollout, id)
		}
		var prefixes []string
		for _, r := range old.records {
			if r.change != (change{}) {
				prefixes = append(prefixes, r.prefix)
			}
		}
		p.prefix = commonPrefix(prefixes)
	}
	old.passed = passed
	for _, r := range old.records {
		p.aborted = p.aborted || r.aborted && strings.HasPrefix(p.prefix, r.prefix)
		for object, e := range r.entries {
			if start, ok := starts[object]; !ok || e.Start < start {
				starts[object] = e.Start
			}
		}
	}
	p.pages = &pages{rt: f.Runtime, prefix: p.prefix}
	for _, object := range slices.Sorted(maps.Keys(starts)) {
		if strings.HasPrefix(object, p.prefix) && proof.CheckObject(object) == nil {
			p.pages.add(entry{Object: object, Start: starts[object]})
		}
	}
	if p.pages.flush(); len(p.pages.packed) == 0 {
		return nil, fmt.Errorf("%w starts with %q", ErrNoObject, prefix)
	}
	return p, nil
}

// readRecords reads the records that a listing has found, and those above its prefix that the profile may read.
// One further down may be an appliance's own work, so it is ignored if it is unreadable, and read only as far as it was listed.
func (f Fleet) readRecords(ctx context.Context, id proof.ID, prefix string, listed map[string]int) (*oldRollout, error) {
	prefixes := slices.Collect(maps.Keys(listed))
	for end := range prefix {
		if f.Identity.CanSee(prefix[:end]) {
			prefixes = append(prefixes, prefix[:end])
		}
	}
	slices.Sort(prefixes)
	records, s := make([]*record, len(prefixes)), f.sweep(widthFor(proof.MaxContents), nil)
	err := s.run(ctx, len(prefixes), func(ctx context.Context, i int) error {
		r := newRecord(prefixes[i], id)
		records[i] = r
		below := len(r.prefix) > len(prefix)
		err := r.read(ctx, f.Client, func() bool { return below && r.segments >= listed[r.prefix] }, s.answered)
		if err != nil && (!below || !errors.Is(err, errBadRecord)) {
			return err
		}
		if r.segments == 0 || r.aborted {
			return nil
		}
		r.aborted, err = f.hasMark(ctx, r.name+stopMark, id)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &oldRollout{records: slices.DeleteFunc(records, func(r *record) bool { return r.segments == 0 })}, nil
}
