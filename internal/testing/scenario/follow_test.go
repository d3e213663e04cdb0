package scenario

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/check"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

var subscriberID = pki.Identity{Role: pki.Client, Name: "follower", Follow: []string{object}}

// subscriber follows a prefix, with no other right.
type subscriber struct {
	*cluster
	check.Feed
	cursor   ledgerlock.Cursor
	troubles []bool
}

func (c *cluster) newSubscriber() *subscriber {
	return &subscriber{cluster: c, Feed: check.Feed{Prefix: object}}
}

func (s *subscriber) follow(ctx context.Context, k *client, once bool) error {
	query := ledgerlock.FollowQuery{Prefix: s.Prefix, After: s.cursor, Once: once, OnTrouble: func(cause error) { s.troubles = append(s.troubles, cause != nil) }}
	for batch, err := range k.Follow(ctx, query) {
		if err != nil {
			return err
		}
		must.Do(s.Take(batch))
		s.cursor = batch.Cursor
	}
	return nil
}

// catchUp returns the number of new versions.
func (s *subscriber) catchUp() (int, error) {
	k, before := s.newClientOn(subscriberID, s.NewDisk("state")), s.Count
	defer k.process.Kill()
	return begin(k, func(ctx context.Context) (int, error) {
		err := s.follow(ctx, k, true)
		return s.Count - before, err
	}).wait()
}

func (s *subscriber) stay() {
	k := s.newClientOn(subscriberID, s.NewDisk("state"))
	k.process.Go(func() { _ = s.follow(k.process.Context(), k, false) }) // It would then lack versions.
}

func (s *subscriber) skipToNow() {
	k := s.newClientOn(subscriberID, s.NewDisk("state"))
	s.cursor = get(k, func(ctx context.Context) (ledgerlock.Cursor, error) { return k.CursorFromNow(ctx, s.Prefix) })
}

func (s *subscriber) has(objects ...string) {
	k := s.newClient()
	for _, name := range objects {
		get(k, func(ctx context.Context) (any, error) {
			return nil, s.Compare(name, k.HistoryWithAuthors(ctx, name, 1))
		})
	}
}

func (s *subscriber) causes() string {
	var causes []string
	for _, gap := range s.Gaps {
		causes = append(causes, string(gap.Cause))
	}
	return strings.Join(slices.Compact(slices.Sorted(slices.Values(causes))), " ")
}

func TestAFollowerOutlastsSplitsAndAnOutageAndSaysSo(t *testing.T) {
	c := newSites(t)
	s := c.newSubscriber()
	s.stay()
	for round, change := range []func(){c.a.restart, func() { c.beginSplit() }, func() { c.change(&pb.MapChange{Split: 2}) }, func() {
		must.Equal(t, len(s.troubles), 0)
		each(c.nodes, (*server).kill)
		c.RunFor(patience)
		each(c.nodes, (*server).start)
	}} {
		change()
		c.RunFor(patience)
		c.putAll()
		c.RunFor(4 * moment)
		must.Equal(t, s.Count, 30*(round+2))
	}
	s.has(site(0), site(29))
	must.Equal(t, s.causes() == "" && slices.Equal(s.troubles, []bool{true, false}), true)
}

func TestAFollowerLeavesIdleShardsDormant(t *testing.T) {
	c := newCluster(t, withShards(4), func(m *pb.ClusterMap) { m.Settings.RotateEveryMs = time.Hour.Milliseconds() })
	writes, s := c.countRaftWrites(), c.newSubscriber()
	s.stay()
	c.RunFor(time.Second)
	*writes = 0
	c.RunFor(45 * time.Second)
	must.Equal(t, *writes+len(s.troubles), 0)
	c.fill(1, 1)
	c.RunFor(2 * moment)
	must.Equal(t, s.Count, 1)
}

func TestAFollowerNoticesARollbackThatHasGrownPastItsCursor(t *testing.T) {
	c := newCluster(t, controlOnA)
	k, d, all, late := c.connected(), c.newDesk(), c.newSubscriber(), c.newSubscriber()
	restoreAll := c.saveForFalseWord()
	c.ends(k.put("lost"), "v2")
	must.Get(all.catchUp())
	late.skipToNow()
	restoreAll()
	c.fill(2, 20)
	for _, s := range []*subscriber{all, late} {
		count, err := s.catchUp()
		must.Equal(t, count == 0 && errors.Is(err, ledgerlock.ErrRolledBack), true)
	}
	d.backUp(false)
	_, err := k.head()
	must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack), true)
	_, err = c.newSubscriber().catchUp()
	must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack) && !strings.Contains(err.Error(), object), true)
	must.Do(d.acceptLoss())
	must.Equal(t, must.Get(all.catchUp()), 20)
	must.Equal(t, all.causes(), "loss rewind")
	all.has(object)
}

// The shard never halts here, so the restore takes the backup's log for the only one.
func TestAFollowerStartsAgainAfterARestoreOfAnUnnoticedRollback(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	s, restoreAll := c.newSubscriber(), c.saveForFalseWord()
	c.ends(c.newClient().put("lost"), "v2")
	must.Get(s.catchUp())
	restoreAll()
	c.fill(2, 20)
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(false)))
	must.Equal(t, must.Get(s.catchUp()), 20)
	s.has(object)
}

