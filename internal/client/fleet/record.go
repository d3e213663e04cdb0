package fleet

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A record is a log of segments, which are numbered from 0. Each is an object under the rollout's prefix, so whoever may
// write the whole prefix may write the record, and nobody with rights to a part of it may read or write it.
// A segment is only ever created. So two machines that race for one number agree on the winner's segment,
// and no retention drops it.

const (
	// format numbers a segment's format, which is JSON in gzip.
	format = 1
	// maxSegment bounds a segment before it is compressed, so that it fits an object however badly it compresses.
	maxSegment = proof.MaxContents - 4<<10
	// maxPrefix leaves room for the rest of a segment's name: the mark, the ID, a slash and the number.
	maxPrefix = proof.MaxObjectName - len(proof.RolloutRecordMark) - 36 - 1 - 10
)

var errBadRecord = errors.New("the rollout's record cannot be read")

// change is what a rollout commits. One field is set, or none in a record that no run under its prefix has written.
type change struct {
	// Digest is the SHA-256 of the contents that every object gets.
	Digest proof.Hash `json:"digest,omitzero"`
	// PerObject means that each object gets the contents that its entry names.
	PerObject bool `json:"per_object,omitzero"`
	// Reverts is the rollout whose objects each get their own earlier contents.
	Reverts proof.ID `json:"reverts,omitzero"`
}

// entry is what a record says about one object. A segment leaves the record's prefix out of the object's name,
// so it can't speak for any object that its writer may not write.
type entry struct {
	Object string        `json:"object"`
	Start  proof.Version `json:"start"`
	Digest proof.Hash    `json:"digest,omitzero"`
}

type segment struct {
	Format  int     `json:"format"`
	Change  change  `json:"change,omitzero"`
	Entries []entry `json:"entries,omitzero"`
	// Complete is set on the last segment that a run writes before it commits. Every object that existed at its start
	// has an entry by then. Match is the pattern that chose that run's objects, or "" if none did.
	Complete bool   `json:"complete,omitzero"`
	Match    string `json:"match,omitzero"`
	Aborted  bool   `json:"aborted,omitzero"`
	notes
}

// notes is what a run records beside its change and its entries. Releases that don't know these fields skip them.
type notes struct {
	// Passed holds the heads of the deleted objects and the reports, which are no targets until a run names them.
	// HasPassed tells a run that had none from one whose release left them out.
	Passed    []entry `json:"passed,omitzero"`
	HasPassed bool    `json:"has_passed,omitzero"`
	// Presumed means that an earlier run may have recorded lower heads, where this one could not see them.
	Presumed bool `json:"presumed,omitzero"`
	// Waves means that a run has gone in waves, so every later one must.
	Waves bool `json:"waves,omitzero"`
}

// record is the sum of the segments that have been read for one ID and prefix. What an earlier segment says stands.
type record struct {
	prefix   string
	id       proof.ID
	segments int

	change            change
	entries           map[string]entry // These are keyed by the object's full name.
	matches           []string         // These are the patterns of the runs under this prefix that have completed the record.
	complete, aborted bool

	passed                     map[string]proof.Version // These are keyed by the object's full name.
	hasPassed, presumed, waves bool

	own notes // This is what extend is to add for this process.
}

