package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/operator/bench/load"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A new cluster's shards get this long to pass to their preferred leaders, and are looked at this often.
const maxSettle, settlePoll = 5 * time.Second, 100 * time.Millisecond

// enrollFleet makes the clients. The first objects are one of each client, and the names of its others start with that one's.
//
// An appliance moves to its leader's node once, early in its life, and remembers that node as its home.
// Unless the fleet is fresh, its clients start with that memory.
func (r *run) enrollFleet(ctx context.Context) (err error) {
	var cluster *pb.ClusterStatus
	if !r.Fresh {
		if cluster, err = r.settledStatus(ctx); err != nil {
			return fmt.Errorf("a fleet needs the cluster's status: %w", err)
		}
	}
	clients := r.share(r.Objects)
	return r.eachOf(ctx, clients, func(_ context.Context, first *object, job load.Job) (err error) {
		first.name = r.objectName(job.Object)
		first.client, first.pool, err = r.clients.appliance(first.name, leaderOf(cluster, first.name), !r.Blocking)
		for i := 1; i < r.ObjectsEach; i++ {
			o := &r.objects[i*clients+job.Object]
			o.name, o.client = first.name+"-"+strconv.Itoa(i), first.client
		}
		return err
	})
}

// objectOf returns the object for a call of the load. In a cold run, its client first loses its sockets and its keys.
func (r *run) objectOf(i int) *object {
	o := &r.objects[i]
	if r.Cold {
		o.pool.GoCold()
	}
	return o
}

// settledStatus returns the status once every shard has its preferred leader, or else after maxSettle.
func (r *run) settledStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, maxSettle+r.Timeout)
	defer cancel()
	admin := r.clients.profile
	network := transport.TLS{Credentials: admin.Credentials, DialFunc: link.Reporting(transport.DialAsClient)}
	pool := link.New(host.Real, network, admin.Addresses, proof.NewVerifier(admin.Credentials.CA))
	defer pool.Close()
	for end := time.Now().Add(maxSettle); ; time.Sleep(settlePoll) {
		status, err := manage.ClusterStatus(ctx, pool)
		misplaced := func(shard *pb.ShardInfo) bool {
			return pb.ByID(status.Shards, shard.Id).GetLeader() != shard.Members[0].Node
		}
		if err != nil || time.Now().After(end) || !slices.ContainsFunc(status.Map.GetShards(), misplaced) {
			return status, err
		}
	}
}

// leaderOf returns the address of the node that leads an object's shard, or "" if the status, which may be nil, names none.
func leaderOf(status *pb.ClusterStatus, object string) string {
	hash := proof.Locate(object)
	for _, shard := range status.GetMap().GetShards() {
		if holdsObjects := shard.Id != 0 && !shard.Unborn; holdsObjects && shard.First <= hash && hash <= shard.Last {
			return status.Map.Node(pb.ByID(status.Shards, shard.Id).GetLeader()).GetAddress()
		}
	}
	return ""
}

// fixedHome is a client's memory of its home.
type fixedHome string

func (h fixedHome) Home(string) string    { return string(h) }
func (fixedHome) KeepHome(string, string) {}