func TestARetentionIsReportedToAFollowerAndNeverTakenForARollback(t *testing.T) {
	c := newSites(t)
	current, behind := c.newSubscriber(), c.newSubscriber()
	current.stay()
	must.Get(behind.catchUp())
	c.asAdmin(func(ctx context.Context, client *admin.Client) {
		must.Get(client.SetRetention(ctx, func(r *admin.Retention) { r.History = time.Minute }))
	})
	for range 6 {
		c.putAll()
		c.RunFor(30 * time.Second)
	}
	must.Equal(t, current.Count == 210 && must.Get(behind.catchUp()) < 180, true)
	must.Equal(t, current.causes()+","+behind.causes(), ",dropped")
	behind.has(site(7))
}

func TestTheRightToFollowGivesNothingAboutContentsOrOtherNames(t *testing.T) {
	c := newSites(t)
	who := pki.Identity{Role: pki.Client, Name: "follower", Follow: []string{site(1)}}
	all := &pb.RecordsPosition{Last: math.MaxUint64}
	ask := func(who pki.Identity, call *pb.ReadRecords) *pb.Reply {
		call.From = all
		return c.send(who, c.b, &pb.Request{Call: &pb.Request_ReadRecords{ReadRecords: call}}).wait()
	}
	own, whole := []byte(site(1)), new(pb.RecordPage)
	must.Do(whole.UnmarshalVT(ask(adminID, &pb.ReadRecords{Prefix: own}).RecordPage))
	receipt := must.Get(proof.ParseBody(whole.Records[0].Statement))
	page := ask(who, &pb.ReadRecords{Prefix: own, Summary: pb.ReadRecords_WITHOUT_IDS}).RecordPage
	must.Equal(t, bytes.Contains(page, receipt.Head.Hash[:]) && bytes.Count(page, []byte(object)) == bytes.Count(page, own), true)
	for _, secret := range [][]byte{receipt.Digest[:], receipt.Binding[:], receipt.ID[:]} {
		must.Equal(t, bytes.Contains(page, secret), false)
	}
	for _, call := range []*pb.ReadRecords{
		{Prefix: own}, {Prefix: own, Summary: pb.ReadRecords_WITH_IDS},
		{Prefix: own, Summary: pb.ReadRecords_WITHOUT_IDS, Requests: true}, {Prefix: own[:len(own)-1], Summary: pb.ReadRecords_WITHOUT_IDS},
	} {
		must.Equal(t, ask(who, call).Status, pb.Reply_DENIED)
	}
	root := &pb.Request{Object: proof.PlanRoot(c.newID()), Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}}
	must.Equal(t, c.send(who, c.b, root).wait().Status, pb.Reply_DENIED)
}

// Its 600 waiting calls are more than one name may have.
func TestFollowersBeyondTheLimitStillGetEveryVersion(t *testing.T) {
	c := newCluster(t, withShards(4))
	k, all := c.newClientOn(subscriberID, c.NewDisk("state")), make([]*subscriber, 150)
	for i := range all {
		all[i] = c.newSubscriber()
		k.process.Go(func() { _ = all[i].follow(k.process.Context(), k, false) }) // It would then lack versions.
	}
	c.RunFor(time.Second)
	c.fill(1, 3)
	must.Equal(t, c.eventually(func() bool { return !slices.ContainsFunc(all, func(s *subscriber) bool { return s.Count != 3 }) }), true)
}

func TestOneNamesPagesHoldUpNeitherACommitNorAnotherFollower(t *testing.T) {
	c := newCluster(t)
	writer, s := c.connected(), c.newSubscriber()
	greedy, answered := c.newClientOn(pki.Identity{Role: pki.Client, Name: "greedy", Follow: []string{object}}, c.NewDisk("state")), 0
	for range 500 {
		greedy.process.Go(func() {
			if _, err := greedy.CursorFromNow(greedy.process.Context(), object); err == nil {
				answered++
			}
		})
	}
	c.RunUntil(patience, func() bool { return answered > 0 })
	c.ends(writer.put("v2"), "v2")
	must.Equal(t, must.Get(s.catchUp()), 2)
	must.Equal(t, answered < 400, true)
	must.Equal(t, c.eventually(func() bool { return answered == 500 }), true)
}

func TestAFollowerIsToldOfAHoleAndOfEachVersionThatItTook(t *testing.T) {
	c := newChronicle(t)
	s := c.newSubscriber()
	c.put(7, 8)
	c.leaveOnlyA(c.all[7])
	d := c.newDesk()
	c.switchTo(c.writeFolders(d, d.backUp(true)))
	given := must.Get(s.catchUp())
	must.Equal(t, s.causes(), "hole loss missing")
	for _, gap := range s.Gaps {
		if gap.Cause == ledgerlock.GapMissing {
			given += int(gap.Last - gap.First + 1)
		}
	}
	must.Equal(t, given, len(c.all))
	s.has(site(7), site(8))
}

func TestAFollowerNoticesARollbackThoughARetentionHasPassedItsCursor(t *testing.T) {
	for _, rollsBack := range []bool{false, true} {
		c := newCluster(t, retaining)
		c.fill(1, 1)
		s, restoreAll := c.newSubscriber(), c.saveForFalseWord()
		c.ends(c.newClient().put("seen"), "v2")
		must.Get(s.catchUp())
		if rollsBack {
			restoreAll()
			c.fill(2, 2)
		} else {
			each(c.nodes, (*server).restart)
		}
		c.fill(3, 20)
		c.RunFor(4 * keepHistory)
		_, err := s.catchUp()
		if !rollsBack {
			must.Equal(t, err, nil)
			must.Equal(t, s.causes(), "dropped")
			continue
		}
		must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack), true)

		// The shard has never halted, so a restore takes its log for the only one.
		d := c.newDesk()
		c.switchTo(c.writeFolders(d, d.backUp(false)))
		must.Get(s.catchUp())
		must.Equal(t, s.causes(), "dropped loss rewind")
	}
}
