package fleet

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// survey is what the cluster holds for one ID under one prefix: the objects, and every record that covers any of them.
// The waves of a rollout may name different prefixes, so an object can be covered by several records.
//
// A record at or above a home was written by someone who may write all of that home, and is trusted. One further down
// may be an appliance's own work. It bears only on the objects under its prefix, and is ignored if it is unreadable.
type survey struct {
	Fleet
	id     proof.ID
	prefix string
	// homes are where this profile keeps the record: the prefix, or else those parts of it that the profile may write.
	homes []string

	hasListed bool
	heads     []Head          // These are in order, and leave out the records' own objects.
	reports   map[string]bool // These are the heads that agents report to.
	noticed   map[string]bool // These are the objects that a run has given notice of creating (creations.go).
	records   map[string]*record
	lengths   []int // These are the lengths of the prefixes of the records that have a segment, in rising order.
}

func (f Fleet) survey(ctx context.Context, id proof.ID, prefix string) (*survey, error) {
	s, err := f.newSurvey(id, prefix)
	if err != nil {
		return nil, err
	}
	return s, s.refresh(ctx)
}

// newSurvey returns one that has read nothing yet.
func (f Fleet) newSurvey(id proof.ID, prefix string) (*survey, error) {
	_, err := proof.IDOf(id[:])
	switch {
	case err != nil:
		return nil, err
	case len(prefix) > maxPrefix:
		return nil, fmt.Errorf("a rollout's prefix has at most %d bytes, and this one has %d", maxPrefix, len(prefix))
	case !utf8.ValidString(prefix) || proof.IsRolloutRecord(prefix):
		return nil, fmt.Errorf("%q is not a prefix of ordinary objects", prefix)
	}
	s := &survey{Fleet: f, id: id, prefix: prefix, homes: []string{prefix}, records: map[string]*record{}}
	if !f.Identity.CanWrite(prefix) {
		s.homes = nil
		for _, p := range slices.Sorted(slices.Values(f.Identity.Write)) {
			if strings.HasPrefix(p, prefix) && (s.homes == nil || !strings.HasPrefix(p, s.homes[len(s.homes)-1])) {
				s.homes = append(s.homes, p)
			}
		}
	}
	return s, nil
}

// refresh brings the survey up to date. It reads the homes first: see the last rule in the package's comment.
func (s *survey) refresh(ctx context.Context) error {
	if err := s.readRecords(ctx, s.homes, nil); err != nil {
		return err
	}
	listed, err := s.listHeads(ctx)
	if err != nil {
		return err
	}
	above := s.above()
	if err := s.readRecords(ctx, above, nil); err != nil {
		return err
	}
	for _, p := range slices.Concat(s.homes, above) {
		delete(listed, p)
	}
	return s.readListed(ctx, listed)
}

// readListed reads the records that a listing has found, without trusting them.
func (s *survey) readListed(ctx context.Context, listed map[string]int) error {
	return s.readRecords(ctx, slices.Sorted(maps.Keys(listed)), listed)
}

// above returns the prefixes of the survey's own that the profile may read, apart from the homes.
func (s *survey) above() (above []string) {
	for end := range s.prefix + "." { // This visits each prefix that ends at a whole character. The last is s.prefix.
		if p := s.prefix[:end]; s.Identity.CanRead(p) && !slices.Contains(s.homes, p) {
			above = append(above, p)
		}
	}
	return above
}

// listHeads reads the heads, and returns how many segments the ID has at each prefix.
func (s *survey) listHeads(ctx context.Context) (map[string]int, error) {
	segments, mark, notice := map[string]int{}, proof.RolloutSegmentMark(s.id), noticeSuffix(s.id)
	s.hasListed, s.heads, s.reports, s.noticed = true, nil, map[string]bool{}, map[string]bool{}
	return segments, s.list(ctx, s.prefix, func(head Head) {
		if !proof.IsRolloutRecord(head.Object) {
			s.heads = append(s.heads, head)
		} else if report, _, ok := cutMarker(head.Object); ok {
			s.reports[report] = true
		} else if object, ok := strings.CutSuffix(head.Object, notice); ok {
			s.noticed[object] = true
		} else if prefix, _, ok := strings.Cut(head.Object, mark); ok && len(prefix) <= maxPrefix {
			segments[prefix]++
		}
	})
}