func (r *record) add(s segment) {
	r.segments++
	r.change, r.aborted, r.waves = cmp.Or(r.change, s.Change), r.aborted || s.Aborted, r.waves || s.Waves
	if !r.complete { // What follows the first complete segment can't say how the rollout began.
		r.hasPassed, r.presumed = s.HasPassed, r.presumed || s.Presumed
		if r.passed == nil {
			r.passed = map[string]proof.Version{}
		}
		for _, e := range s.Passed {
			if _, ok := r.passed[r.prefix+e.Object]; !ok {
				r.passed[r.prefix+e.Object] = e.Start
			}
		}
	}
	if r.complete = r.complete || s.Complete; s.Complete && s.Change != (change{}) {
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

// contradicts reports whether the record gives an object other contents than a run has for it.
func (r *record) contradicts(e entry) bool {
	recorded := r.entries[e.Object].Digest
	return !recorded.IsZero() && !e.Digest.IsZero() && recorded != e.Digest
}

func (r *record) lacks(e entry) bool {
	recorded, ok := r.entries[e.Object]
	return !ok || recorded.Digest.IsZero() && !e.Digest.IsZero()
}

// startOf returns the head that the record has for an object, whether it is a target or was passed over.
func (r *record) startOf(object string) (start proof.Version, ok bool) {
	if start, ok = r.passed[object]; ok {
		return start, true
	}
	e, ok := r.entries[object]
	return e.Start, ok
}

func (r *record) nextName() string {
	return r.prefix + proof.RolloutSegmentMark(r.id) + strconv.Itoa(r.segments)
}

// read fetches the segments that follow those already read, until there are no more or it has limit in all.
func (r *record) read(ctx context.Context, client Client, limit int, answered func()) error {
	for r.segments < limit {
		data, err := client.Read(ctx, r.nextName(), 1)
		if errors.Is(err, ErrNotFound) {
			return nil
		} else if err != nil && !errors.Is(err, ErrDropped) {
			return fmt.Errorf("reading the rollout's record: %w", err)
		}
		s, problem := decode(data)
		if err = cmp.Or(err, problem); err != nil {
			return fmt.Errorf("%w: %q: %w", errBadRecord, r.nextName(), err)
		}
		r.add(s)
		answered()
	}
	return nil
}

// write tries to make s the next segment. If another machine got there first, it reads what that one wrote instead.
func (r *record) write(ctx context.Context, client Client, s segment, answered func()) error {
	s.Format = format
	a, err := client.Create(ctx, r.nextName(), encode(s))
	switch answered(); {
	case err != nil || a.State == Unknown:
		return fmt.Errorf("writing the rollout's record: %w", cmp.Or(err, a.Cause))
	case a.State != Committed:
		return r.read(ctx, client, r.segments+1, answered)
	}
	r.add(s)
	return nil
}

// extend adds the entries that the record lacks, and completes it. It stops early, with no error, if the record turns
// out to be aborted or to be of other contents. An interrupted call leaves a record that the next one finishes.
func (r *record) extend(ctx context.Context, client Client, c change, match string, entries []entry, answered func()) error {
	for !r.aborted && cmp.Or(r.change, c) == c {
		for len(entries) > 0 && !r.lacks(entries[0]) && !r.contradicts(entries[0]) {
			entries = entries[1:]
		}
		if len(entries) == 0 && (slices.Contains(r.matches, match) || c == change{} && r.complete) {
			return nil
		}
		s, room := segment{Change: c, Complete: true, Match: match, notes: r.own}, maxSegment-4<<10 // The rest is for the other fields.
		fits := func(list *[]entry, e entry) bool {
			e.Object = strings.TrimPrefix(e.Object, r.prefix)
			encoded, _ := json.Marshal(e) // An entry has no field that can fail to encode.
			if room -= len(encoded) + len(","); room < 0 {
				s.Complete, s.Match = false, ""
				return false
			}
			*list = append(*list, e)
			return true
		}
		for _, e := range entries {
			if r.contradicts(e) {
				return nil
			} else if r.lacks(e) && !fits(&s.Entries, e) {
				break
			}
		}
		s.Passed = nil
		for _, e := range r.own.Passed {
			if _, has := r.startOf(e.Object); r.complete || !has && !fits(&s.Passed, e) {
				break
			}
		}
		if err := r.write(ctx, client, s, answered); err != nil {
			return err
		}
	}
	return nil
}

func (r *record) abort(ctx context.Context, client Client, answered func()) (err error) {
	for !r.aborted && err == nil {
		err = r.write(ctx, client, segment{Aborted: true}, answered)
	}
	return err
}

func (r *record) noteWaves(ctx context.Context, client Client, answered func()) (err error) {
	for !r.waves && !r.aborted && err == nil {
		err = r.write(ctx, client, segment{notes: notes{Waves: true}}, answered)
	}
	return err
}

func encode(s segment) []byte {
	var data bytes.Buffer
	w, _ := gzip.NewWriterLevel(&data, gzip.BestSpeed) // Neither the level, a Buffer nor a segment's fields can cause an error.
	_ = json.NewEncoder(w).Encode(s)
	_ = w.Close()
	return data.Bytes()
}

func decode(data []byte) (s segment, err error) {
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		err = json.NewDecoder(io.LimitReader(r, maxSegment)).Decode(&s)
	}
	if s.Format > format {
		err = fmt.Errorf("it has format %d, and this release reads only %d", s.Format, format)
	}
	return s, err
}
