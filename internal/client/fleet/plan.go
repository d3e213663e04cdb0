package fleet

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A plan is a header, and pages with an entry for each object. All of them are JSON in gzip. The pages stay packed
// in memory, at a few bytes an object, and are unpacked a few at a time.

const (
	// planFormat numbers the format of a root, a header and a page. Format 1 is that of the old records.
	planFormat = pb.PlanFormat
	// maxUnpacked bounds a page before it is compressed, so that it fits an object however badly it compresses.
	maxUnpacked = proof.MaxContents - 4<<10
	// pagesAtOnce is how many pages are unpacked, or being unpacked, at a time.
	pagesAtOnce = 4
	// maxMessage bounds a plan's message, in bytes.
	maxMessage = 4 << 10
)

// change is what a rollout commits. One field is set.
type change struct {
	// Digest is the SHA-256 of the contents that every object gets.
	Digest proof.Hash `json:"digest,omitzero"`
	// PerObject means that each object gets the contents that its entry names.
	PerObject bool `json:"per_object,omitzero"`
	// Reverts is the rollout whose objects each get their own earlier contents.
	Reverts proof.ID `json:"reverts,omitzero"`
}

// header is what a plan says of all its objects. A revert's has no pages, since it shares those of the rollout that it undoes.
type header struct {
	Change change `json:"change"`
	Match  string `json:"match,omitzero"`
	selection
	Terms
	// Overwrite means that the plan has its hotfixes among its targets.
	Overwrite bool   `json:"overwrite,omitzero"`
	Message   string `json:"message,omitzero"`
	// Tracked means that the plan is from a release whose runs record how they end.
	Tracked bool `json:"tracked,omitzero"`
	Pages   int  `json:"pages"`
}

// entry is what a plan says about one object.
type entry struct {
	Object string `json:"object"`
	// Start is the only version on which the rollout may commit. It is 0 if the rollout creates the object.
	Start proof.Version `json:"start"`
	// Digest is the SHA-256 of the object's own contents, if the change is PerObject.
	Digest proof.Hash `json:"digest,omitzero"`
	Skip   skip       `json:"skip,omitzero"`
	// Author is the name that made a hotfix, or empty if a salvage has lost that.
	Author string `json:"author,omitzero"`
	// Doubtful means that a salvage may have lost a version after Start, so that a revert has nothing to put back.
	Doubtful bool `json:"doubtful,omitzero"`
	// Unfinished is the rollout in waves that made an unchanged head, if that had not finished when this plan was made.
	Unfinished proof.ID `json:"unfinished,omitzero"`
	// Copied means that an unchanged head is a hotfix that has been copied to its file.
	Copied bool `json:"copied,omitzero"`
	// Ring is by the labels at the time of the plan.
	Ring uint8 `json:"ring,omitzero"`
}

// skip is why a rollout never commits to an object. It is empty for a target.
type skip string

const (
	skipUnchanged  skip = "unchanged"
	skipDeleted    skip = "deleted"
	skipReport     skip = "report"
	skipNoContents skip = "no_contents"
	// skipUnselected is for an object that was given by name, and that the selector did not choose. Other such objects have no entry.
	skipUnselected skip = "unselected"
	// skipHotfix is for a head that another name than the plan's author made, outside any rollout.
	skipHotfix skip = "hotfix"
	// skipLater is never stored. A run has named an object that was made after the plan.
	skipLater skip = "later"
	// skipChanged is never stored either. The plan skips the object as unchanged, and it has changed since.
	skipChanged skip = "changed"
)

// onlyCloses reports whether a run takes the object only to close the ID there, and to list it.
func (e entry) onlyCloses() bool {
	return e.Skip == skipLater || e.Skip == skipChanged || e.Skip == skipHotfix
}

// owns reports whether a version that has the rollout's ID and contents is the rollout's. It follows the planned head,
// or is that head, if the change was tried on the object before the plan was made. Runs, reverts and reports all go by this.
func (e entry) owns(version proof.Version) bool {
	return e.Skip == "" && (version == e.Start+1 || version == e.Start)
}

