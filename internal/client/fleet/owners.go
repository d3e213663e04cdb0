package fleet

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Any writer of the prefix can write a report's marker, as an appliance's replacement must. It could so pass a wave in the name of an
// appliance that the change has cut off. So before its first commit, a rollout records who owns each report. That is the marker's
// latest author, unless the nodes show that an earlier author has not made way.

// hasEnlisted reports whether the owner of any of an object's reports is recorded.
func (l *waveLog) hasEnlisted(reports []listedReport) bool {
	return slices.ContainsFunc(reports, func(r listedReport) bool { return l.owners[r.key()] != 0 })
}

// enlistTargets comes before a run's first commit.
func (w *waves) enlistTargets(ctx context.Context) error {
	return w.log.enlist(ctx, w.listed, func(yield func(string) bool) {
		for t := range w.rest() {
			if !yield(t.Object) {
				return
			}
		}
	})
}

// enlistUnchanged comes before its first count, for the unchanged objects whose silent appliances hold it up.
func (w *waves) enlistUnchanged(ctx context.Context) error {
	var objects []string
	for _, c := range w.unchanged.planned {
		if c.stake != settled {
			objects = append(objects, c.object)
		}
	}
	if len(objects) == 0 {
		return nil
	}
	if err := w.listHeads(ctx); err != nil {
		return fmt.Errorf("reading the reports: %w", err)
	}
	return w.log.enlist(ctx, w.listed, slices.Values(objects))
}

// enlist records who owns the reports on some objects, wherever that has not been done.
func (l *waveLog) enlist(ctx context.Context, listed reportIndex, objects iter.Seq[string]) error {
	type agent struct {
		reportOn
		marker proof.Version
	}
	agents := func(yield func(agent) bool) {
		for object := range objects {
			reports := listed.on(object)
			if l.hasEnlisted(reports) {
				continue
			}
			for _, r := range reports {
				if !r.deleted && !yield(agent{reportOn{r.name, object}, r.marker}) {
					return
				}
			}
		}
	}
	for _, batch := range batches(agents, maxKeys) {
		owners := make(map[nameKey]proof.Version, len(batch))
		var rewritten []reportOn
		for _, a := range batch {
			owners[a.key()] = a.marker
			if a.marker > 1 {
				rewritten = append(rewritten, a.reportOn)
			}
		}
		if err := l.keepDisplaced(ctx, rewritten, owners); err != nil {
			return fmt.Errorf("finding who owns the reports: %w", err)
		}
		if err := l.add(ctx, func() (waveRecord, error) { return waveRecord{Owners: owners}, nil }); err != nil {
			return err
		}
	}
	return nil
}

// keepDisplaced changes the owner of each report whose earlier owner has not made way.
func (f Fleet) keepDisplaced(ctx context.Context, agents []reportOn, owners map[nameKey]proof.Version) error {
	contacts, err := f.contactsOf(ctx, agents)
	if err != nil {
		return err
	}
	versions := make([]proof.Version, len(agents))
	err = f.sweep(maxCalls, nil).run(ctx, len(agents), func(ctx context.Context, i int) (err error) {
		versions[i], err = f.findOwner(ctx, agents[i].markerName(), owners[agents[i].key()], contacts[i])
		if errors.Is(err, ErrNotFound) { // A loss has taken the marker since the listing.
			return nil
		}
		return fatal(unlessGone(err))
	})
	for i, agent := range agents {
		owners[agent.key()] = versions[i]
	}
	return err
}

// findOwner returns the latest version of a marker whose author is not the head's, and is online or was the last to be.
// If there is none, it returns the head. With an error it returns the version that it could not read.
func (f Fleet) findOwner(ctx context.Context, marker string, head proof.Version, c Contact) (proof.Version, error) {
	latest, err := f.Client.Receipt(ctx, marker, head)
	rivals := slices.DeleteFunc(append([]string{c.Name}, c.otherNames...), func(name string) bool { return name == "" || name == latest.Author })
	if err != nil || len(rivals) == 0 {
		return head, err
	}
	for version := head - 1; version > 0; version-- {
		earlier, err := f.Client.Receipt(ctx, marker, version)
		if err != nil || slices.Contains(rivals, earlier.Author) {
			return version, err
		}
	}
	return head, nil
}
