package store_test

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// collectAll takes steps until one finds nothing to do, and counts them.
func (r *rig) collectAll() (steps int) {
	for ; steps == 0 || r.Collecting(); steps++ {
		must.Do(r.Collect())
	}
	must.Do(r.log.Collect())
	return steps
}

func TestARetentionThatIsSetLateCatchesUpWithoutCheckpoints(t *testing.T) {
	const versions, kept = 300, 60
	r := newPointingRig(t)
	for range versions {
		r.writeVersions("o", 1, 8)
		r.checkpoint()
		r.clock += time.Minute
	}
	r.keepContentsFor(kept * time.Minute)
	r.checkpoint()
	if steps := r.collectAll(); steps > 3 {
		t.Errorf("it took %d steps", steps)
	}
	for _, receipt := range must.Get(r.Receipts("o", 1, versions)) {
		// The version after this one is as many minutes old as there are versions from this one on.
		must.Equal(t, must.Get(r.Request(&receipt)) != nil, versions-receipt.Head.Version < kept)
	}
}

func TestASweepCopiesNoMoreThanItHasRoomFor(t *testing.T) {
	r := newPointingRig(t)
	objects := []string{"a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"}
	for _, object := range objects {
		r.writeVersions(object, 2, largeVersion)
	}
	r.keepContentsFor(time.Minute)
	r.checkpoint()
	r.clock += time.Hour
	contents := func() int { _, n := r.count(); return n }

	r.Advise(store.Advice{Scarce: true, Room: largeVersion / 2})
	r.collectAll()
	must.Equal(t, contents(), 2*len(objects))

	r.Advise(store.Advice{Scarce: true, Room: 9 * largeVersion / 2})
	must.Do(r.Collect())
	must.Equal(t, contents(), 2*len(objects)-2)
	r.collectAll()
	must.Equal(t, contents(), len(objects))
	must.Equal(t, len(must.Get(r.logDir.List())), 1)
	for _, object := range objects {
		r.hasContentsOfHead(object)
	}
}

func TestAStoreFollowsANewerRetentionThanItsLogHasBrought(t *testing.T) {
	r := newPointingRig(t)
	r.writeVersions("o", 5, 8)
	r.checkpoint()
	r.clock += time.Hour
	r.Advise(store.Advice{Contents: new(time.Minute)})
	r.collectAll()
	_, contents := r.count()
	must.Equal(t, contents, 1)
	must.Equal(t, must.Get(r.ByVersion("o", 1)).Kind, proof.Receipt)
}
