package fleet

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"unicode"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// ErrNoObject means that a rollout finds no object to change, or lacks one that it must not create.
var ErrNoObject = errors.New("no object")

// ObjectError is a problem with one of the objects that a rollout was given by name.
type ObjectError struct {
	Object string
	Err    error
}

func (e *ObjectError) Error() string { return fmt.Sprintf("%q: %v", e.Object, e.Err) }
func (e *ObjectError) Unwrap() error { return e.Err }

// planner makes the draft of a plan from today's heads.
type planner struct {
	Fleet
	Rollout
	named, included []string // These are Objects and Include, sorted.
	origins         *origins
	chooser         *chooser
}

// draft returns a plan that has not been stored.
func (f Fleet) draft(ctx context.Context, spec Rollout, c *chooser) (*plan, error) {
	if err := f.checkWrite(spec.Prefix); err != nil {
		return nil, fmt.Errorf("%w, so it may make no plan there", err)
	}
	if err := c.readLabels(ctx, f); err != nil {
		return nil, err
	}
	defer func() { c.labels = nil }() // A run keeps its chooser, and has no more use for those.
	p := planner{f, spec, slices.Sorted(slices.Values(spec.Objects)), slices.Sorted(slices.Values(spec.Include)), f.newOrigins(), c}
	entries, err := p.listEntries(ctx)
	if err == nil && f.Client.MayHaveLost() {
		entries, err = p.amend(ctx, entries, p.skipUnmarkedReport)
	}
	if err == nil && spec.ContentsOf != nil {
		entries, err = p.amend(ctx, entries, p.addDigest)
	}
	h := header{Change: spec.change(), Match: spec.Match, selection: c.selection, Overwrite: spec.Overwrite, Message: spec.Message}
	if spec.All || spec.PlanOnly { // The waves of a run of some objects are measured by those, and say nothing of the rest.
		h.Terms = spec.terms()
	}
	return &plan{header: h, id: spec.ID, prefix: spec.Prefix, pages: entries}, err
}

// listEntries makes an entry for each object that matches, and for each name that the rollout is to create.
func (p planner) listEntries(ctx context.Context) (*pages, error) {
	entries, listed := &pages{rt: p.Runtime, prefix: p.Prefix}, 0
	wanted := slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.named, p.included))))
	var problem error
	add := func(e entry) {
		var err error
		switch chosen := p.chooser.choose(&e); {
		case !chosen && !p.wants(e.Object):
			return
		case !chosen && contains(p.named, e.Object):
			err = fmt.Errorf("the selector %q does not choose it", p.chooser.Select)
		case !chosen:
			e = entry{Object: e.Object, Skip: skipUnselected}
		case e.Start == 0:
			err = p.checkCreation(e.Object)
		}
		if err != nil && problem == nil {
			problem = &ObjectError{e.Object, err}
		}
		entries.add(e)
	}
	err := p.listObjects(ctx, p.Prefix, func(head Head, isReport bool) {
		for ; len(wanted) > 0 && wanted[0] <= head.Object; wanted = wanted[1:] {
			if wanted[0] != head.Object {
				add(entry{Object: wanted[0]})
			}
		}
		if listed++; listed%batchSize == 0 {
			p.Progress(Counts{Planned: listed})
		}
		if Matches(p.Match, head.Object) {
			add(entry{Object: head.Object, Start: head.Version, Skip: p.skipOf(head, isReport), Doubtful: head.Damaged})
		}
	}, nil)
	if err != nil {
		return nil, err
	}
	for _, object := range wanted {
		add(entry{Object: object})
	}
	switch entries.flush(); {
	case len(entries.packed) > 0, listed > 0 && p.chooser.Select != "":
		return entries, cmp.Or(problem, p.chooser.checkChosen())
	case listed > 0:
		return nil, fmt.Errorf("%w under %q matches %q", ErrNoObject, p.Prefix, p.Match)
	}
	return nil, fmt.Errorf("%w starts with %q", ErrNoObject, p.Prefix)
}

func (p planner) skipOf(head Head, isReport bool) skip {
	switch {
	case head.Deleted && (!p.IncludeDeleted || !p.wants(head.Object)):
		return skipDeleted
	case isReport && (!p.IncludeReports || !contains(p.named, head.Object)):
		return skipReport
	}
	return ""
}

func (p planner) wants(object string) bool {
	return contains(p.named, object) || contains(p.included, object)
}

// checkCreation refuses the names that a slip in a list makes, such as a blank line or a stray space.
func (p planner) checkCreation(object string) error {
	if strings.ContainsFunc(object, unicode.IsControl) {
		return errors.New("the name has a control character: give one name a line")
	}
	if p.OnlyExisting {
		return missing{}
	}
	for part := range strings.SplitSeq(object, "/") {
		if part == "" || part == "." || part == ".." || part != strings.TrimFunc(part, isBlank) {
			return errors.New("a rollout creates no name with an empty part, a part of . or .., or a space at the edge of a part")
		}
	}
	return nil
}

// isBlank reports whether a character is a space, or an invisible one such as U+200B.
func isBlank(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }

// missing is ErrNoObject for an object that was named.
type missing struct{}

func (missing) Error() string { return "it does not exist" }
func (missing) Unwrap() error { return ErrNoObject }