// targets yields the objects that a rollout may be meant for. An agent's report or a deleted object is one only if
// a record lists it, as it does before a run commits there.
func (s *survey) targets() iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, head := range s.heads {
			if s.isTarget(head) && !yield(head.Object) {
				return
			}
		}
	}
}

func (s *survey) isTarget(head Head) bool {
	return !s.isPassedBy(head) || s.covered(head.Object, func(r *record) bool { _, ok := r.entries[head.Object]; return ok })
}

// isPassedBy reports whether a run takes an object only if it is told to.
func (s *survey) isPassedBy(head Head) bool { return head.Deleted || s.reports[head.Object] }

// readRecords reads the records at these prefixes. If listed is set, they are not trusted, and it limits their segments.
func (s *survey) readRecords(ctx context.Context, prefixes []string, listed map[string]int) error {
	for _, p := range prefixes {
		if s.records[p] == nil {
			s.records[p] = &record{prefix: p, id: s.id, entries: map[string]entry{}}
		}
	}
	sweep := s.sweep(widthFor(proof.MaxContents), nil)
	err := sweep.run(ctx, len(prefixes), func(ctx context.Context, i int) error {
		r, limit := s.records[prefixes[i]], math.MaxInt
		if listed != nil {
			limit = listed[r.prefix]
		}
		if err := r.read(ctx, s.Client, limit, sweep.answered); err != nil && (listed == nil || !errors.Is(err, errBadRecord)) {
			return err
		}
		return r.readStop(ctx, s.Client)
	})
	lengths := map[int]bool{}
	for p, r := range s.records {
		if r.segments > 0 {
			lengths[len(p)] = true
		}
	}
	s.lengths = slices.Sorted(maps.Keys(lengths))
	return err
}

// covering yields the records whose prefixes a name starts with, from the widest.
func (s *survey) covering(name string) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for _, length := range s.lengths {
			if length > len(name) {
				return
			}
			if r := s.records[name[:length]]; r != nil && r.segments > 0 && !yield(r) {
				return
			}
		}
	}
}

// untrustedTries bounds the tries to add to a record that its own writer may never stop adding to.
const untrustedTries = 8

// narrower returns, in order, the prefixes of the wanted records under the survey's own that the profile may write.
// It leaves out those that are aborted.
func (s *survey) narrower(wanted func(*record) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.records)), func(prefix string) bool {
		r := s.records[prefix]
		return r.segments == 0 || r.aborted || !strings.HasPrefix(prefix, s.prefix) || !s.Identity.CanWrite(prefix) || !wanted(r)
	})
}

// covered reports whether any record that covers a name passes a test.
func (s *survey) covered(name string, test func(*record) bool) bool {
	for r := range s.covering(name) {
		if test(r) {
			return true
		}
	}
	return false
}

func (s *survey) aborted(name string) bool {
	return s.covered(name, func(r *record) bool { return r.aborted })
}

// recorded reports whether a run that covered all objects with this name or prefix has stored their starting heads.
func (s *survey) recorded(name string) bool {
	return s.covered(name, func(r *record) bool { return len(r.matches) > 0 })
}

// runsOver returns the records of the runs that cover an object, from the widest. They may name different changes.
// It leaves out a record that looks like one appliance's own use of the ID: it gives other contents to a single object,
// and was made without sight of a trusted record that had begun the rollout.
func (s *survey) runsOver(object string) (runs []*record) {
	begun := false
	for r := range s.covering(object) {
		trusted := s.trusts(r)
		if r.change != (change{}) && (trusted || !begun || !r.presumed || len(r.entries) > 1 || r.change == runs[0].change) {
			runs, begun = append(runs, r), begun || trusted && !r.presumed
		}
	}
	return runs
}

// trusts reports whether a record lies at or above the prefix, or is that of a home.
func (s *survey) trusts(r *record) bool {
	return strings.HasPrefix(s.prefix, r.prefix) || slices.ContainsFunc(s.homes, func(home string) bool { return strings.HasPrefix(home, r.prefix) })
}

// head returns an object's version when it was listed, which is 0 if it did not exist.
func (s *survey) head(object string) proof.Version { return s.listed(object).Version }

