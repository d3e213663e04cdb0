package scenario

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func keepingContentsForASecond(m *pb.ClusterMap) { m.Settings.ContentsRetentionMs = 1000 }

// authors lists those of the object's versions, with a dash for none.
func (k *client) authors() string {
	return get(k, func(ctx context.Context) (string, error) {
		var names []string
		for v, err := range k.HistoryWithAuthors(ctx, object, 1) {
			if err != nil {
				return "", err
			}
			if names = append(names, v.Author); v.Author == "" {
				names[len(names)-1] = "-"
			}
		}
		return strings.Join(names, " "), nil
	})
}

func (k *client) delete(options ...ledgerlock.WriteOption) write {
	return begin(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Delete(ctx, object, options...) })
}

func (k *client) getVersion(version ledgerlock.Version) (ledgerlock.Value, error) {
	return begin(k, func(ctx context.Context) (ledgerlock.Value, error) { return k.GetVersion(ctx, object, version) }).wait()
}

// churn commits to another object until checkpoints and sweeps have passed all that came before.
func (c *cluster) churn() {
	k := c.officer()
	for range 3 {
		for range 4 {
			get(k, func(ctx context.Context) (ledgerlock.Verdict, error) { return k.Put(ctx, "other", make([]byte, 4<<10)) })
		}
		c.RunFor(2 * time.Second)
	}
}

func TestAClientCannotNameAnotherAuthor(t *testing.T) {
	for name, through := range map[string]int{"the leader": 0, "another node": 1} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			k := c.newClient()
			c.send(applianceID, c.nodes[through], &pb.Request{
				Object: object, Caller: "mallory", AuthorSpan: uint32(proof.SpanOf(object, object[1:])), AuthorUnrecorded: true,
				Call: &pb.Request_Commit{Commit: sealedBy(k, k.open(), c.newID())},
			}).wait()
			must.Equal(t, k.authors(), applianceID.Name)
		})
	}
}

func TestAuthorsComeOnlyOnRequest(t *testing.T) {
	c := newCluster(t)
	c.fill(1, 1)
	for _, authors := range []bool{false, true, false} {
		request := readRequest()
		read := request.GetRead()
		read.Limit, read.Contents, read.Authors = 1, true, authors
		encoded := must.Get(c.send(adminID, c.a, request).wait().MarshalVT())
		must.Equal(t, strings.Contains(string(encoded), applianceID.Name), authors)
	}
}

func TestAnAuthorOutlivesRetriesContentsAndRepairs(t *testing.T) {
	c := newCluster(t, keepingContentsForASecond)
	inName := applianceID
	inName.Name = object[1:4] // The log and the store keep this one as a part of the object's name.
	id := c.ends(c.newClient().put("v1"), "v1").ID
	c.ends(c.officer().put("v1", ledgerlock.WithID(id)), "v1")
	c.ends(c.newClientOn(inName, c.NewDisk("state")).put("v2"), "v2")
	c.ends(c.officer().put("v3"), "v3")
	c.churn()
	c.a.restore(c.empty())
	c.awaitLeader(c.a)
	k := c.newClient()
	must.Equal(t, k.authors(), applianceID.Name+" "+inName.Name+" "+adminID.Name)
}

func TestARetentionCollectsTheContentsOfADeletedObject(t *testing.T) {
	c := newCluster(t, keepingContentsForASecond)
	k := c.newClient()
	c.fill(1, 1)
	c.churn()
	must.Get(k.getVersion(1))
	must.Do(must.Get(k.delete().wait()).Err())
	c.churn()
	_, err := k.getVersion(1)
	must.Equal(t, errors.Is(err, ledgerlock.ErrDropped), true)
	_, err = k.getVersion(2)
	must.Equal(t, errors.Is(err, ledgerlock.ErrDeleted), true)
}

func TestADeletionWhoseReplyIsLostTakesEffectOnce(t *testing.T) {
	c := newCluster(t)
	k, id := c.connected(), c.newID()
	must.Do(must.Get(k.delete().wait()).Err())
	c.fill(3, 3)
	c.ends(k.put("v4"), "v4")
	k.holdReplies()
	k.delete(ledgerlock.WithID(id))
	c.RunFor(moment)
	restored := c.newClientOn(applianceID, k.disk.Copy())
	c.fill(6, 6)
	must.Equal(t, len(get(restored, func(ctx context.Context) ([]*ledgerlock.Request, error) { return restored.InDoubt(ctx, object, nil) })), 0)
	must.Equal(t, get(restored, func(ctx context.Context) ([]*ledgerlock.Request, error) {
		return restored.DeletionsInDoubt(ctx, object)
	})[0].ID(), id)
	v := must.Get(restored.delete(ledgerlock.WithID(id)).wait())
	must.Equal(t, v.Outcome == ledgerlock.Committed && v.Receipt.Version == 5 && v.Receipt.Deleted, true)
	must.Equal(t, must.Get(restored.head()).Version, 6)
}

func TestContentsCannotPassForADeletion(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	sealed := sealedBy(k, k.open(), c.newID())
	sealed.Digest = proof.DeletionDigest[:]
	reply := c.send(applianceID, c.a, &pb.Request{Object: object, Call: &pb.Request_Commit{Commit: sealed}}).wait()
	must.Equal(t, reply.Status, pb.Reply_INVALID)
}