// listObjects passes on the ordinary objects under a prefix in order, and whether an agent reports to each.
// If hidden is set, it gets the names of the other objects.
func (f Fleet) listObjects(ctx context.Context, prefix string, each func(head Head, isReport bool), hidden func(object string)) error {
	type pending struct {
		Head
		isReport bool
	}
	// A marker's name is its report's, and then a control character. So an object waits until the listing is past such names.
	var queue []pending
	mayBeMarked := func(object, at string) bool {
		rest, ok := strings.CutPrefix(at, object)
		return ok && rest < " "
	}
	err := f.list(ctx, prefix, func(head Head) {
		for len(queue) > 0 && !mayBeMarked(queue[0].Object, head.Object) {
			each(queue[0].Head, queue[0].isReport)
			queue = queue[1:]
		}
		if !proof.IsRolloutRecord(head.Object) {
			queue = append(queue, pending{Head: head})
		} else if report, _, ok := cutMarker(head.Object); ok {
			if i, found := slices.BinarySearchFunc(queue, report, func(p pending, name string) int { return strings.Compare(p.Object, name) }); found {
				queue[i].isReport = true
			}
		} else if hidden != nil {
			hidden(head.Object)
		}
	})
	for _, p := range queue {
		each(p.Head, p.isReport)
	}
	return err
}

// amend returns the entries as a function has changed them, which may read contents.
func (p planner) amend(ctx context.Context, listed *pages, change func(context.Context, *entry, *sweep) error) (*pages, error) {
	entries := &pages{rt: p.Runtime, prefix: p.Prefix}
	var amended []entry // These are packed during the next batch's calls.
	for before, batch := range batches(listed.all(), batchSize) {
		packing := host.NewGroup(p.Runtime)
		if len(amended) > 0 {
			packing.Go(func() { entries.addAll(amended) })
		}
		s := p.contentsSweep(func(done int) { p.Progress(Counts{Planned: before + done}) })
		err := s.run(ctx, len(batch), func(ctx context.Context, i int) error { return change(ctx, &batch[i], s) })
		packing.Wait()
		if err != nil {
			return nil, err
		}
		amended = append(amended[:0], batch...)
	}
	entries.addAll(amended)
	entries.flush()
	return entries, nil
}

// skipUnmarkedReport knows a report by its contents. A loss may have taken its marker, which only its agent can make again.
func (p planner) skipUnmarkedReport(ctx context.Context, e *entry, s *sweep) error {
	if e.Skip != "" || e.Start == 0 {
		return nil
	}
	head, err := p.readIfKept(ctx, e.Object, e.Start, s)
	if outcomes := ParseReport(head.Contents, ReportedObject(head.Contents)); len(outcomes) > 0 && !outcomes[0].Hash.IsZero() {
		e.Skip = p.skipOf(Head{Object: e.Object}, true)
	}
	return fatal(err)
}

// addDigest gives a target the digest of its own contents, or the reason to skip it.
func (p planner) addDigest(ctx context.Context, e *entry, s *sweep) error {
	if e.Skip != "" {
		return nil
	}
	contents, err := p.contentsOf(e.Object)
	if err != nil {
		// If that were an error for every object, any appliance could stop the rollout by making one.
		if mayLack := !p.All || p.Match == "" && errors.Is(err, fs.ErrNotExist); mayLack && !p.wants(e.Object) {
			e.Skip = skipNoContents
			return nil
		}
		return err
	}
	s.holds(contents)
	e.Digest = sha256.Sum256(contents)
	if e.Start == 0 || p.Overwrite && !p.SkipUnchanged {
		return nil
	}
	head, err := p.Client.Receipt(ctx, e.Object, e.Start)
	switch {
	case errors.Is(err, ErrDropped): // The object has moved since the listing, as the run will find.
		return nil
	case errors.Is(err, link.ErrDamaged): // A salvage has lost the last version or its receipt, so anyone may have made it.
		if !p.Overwrite {
			e.Skip = skipHotfix
		}
		return nil
	case err != nil:
		return err
	}
	matches := head.Matches(contents)
	if matches && (!p.SkipUnchanged || head.BeforeLoss || head.ID == p.ID) || !matches && p.Overwrite {
		return nil
	}
	author, isHotfix, err := p.origins.findHotfix(ctx, e.Object, head, s)
	switch {
	case err != nil:
		return err
	case isHotfix && !matches:
		e.Skip, e.Author = skipHotfix, author
	case isHotfix:
		e.Skip, e.Copied = skipUnchanged, true
	case matches:
		maker, err := p.origins.of(ctx, head.ID)
		if maker.unfinished {
			e.Unfinished = head.ID
		}
		e.Skip = skipUnchanged
		return err
	}
	return nil
}

// DefaultPrefix is the prefix of a rollout that names none: the top directory of its objects' names, if they share one,
// or else as much of them as the profile may write. It is as wide as that so that it covers the objects of later runs.
func (f Fleet) DefaultPrefix(objects []string) string {
	common := commonPrefix(objects)
	common = common[:min(len(common), proof.MaxPlanPrefix)]
	return f.widestWritable(common, strings.IndexByte(common, '/')+1)
}

// widestWritable returns the shortest prefix of a name, of at least some length, that the profile may write. Failing that, it has that length.
func (f Fleet) widestWritable(name string, least int) string {
	for end := least; end <= len(name); end++ {
		if f.Identity.CanWrite(name[:end]) {
			return name[:end]
		}
	}
	return name[:least]
}

func commonPrefix(names []string) string {
	if len(names) == 0 {
		return ""
	}
	first, last, n := slices.Min(names), slices.Max(names), 0
	for n < len(first) && first[n] == last[n] {
		n++
	}
	return strings.ToValidUTF8(first[:n], "") // It may end within a character.
}
