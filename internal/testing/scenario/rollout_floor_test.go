package scenario

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// restoredRegions is a fleet that has just been restored, so that new IDs are dated ahead of the clock.
func restoredRegions(t *testing.T) *regions {
	c, backUp := backedUp(t)
	c.switchTo(backUp())
	r := &regions{cluster: c, admin: c.newClientOn(adminID, c.NewDisk("state"))}
	r.eu = r.writerOf("site/eu/")
	for _, name := range regionObjects {
		r.admin.putTo(name, "old")
	}
	return r
}

func TestARegionRollsOutStraightAfterARestore(t *testing.T) {
	r := restoredRegions(t)
	for _, contents := range []string{"again", "mended"} {
		r.id = get(r.eu, r.eu.NewID)
		must.Equal(t, r.id.Time().Sub(r.newID().Time()) > time.Minute, true)
		r.commits(r.eu, r.plan(contents, "site/eu/", "site/eu/1"), 1)
		r.commits(r.eu, r.plan(contents, "site/eu/"), 2)
	}
	r.id = get(r.admin, r.admin.NewID)
	r.commits(r.admin, r.plan("new", "site/", "site/us/1"), 1)
	r.admin.putTo("site/eu/2", "hotfix")
	r.refuses(r.eu, r.plan("new", "site/eu/", "site/eu/2"), laterThanID)
}

// Only the shard that was lost needs IDs that are dated ahead, so a hotfix on another may have one from a right clock.
func TestAnIDThatIsDatedAheadAfterALossKeepsAHotfix(t *testing.T) {
	const hotfixed = "site/eu/2"
	for _, when := range []string{"at once", "once the clock has passed the ID", "after the second release"} {
		t.Run(when, func(t *testing.T) {
			c := newCluster(t, controlOnA, func(m *pb.ClusterMap) {
				m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: proof.Locate(hotfixed), Last: m.Shards[1].Last, Members: m.Shards[1].Members[:1]})
				m.Shards[1].Last = proof.Locate(hotfixed) - 1
			})
			r := &regions{cluster: c, admin: c.newClientOn(adminID, c.NewDisk("state"))}
			for _, name := range regionObjects {
				r.admin.putTo(name, "old")
			}
			r.RunFor(2 * time.Minute) // With no mark to go by, the last minute before the loss is in doubt too.
			d := c.newDesk()
			d.backUp(false)
			each([]*server{c.b, c.c}, (*server).kill)
			must.Do(d.acceptLoss())
			r.admin, r.eu = c.newClientOn(adminID, c.NewDisk("state")), r.writerOf("site/eu/")
			r.contentsOf(hotfixed)
			r.id = get(r.admin, r.admin.NewID)
			must.Equal(t, r.id.Time().Sub(r.newID().Time()) > time.Minute, true)

			if when == "after the second release" {
				r.recordAsSecondRelease("depot/", "new")
				r.eu = r.admin
			} else {
				r.commits(r.admin, r.plan("new", "site/", "site/us/1"), 1)
			}
			r.RunFor(time.Second)
			id := r.newID()
			must.Equal(t, get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
				return r.admin.Put(ctx, hotfixed, []byte("hotfix"), ledgerlock.WithID(id))
			}).Outcome, ledgerlock.Committed)
			if when == "once the clock has passed the ID" {
				r.RunFor(12 * time.Minute)
			}
			r.refuses(r.eu, r.plan("new", "site/eu/", hotfixed), laterThanID)
			r.commits(r.eu, r.plan("new", "site/eu/", "site/eu/1"), 1)
		})
	}
}

// recordAsSecondRelease stores what that release's first run would, under a prefix with the objects 1 and 2. It sets no mark.
func (r *regions) recordAsSecondRelease(prefix, contents string) {
	var segment bytes.Buffer
	w := gzip.NewWriter(&segment)
	must.Get(fmt.Fprintf(w, `{"format":1,"change":{"digest":"%x"},"entries":[{"object":"1","start":1},{"object":"2","start":1}],"complete":true}`,
		sha256.Sum256([]byte(contents))))
	must.Do(w.Close())
	r.admin.putTo(prefix+proof.RolloutRecordMark+r.id.String()+"/0", segment.String())
}

func TestARunOfTheSecondReleaseKeepsAHotfixInAnotherTopDirectory(t *testing.T) {
	r := newRegions(t)
	r.recordAsSecondRelease("depot/", "new")
	r.admin.putTo("site/eu/2", "hotfix")
	r.refuses(r.admin, r.plan("new", "site/"), laterThanID)
	r.refuses(r.eu, r.plan("new", "site/eu/"), laterThanID)
	_, _ = r.writerOf("site/").rollout(r.plan("new", "site/")).wait() // A refusal would keep the promise too.
	var broken error
	if r.contentsOf("site/eu/2") != "hotfix" {
		broken = errors.New("a profile for site/ replaced a hotfix that was made after the first run")
	}
	known.Issue(t, "released-rollout-hotfix-overwritten", broken)
}
