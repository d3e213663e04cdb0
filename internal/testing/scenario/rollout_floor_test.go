package scenario

import (
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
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
	for _, when := range []string{"at once", "once the clock has passed the ID", "after the second release", "after the second release and the clock"} {
		t.Run(when, func(t *testing.T) {
			c := newCluster(t, controlOnA, func(m *pb.ClusterMap) {
				m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: proof.Locate(hotfixed), Last: m.Shards[1].Last, Members: m.Shards[1].Members[:1]})
				m.Shards[1].Last = proof.Locate(hotfixed) - 1
			})
			r := &regions{cluster: c, admin: c.newClientOn(adminID, c.NewDisk("state"))}
			for _, name := range regionObjects {
				r.admin.putTo(name, "old")
			}
			r.RunFor(2 * time.Minute) // The last minute before the loss is in doubt too.
			d := c.newDesk()
			d.backUp(false)
			each([]*server{c.b, c.c}, (*server).kill)
			must.Do(d.acceptLoss())
			r.admin, r.eu = c.newClientOn(adminID, c.NewDisk("state")), r.writerOf("site/eu/")
			r.contentsOf(hotfixed)
			r.id = get(r.admin, r.admin.NewID)
			must.Equal(t, r.id.Time().Sub(r.newID().Time()) > time.Minute, true)

			switch when {
			case "after the second release":
				r.recordAsSecondRelease("depot/", "new")
				r.eu = r.admin
			case "after the second release and the clock":
				r.recordAsSecondRelease("depot/", "new")
			default:
				r.commits(r.admin, r.plan("new", "site/", "site/us/1"), 1)
			}
			r.RunFor(time.Second)
			id := r.newID()
			must.Equal(t, get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
				return r.admin.Put(ctx, hotfixed, []byte("hotfix"), ledgerlock.WithID(id))
			}).Outcome, ledgerlock.Committed)
			if strings.Contains(when, "clock") {
				r.RunFor(12 * time.Minute)
			}
			r.refuses(r.eu, r.plan("new", "site/eu/", hotfixed), laterThanID)
			r.commits(r.eu, r.plan("new", "site/eu/", "site/eu/1"), 1)
		})
	}
}

// The first loss dates the ID ahead. The second may have taken every trace of a run, while the hotfix's shard is untouched.
func TestTwoLossesInARowKeepAHotfix(t *testing.T) {
	const hotfixed = "site/eu/2"
	c := newCluster(t, func(m *pb.ClusterMap) {
		on := func(node uint32) []*pb.Member { return []*pb.Member{{Replica: pb.ReplicaID(0, node), Node: node}} }
		m.Shards[1].Id, m.Shards[1].First = 3, 3
		m.Shards = slices.Insert(m.Shards, 1, &pb.ShardInfo{Id: 1, Last: 1, Members: on(3)}, &pb.ShardInfo{Id: 2, First: 2, Last: 2, Members: on(2)})
	})
	r := &regions{cluster: c, admin: c.newClientOn(adminID, c.NewDisk("state"))}
	for _, name := range regionObjects {
		r.admin.putTo(name, "old")
	}
	d := c.newDesk()
	d.backUp(false)
	lose := func(node *server, shard uint32) {
		node.kill()
		r.RunFor(5 * time.Second)
		must.Do(d.acceptLossOf(shard))
		node.start()
		r.RunFor(5 * time.Second)
		r.admin = c.newClientOn(adminID, c.NewDisk("state"))
	}
	lose(c.c, 1)
	traceless := get(r.admin, r.admin.NewID)
	r.id = get(r.admin, r.admin.NewID)
	r.commits(r.admin, r.plan("new", "depot/"), 2)
	id := r.newID()
	must.Equal(t, get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return r.admin.Put(ctx, hotfixed, []byte("hotfix"), ledgerlock.WithID(id))
	}).Outcome, ledgerlock.Committed)
	lose(c.b, 2)
	r.RunFor(12 * time.Minute)
	r.refuses(r.writerOf("site/eu/"), r.plan("new", "site/eu/", hotfixed), laterThanID)
	r.id = traceless
	r.refuses(r.admin, r.plan("new", "site/eu/", hotfixed), laterThanID)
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
	r.refuses(r.writerOf("site/"), r.plan("new", "site/"), laterThanID)
	r.commits(r.writerOf("site/"), r.plan("new", "site/", "site/eu/1"), 1)
}

