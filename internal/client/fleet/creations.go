package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// An abort stops a run that is under way by closing the ID on each object. But no listing shows a target that does not
// exist yet, and a regional profile can't read the record that names it. So a run first creates a notice beside each
// such object, which whoever may write the object can list, and then reads the records again. An abort writes its
// record and then lists. So the run sees the abort, or the abort sees the notice.

const (
	noticeMark = proof.RolloutRecordMark + "new/"
	// maxCreatedName leaves room for the rest of the notice's name: the mark and the ID.
	maxCreatedName = proof.MaxObjectName - len(noticeMark) - 36
)

// noticeSuffix follows an object's name in that of its notice.
func noticeSuffix(id proof.ID) string { return noticeMark + id.String() }

// creations returns the objects that the run may commit to, and that an abort would not find without a record.
func (r *run) creations() (objects []string) {
	for _, i := range r.rest() {
		object := r.plan.Objects[i]
		if head := r.listed(object); (head.Version == 0 || r.isPassedBy(head)) && !r.aborted(object) {
			objects = append(objects, object)
		}
	}
	return objects
}

func (r *run) checkCreatedNames() error {
	for _, object := range r.creations() {
		if len(object) > maxCreatedName {
			return fmt.Errorf("a rollout creates only objects whose names have at most %d bytes: commit a first version of %q by itself", maxCreatedName, object)
		}
	}
	return nil
}

// giveNotice comes after the record has been stored, and before any commit.
func (r *run) giveNotice(ctx context.Context) error {
	objects := r.creations()
	if len(objects) == 0 {
		return nil
	}
	objects = slices.DeleteFunc(objects, func(object string) bool { return r.noticed[object] })
	err := r.sweep(maxCalls, nil).run(ctx, len(objects), func(ctx context.Context, i int) error {
		for {
			a, err := r.Client.Create(ctx, objects[i]+noticeSuffix(r.id), nil)
			if err != nil || a.State == Unknown {
				return fmt.Errorf("noting that the rollout creates %q: %w", objects[i], cmp.Or(err, a.Cause))
			} else if a.Version > 0 { // This run has made it, or another has.
				return nil
			}
		}
	})
	if err != nil {
		return err
	}
	return r.refresh(ctx)
}