// listed returns the zero Head for an object that did not exist.
func (s *survey) listed(object string) Head {
	if i, ok := slices.BinarySearchFunc(s.heads, object, func(h Head, name string) int { return strings.Compare(h.Object, name) }); ok {
		return s.heads[i]
	}
	return Head{}
}

// start returns the only version on which the ID may commit to an object: the lowest that any record has, or else
// today's.
func (s *survey) start(object string) proof.Version {
	start := s.head(object)
	for r := range s.covering(object) {
		if recorded, ok := s.startIn(r, object); ok {
			start = min(start, recorded)
		}
	}
	return start
}

// startIn returns an object's starting head by one record, if that tells. An object that a complete record lacks did not
// exist when the rollout began, and so starts from 0, unless it is of a kind that the record's release left out.
func (s *survey) startIn(r *record, object string) (proof.Version, bool) {
	start, ok := r.startOf(object)
	return start, ok || r.complete && (r.hasPassed || !s.isPassedBy(s.listed(object)))
}

// objects returns, in order, those under the prefix that exist, and those that a run has set out to create.
func (s *survey) objects() []string {
	objects := slices.Collect(s.targets())
	for _, r := range s.records {
		for object, e := range r.entries {
			if e.Start == 0 && strings.HasPrefix(object, s.prefix) && proof.CheckObject(object) == nil {
				objects = append(objects, object)
			}
		}
	}
	for object := range s.noticed {
		if strings.HasPrefix(object, s.prefix) && proof.CheckObject(object) == nil && !proof.IsRolloutRecord(object) && s.Identity.CanRead(object) {
			objects = append(objects, object)
		}
	}
	slices.Sort(objects)
	return slices.Compact(objects)
}

// unlisted returns the deleted objects and the reports, apart from the known ones, that a record which the profile can't read
// may list. A rollout gives notice of those, but a revert does not. Only a rollout's record says what it has passed by.
func (s *survey) unlisted(known []string, allowed func(object string) bool) (objects []string) {
	if s.Identity.CanRead("") {
		return nil
	}
	for _, head := range s.heads {
		_, found := slices.BinarySearch(known, head.Object)
		if !found && allowed(head.Object) && !s.covered(head.Object, func(r *record) bool { return r.hasPassed }) {
			objects = append(objects, head.Object)
		}
	}
	return objects
}

// store has the homes record a change and its entries, and then refreshes the survey if any record has grown.
func (s *survey) store(ctx context.Context, homes []string, c change, match string, entries []entry) error {
	return s.amend(ctx, homes, func(ctx context.Context, r *record, answered func()) error {
		own := slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return !strings.HasPrefix(e.Object, r.prefix) })
		return r.extend(ctx, s.Client, c, match, own, answered)
	})
}

// amend lets write add to the records of some homes, and then refreshes the survey if any has grown, or if it has yet to list.
func (s *survey) amend(ctx context.Context, homes []string, write func(context.Context, *record, func()) error) error {
	grown := false
	for _, home := range homes {
		r := s.records[home]
		before := r.segments
		if err := s.withIdleTimeout(ctx, func(ctx context.Context, answered func()) error { return write(ctx, r, answered) }); err != nil {
			return err
		}
		grown = grown || r.segments > before
	}
	if !grown && s.hasListed {
		return nil
	}
	return s.refresh(ctx)
}

// agrees reports whether a record allows for a change with these entries.
func (r *record) agrees(c change, entries []entry) bool {
	return r.change == change{} || r.change == c && (!c.PerObject || !slices.ContainsFunc(entries, r.contradicts))
}

// contradicted reports whether a trusted record shows that the ID is another change's.
func (s *survey) contradicted(c change, entries []entry) bool {
	return slices.ContainsFunc(s.homes, func(home string) bool {
		return s.covered(home, func(r *record) bool { return !r.agrees(c, entries) })
	})
}

// DefaultPrefix is the prefix of a rollout that names none: the top directory of its objects' names, if they share one.
// It is as wide as that so that it covers the objects of later waves.
func DefaultPrefix(objects []string) string {
	common := commonPrefix(objects)
	return common[:strings.IndexByte(common[:min(len(common), maxPrefix)], '/')+1]
}

func commonPrefix(names []string) string {
	if len(names) == 0 {
		return ""
	}
	first, last, n := slices.Min(names), slices.Max(names), 0
	for n < len(first) && first[n] == last[n] {
		n++
	}
	return first[:n]
}