// plan is a rollout as every run, and every call about it, sees it.
type plan struct {
	header
	id     proof.ID
	prefix string
	// name starts the names of its pages and marks. It is empty unless the plan is stored.
	name  string
	pages *pages

	// isNew means that this process has just stored the plan, so that no earlier run exists.
	isNew bool
	// aborted means that the ID is to be closed wherever it has not committed.
	aborted bool
	// undoes is the rollout that a revert undoes, once that has been opened.
	undoes *plan
	// old is set for a rollout without a stored plan, whose pages were made from a listing.
	old *oldRollout
	// partial is why the ID may commit on objects that the listing has not shown. It is nil, or matches ErrPartial.
	partial error
	// lost means that a loss may have taken the plan, and banned that the ID has been banned under the prefix before that was listed.
	lost, banned bool
	// broken is what is left of a stored plan that can't be read.
	broken *brokenPlan
}

// targets yields the entries on which the ID may commit, in the order of their names.
func (p *plan) targets() iter.Seq[entry] {
	return filter(p.pages.all(), func(e entry) bool { return e.Skip == "" })
}

// pages holds entries in the order of their names. A page leaves the prefix out of those, so it can't speak for any
// object that its writer may not write.
type pages struct {
	rt     host.Runtime
	prefix string
	packed [][]byte
	open   []json.RawMessage // These entries are in no page yet.
	size   int               // This is their size.
}

func (p *pages) add(e entry) {
	e.Object = strings.TrimPrefix(e.Object, p.prefix)
	encoded, _ := json.Marshal(e) // An entry has no field that can fail to encode.
	if p.size+len(encoded) > maxUnpacked-1<<10 {
		p.flush()
	}
	p.open, p.size = append(p.open, encoded), p.size+len(encoded)+len(",")
}

func (p *pages) addAll(entries []entry) {
	for _, e := range entries {
		p.add(e)
	}
}

// flush ends a page. It comes after the last add.
func (p *pages) flush() {
	if len(p.open) > 0 {
		p.packed = append(p.packed, pack(p.open))
	}
	p.open, p.size = nil, 0
}

// all unpacks the next few pages while the caller works on one.
func (p *pages) all() iter.Seq[entry] {
	return func(yield func(entry) bool) {
		var ahead []*unpacking
		defer func() {
			for _, u := range ahead {
				u.Wait()
			}
		}()
		for rest := p.packed; len(rest)+len(ahead) > 0; {
			for ; len(rest) > 0 && len(ahead) < pagesAtOnce; rest = rest[1:] {
				ahead = append(ahead, p.startUnpacking(rest[0]))
			}
			next := ahead[0]
			ahead = slices.Delete(ahead, 0, 1)
			next.Wait()
			for _, e := range next.entries {
				if e.Object = p.prefix + e.Object; !yield(e) {
					return
				}
			}
		}
	}
}

// unpacking has a page's entries once Wait has returned.
type unpacking struct {
	*host.Group
	entries []entry
}

func (p *pages) startUnpacking(packed []byte) *unpacking {
	u := &unpacking{Group: host.NewGroup(p.rt)}
	u.Go(func() { u.entries, _ = unpack[[]entry](packed) }) // Each page was checked when it was read.
	return u
}

type formatted[T any] struct {
	Format int `json:"format"`
	Body   T   `json:"body"`
}

func pack[T any](body T) []byte {
	var data bytes.Buffer
	w, _ := gzip.NewWriterLevel(&data, gzip.BestSpeed) // Neither the level, a Buffer nor these types can cause an error.
	_ = json.NewEncoder(w).Encode(formatted[T]{planFormat, body})
	_ = w.Close()
	return bytes.Clone(data.Bytes()) // The buffer may have twice the room that it needs.
}

func unpack[T any](data []byte) (T, error) {
	var e formatted[T]
	err := decode(data, &e)
	if e.Format > planFormat || err == nil && e.Format != planFormat {
		err = fmt.Errorf("it has format %d, and this release reads format %d", e.Format, planFormat)
	}
	return e.Body, err
}

func decode(data []byte, into any) error {
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	return json.NewDecoder(io.LimitReader(r, maxUnpacked)).Decode(into)
}

func filter[T any](items iter.Seq[T], keep func(T) bool) iter.Seq[T] {
	return func(yield func(T) bool) {
		for item := range items {
			if keep(item) && !yield(item) {
				return
			}
		}
	}
}

func contains(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}
