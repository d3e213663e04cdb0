package scenario

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerlock/ledgerlock/admin"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// These tests send requests that no library would, and check that they cost only their sender.

func commitOf(t *pb.Transaction) *pb.Request {
	return &pb.Request{Object: object, Call: &pb.Request_Commit{Commit: t}}
}

func TestFieldsForTheLogAreRefusedBeforeTheyAreForwarded(t *testing.T) {
	c := newCluster(t)
	odd := commitOf(&pb.Transaction{Expected: &pb.Head{Hash: make([]byte, 4060)}, Ciphertext: make([]byte, proof.MaxContents+seal.Overhead)})
	odd.SeenIsExpected = true
	reply := c.send(applianceID, c.b, odd).wait()
	must.Equal(t, reply.GetStatus(), pb.Reply_INVALID)
	must.Equal(t, strings.Contains(reply.Detail, "only for the log"), true)
}

func TestRequestAtTheLimitGetsOneAnswerThroughEveryNode(t *testing.T) {
	c := newCluster(t)
	request := readRequest()
	request.Tag, request.Seen = 1, &pb.Head{Hash: make([]byte, 4000)}
	request.Seen.Hash = make([]byte, 4000+4096-request.SizeVT())
	for _, s := range c.nodes {
		must.Equal(t, c.send(applianceID, s, request).wait().Status, pb.Reply_OK)
	}
}

func TestRequestWithManyFieldsIsRefusedUndecoded(t *testing.T) {
	c := newCluster(t)
	r := c.connect(applianceID, c.a)
	nested := new(pb.Loss)
	for range 500 {
		nested = &pb.Loss{Earlier: nested}
	}
	wraps := make([]*pb.Wrap, 500)
	for i := range wraps {
		wraps[i] = new(pb.Wrap)
	}
	for _, request := range []*pb.Request{
		{Call: &pb.Request_ChangeMap{ChangeMap: &pb.MapChange{Shards: []*pb.ShardInfo{{Loss: nested}}}}},
		{Call: &pb.Request_Follow{Follow: &pb.Follow{Remove: make([]uint64, 500)}}},
		commitOf(&pb.Transaction{Wraps: wraps}),
	} {
		// The generated encoder would put the tag last.
		r.last = nil
		r.conn.Send(rawRequest(append(must.Get((&pb.Request{Tag: 7}).MarshalVT()), must.Get(request.MarshalVT())...)))
		c.RunFor(moment)
		must.Equal(t, r.last.GetTag(), 7)
		must.Equal(t, r.last.Detail, pb.ErrTooManyFields.Error())
	}
	must.Equal(t, r.ask(readRequest()).Status, pb.Reply_OK)
}

func rawRequest(encoded []byte) *pb.Request {
	request := new(pb.Request)
	request.ProtoReflect().SetUnknown(encoded)
	return request
}

func TestUnknownFieldsAreNotStored(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	sealed := sealedBy(k, k.open(), c.newID())
	sealed.Writer.ProtoReflect().SetUnknown(protowire.AppendTag(protowire.AppendTag(nil, 100, protowire.StartGroupType), 101, protowire.EndGroupType))
	must.Equal(t, c.send(applianceID, c.a, commitOf(sealed)).wait().Status, pb.Reply_INVALID)

	junk := protowire.AppendString(protowire.AppendTag(nil, 100, protowire.BytesType), "no binding covers this")
	sealed.Writer.ProtoReflect().SetUnknown(junk)
	sealed.Expected.ProtoReflect().SetUnknown(junk)
	sealed.Wraps[0].ProtoReflect().SetUnknown(junk)
	must.Equal(t, c.send(applianceID, c.b, commitOf(sealed)).statement().Kind, proof.Receipt)
	read := readRequest()
	read.GetRead().Limit, read.GetRead().Contents = 1, true
	must.Equal(t, bytes.Contains(must.Get(c.send(applianceID, c.a, read).wait().Contents[0].MarshalVT()), junk), false)
}

func TestAttemptsOfOneIDAreLimited(t *testing.T) {
	c := newCluster(t)
	k := c.newClient()
	id := c.newID()
	sealed := sealedBy(k, k.open(), id)
	sealed.Expected.Version, sealed.Attempt = 7, pb.MaxAttempt
	must.Equal(t, c.send(applianceID, c.a, commitOf(sealed)).statement().Kind, proof.Refusal)
	sealed.Attempt++
	must.Equal(t, c.send(applianceID, c.a, commitOf(sealed)).wait().Status, pb.Reply_INVALID)
	c.ends(k.resolve(id), "closed resolved")
	must.Equal(t, c.send(applianceID, c.a, commitOf(sealed)).statement().Kind, proof.Closure)
}

func TestEvidenceAndRepeatsCountAsGrowth(t *testing.T) {
	const sent = 600
	for _, kind := range []string{"evidence", "repeats"} {
		t.Run(kind, func(t *testing.T) {
			c := newCluster(t)
			c.setQuota("", admin.Quota{Growth: roomForFive})
			k, r := c.newClient(), c.connect(applianceID, c.b)
			request := commitOf(sealedBy(k, k.open(), c.newID()))
			if reply := r.ask(request); kind == "evidence" {
				evidence := reply.Proofs[0]
				evidence.Certificate, evidence.Format = reply.Certificates[0], proof.Format
				request.Call = &pb.Request_Evidence{Evidence: evidence}
			}
			clear(r.statuses)
			for request.Tag = 1; request.Tag <= sent; request.Tag++ {
				r.conn.Send(request)
			}
			c.RunUntil(patience, func() bool { return r.statuses[pb.Reply_OK]+r.statuses[pb.Reply_BUSY] == sent })
			if logged := r.statuses[pb.Reply_OK]; logged == 0 || logged > sent/2 {
				t.Errorf("the answers are %v", r.statuses)
			}
			c.RunFor(3 * time.Second)
			must.Equal(t, r.ask(request).Status, pb.Reply_OK)
		})
	}
}

func TestClientOverItsLiveLimitReplacesContentsOfTheSameSize(t *testing.T) {
	const objects, size = 8, 1000
	c := newCluster(t)
	c.setQuota("", admin.Quota{Live: roomForFive})
	k := c.newClientOn(tenantID, c.NewDisk("state"))
	for n := range objects {
		c.ends(k.store(n, size+8*n), "v1")
	}
	c.setQuota("", admin.Quota{Live: 2 * size})
	for n := range objects {
		for version := 2; version <= 3; version++ {
			c.ends(k.store(n, size+8*n), fmt.Sprint("v", version))
		}
	}
	c.overQuota(k.store(0, size+128), "live bytes")
}