// The first release's command makes no record, so its run is just commits of the ID.
func TestARunOfTheFirstReleaseKeepsAHotfixUnderAnotherPrefix(t *testing.T) {
	r := newRegions(t)
	must.Equal(t, get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
		return r.admin.Put(ctx, "depot/1", []byte("new"), withID(r.id))
	}).Outcome, ledgerlock.Committed)
	r.admin.putTo("depot/1", "a later version")
	r.admin.putTo("site/eu/2", "hotfix")
	r.refuses(r.eu, r.plan("new", "site/eu/"), laterThanID)
	r.refuses(r.admin, r.plan("new", "site/"), laterThanID)
	r.commits(r.eu, r.plan("new", "site/eu/", "site/eu/1"), 1)
	r.refuses(r.eu, r.plan("new", "site/eu/"), laterThanID)
	must.Equal(t, r.contentsOf("site/eu/2"), "hotfix")
}

// Earlier releases don't wait for an ID's date. The first leaves only commits, and the second a record that the region can't read.
func TestAnEarlierReleasesRunOfAnIDFromAFastClockKeepsAHotfix(t *testing.T) {
	for _, trace := range []string{"commit", "record"} {
		r := newRegions(t)
		r.id = proof.NewID(r.id.Time().Add(time.Minute))
		if trace == "record" {
			r.admin.putTo("depot/"+proof.RolloutSegmentMark(r.id)+"0", "a segment")
		} else {
			get(r.admin, func(ctx context.Context) (ledgerlock.Verdict, error) {
				return r.admin.Put(ctx, "depot/1", []byte("new"), withID(r.id))
			})
		}
		r.RunFor(time.Second)
		r.admin.putTo("site/eu/2", "hotfix")
		r.RunFor(70 * time.Second)
		if r.refuses(r.eu, r.plan("new", "site/eu/"), laterThanID); trace == "commit" {
			r.refuses(r.admin, r.plan("new", "site/"), laterThanID)
		}
		r.commits(r.eu, r.plan("new", "site/eu/", "site/eu/1"), 1)
		r.refuses(r.eu, r.plan("new", "site/eu/"), laterThanID)
		must.Equal(t, r.contentsOf("site/eu/2"), "hotfix")
	}
}

// Each record lies on either shard in turn, and the region may read none of them.
func TestARegionFindsARecordOnAnyShard(t *testing.T) {
	c := newCluster(t, func(m *pb.ClusterMap) {
		m.Shards = append(m.Shards, &pb.ShardInfo{Id: 2, First: 1 << 63, Last: m.Shards[1].Last, Members: m.Shards[1].Members})
		m.Shards[1].Last = 1<<63 - 1
	})
	r := &regions{cluster: c, admin: c.newClientOn(adminID, c.NewDisk("state"))}
	r.eu = r.writerOf("site/eu/")
	for half := uint64(0); half < 2; {
		if r.id = r.newID(); proof.Locate("depot/"+proof.RolloutSegmentMark(r.id)+"0")>>63 != half {
			continue
		}
		half++
		r.RunFor(time.Second)
		r.admin.putTo("site/eu/1", "changed after the ID was minted")
		trial := r.plan("new", "site/eu/", "site/eu/1")
		trial.DryRun = true
		must.Equal(t, must.Get(r.eu.rollout(trial).wait()).Unsent, 1)
		r.recordAsSecondRelease("depot/", "new")
		r.refuses(r.eu, r.plan("new", "site/eu/", "site/eu/1"), laterThanID)
	}
}
