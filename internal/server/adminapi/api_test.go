package adminapi

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv/envtest"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// fakeCluster has keys of generation 4, and one status for all its nodes.
type fakeCluster struct {
	Cluster
	changes int
	last    *pb.ControlCall
	asked   uint64
	current *pb.ClusterMap
	status  *pb.NodeStatus
	// anchoredMap is the version of the last map that the node has anchored.
	anchoredMap uint64
}

func (f *fakeCluster) MapVersion() uint64   { return f.anchoredMap }
func (f *fakeCluster) AccessNumber() uint64 { return 0 }

func (f *fakeCluster) AskControl(call *pb.ControlCall, done func(*pb.Reply)) {
	if control.Changes(call) {
		f.changes, f.last = f.changes+1, call
	}
	done(&pb.Reply{Control: &pb.ControlState{Map: f.current, AskedToRetire: f.asked, Keyring: &pb.Keyring{Active: 4, Next: 5, Revision: 9}}})
}

func (f *fakeCluster) Change(_ *pb.ControlCall, done func(*pb.Reply)) {
	f.changes++
	done(new(pb.Reply))
}

func (f *fakeCluster) StatusOf(uint32, time.Duration) *pb.NodeStatus { return f.status }

func serve(r *envtest.Rig, f *fakeCluster, request *pb.Request) *pb.Reply {
	var replies envtest.Replies
	api := New(r.Env, f, nil, seal.RootKeys{{1}}, f)
	admin := access.New(r.Env).NewSender(pki.Identity{Role: pki.Admin}, nil)
	c := r.Loops.NewCall(request, replies.Add)
	c.Caller, _ = admin.Admit(request, 0, access.Rule{Right: access.Anyone})
	if request.GetRotateKeys() != nil {
		api.RotateKeys(c)
	} else {
		api.ChangeMap(c)
	}
	r.Sleep(time.Millisecond)
	return replies[0]
}

func TestARepeatedRotationChangesNothingAndShowsOnlyTheGenerations(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		f := new(fakeCluster)
		reply := serve(r, f, &pb.Request{Call: &pb.Request_RotateKeys{RotateKeys: &pb.RotateKeys{From: 3}}})
		must.Equal(t, f.changes, 0)
		must.Equal(t, proto.Equal(reply.Control.Keyring, &pb.Keyring{Active: 4, Next: 5}), true)
	})
}

func TestARotationThatTheScheduleOvertookReachesTheLogOnce(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		f := &fakeCluster{current: &pb.ClusterMap{Values: pb.FirstValues()}}
		for _, f.asked = range []uint64{2, 3} {
			serve(r, f, &pb.Request{Call: &pb.Request_RotateKeys{RotateKeys: &pb.RotateKeys{From: 3}}})
			must.Equal(t, f.changes, 1)
			must.Equal(t, f.last.Rotate.From, 3)
		}
	})
}

func TestASplitIsRefusedOnlyIfANodeIsKnownToLackRoom(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		split := func(status *pb.NodeStatus) string {
			f := &fakeCluster{status: status}
			reply := serve(r, f, &pb.Request{Call: &pb.Request_ChangeMap{ChangeMap: &pb.MapChange{Split: 1}}})
			return fmt.Sprint(reply.Status, f.changes)
		}
		withFree := func(gib uint64) *pb.NodeStatus {
			return &pb.NodeStatus{
				Figures:  &pb.NodeFigures{DiskBytes: 100 << 30, DiskFreeBytes: gib << 30, DiskReserveBytes: 1 << 30},
				Replicas: []*pb.ReplicaStatus{{Shard: 1, Figures: &pb.ReplicaFigures{DiskBytes: 20 << 30}}},
			}
		}
		must.Equal(t, split(withFree(5)), "INVALID 0")
		must.Equal(t, split(withFree(50)), "OK 1")
		must.Equal(t, split(nil), "OK 1")
	})
}

func TestChangesForTheRecordAreSentOnlyOnceTheirMapIsAnchored(t *testing.T) {
	envtest.Run(t, func(r *envtest.Rig) {
		r.Map = func() *pb.ClusterMap { return &pb.ClusterMap{Version: 7} }
		issuer := must.Get(pki.NewIssuer(time.Now()))
		own := must.Get(issuer.Issue(pki.Identity{Role: pki.Node, Name: "node"}, time.Now()))
		f := &fakeCluster{anchoredMap: 6}
		var replies envtest.Replies
		c := r.Loops.NewCall(&pb.Request{Call: &pb.Request_Access{Access: &pb.AccessCall{Call: new(pb.AccessCall_Changes_)}}}, replies.Add)
		r.Runtime.Go(func() { New(r.Env, f, own, nil, f).answerAnchored(c) })
		r.Sleep(10 * time.Millisecond)
		must.Equal(t, len(replies), 0)
		f.anchoredMap = 7
		r.Sleep(100 * time.Millisecond)
		must.Equal(t, replies[0].Status, pb.Reply_OK)
	})
}
