package fetch

import (
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

func reporting(name string, report *pb.FetchReport) *peer {
	p := &peer{NodeInfo: &pb.NodeInfo{Name: name}}
	p.report.Store(report)
	return p
}

func TestTheReplicasOfAShardMustStartAlike(t *testing.T) {
	m := &pb.ClusterMap{Shards: []*pb.ShardInfo{{}, {Id: 7}}}
	order := &pb.FetchOrder{Shards: []*pb.FetchOrder_Shard{{Id: 7, Part: &pb.Part{Shard: &pb.ShardInfo{Id: 2}}}}}
	orders := map[string]*pb.FetchOrder{"a": order, "b": order}
	verified := func(name string, order []byte, digest string) *peer {
		return reporting(name, &pb.FetchReport{Result: &pb.FetchResult{Order: order, Shards: []*pb.FetchResult_Shard{{Digest: []byte(digest)}}}})
	}
	first := verified("a", digestOf(order), "one")
	fetched := must.Get(compare(m, orders, []*peer{first, verified("b", digestOf(order), "one")}))
	must.Equal(t, string(fetched.Shards[0].Digest), "one")
	_, err := compare(m, orders, []*peer{first, verified("b", digestOf(order), "two")})
	must.Fail(t, err, "a and b have different copies of shard 2")
	_, err = compare(m, orders, []*peer{first, verified("b", nil, "one")})
	must.Fail(t, err, "b has not fetched what it was told to")
}

func TestTheTimeLeftIsThatOfTheSlowestNode(t *testing.T) {
	peers := []*peer{
		reporting("a", &pb.FetchReport{Result: new(pb.FetchResult)}),
		reporting("b", &pb.FetchReport{DoneBytes: 750, TotalBytes: 1000, ElapsedMs: 30_000}),
		reporting("c", &pb.FetchReport{DoneBytes: 250, TotalBytes: 1000, ElapsedMs: 30_000}),
	}
	must.Equal(t, describeFetching(peers), "fetching: 66%, and 1 of 3 nodes have verified their shards, about 1m31s left")
	must.Equal(t, describeFetching(append(peers, reporting("d", nil))), "fetching: 50%, and 1 of 4 nodes have verified their shards")
}
