package scenario

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// haltedCluster has been rolled back to version 1, and has seen proof of version 2, which it returns.
func haltedCluster(t *testing.T) (*cluster, ledgerlock.Verdict) {
	c := newCluster(t)
	c.fill(1, 1)
	c.RunFor(moment)
	restore := c.saveForFalseWord()
	k := c.newClient()
	lost := c.ends(k.put("v2"), "v2")
	restore()
	_, err := k.head()
	must.Equal(t, errors.Is(err, ledgerlock.ErrRolledBack), true)
	return c, lost
}

func TestOnlyAdminsAreToldWhatHaltedAShard(t *testing.T) {
	c, lost := haltedCluster(t)
	tenant := pki.Identity{Role: pki.Client, Name: "tenant", Write: []string{"own/"}}
	id := c.newID()
	requests := map[string]*pb.Request{
		"prepare": {Call: &pb.Request_Prepare{Prepare: new(pb.Prepare)}},
		"read":    {Call: readRequest().Call},
		"resolve": {Call: resolveRequest(id).Call},
		"lookup":  {Call: &pb.Request_Lookup{Lookup: &pb.Lookup{Id: id[:]}}},
		"list":    {Call: &pb.Request_List{List: &pb.List{Prefix: []byte("own/"), Last: math.MaxUint64}}},
		"watch":   {Call: &pb.Request_Watch{Watch: &pb.Watch{Version: 1}}},
	}
	secrets := func(reply *pb.Reply) bool {
		encoded := string(must.Get(reply.MarshalVT()))
		return strings.Contains(encoded, object) || strings.Contains(encoded, lost.Receipt.Hash.String())
	}
	for range 2 { // the second time, the alarm comes from the disks
		c.awaitLeader(c.a)
		for name, request := range requests {
			request.Tag, request.Object, request.ForAdmin = 1, "own/x", true
			for _, s := range c.nodes {
				if reply := c.send(tenant, s, request).wait(); reply.GetStatus() != pb.Reply_HALTED || secrets(reply) {
					t.Errorf("a tenant's %s through %s: %v", name, s.Name, reply)
				}
			}
		}
		for _, s := range c.nodes {
			must.Equal(t, secrets(c.send(adminID, s, readRequest()).wait()), true)
		}
		k := c.officer()
		must.Equal(t, strings.Contains(get(k, k.Admin().Status).Shards[1].Problem, lost.Receipt.Hash.String()), true)
		each(c.nodes, (*server).restart)
	}
}

// A node of the first release passes a forwarded reply on as it is, and says nothing of whom it asks for.
func TestALeaderTellsAForwardingNodeNothingOfAHalt(t *testing.T) {
	c, _ := haltedCluster(t)
	c.awaitLeader(c.a)
	list := &pb.Request{Call: &pb.Request_List{List: &pb.List{Last: math.MaxUint64}}}
	for _, request := range []*pb.Request{readRequest(), list} {
		reply := c.send(c.b.identity, c.a, request).wait()
		must.Equal(t, reply.GetStatus() == pb.Reply_HALTED && !strings.Contains(reply.Detail, object), true)
	}
}

func TestAnAdminInspectsTheEvidenceOfAHalt(t *testing.T) {
	c, lost := haltedCluster(t)
	c.RunFor(time.Minute) // a checkpoint passes the entry, so no restart applies it again
	each(c.nodes, (*server).restart)
	c.a.restore(c.empty()) // and this node never applied it
	c.awaitLeader(c.nodes...)
	k := c.officer()
	halts := get(k, k.Admin().Halts)
	must.Equal(t, len(halts), 1)
	e := halts[0].Evidence
	must.Equal(t, fmt.Sprintln(halts[0].Shard, e.Object, e.Version, e.Hash, e.Index, e.Signer, e.OwnHead, e.OwnHash == ""),
		fmt.Sprintln(1, object, 2, lost.Receipt.Hash, lost.Receipt.Index, "a", 1, true))
	exported := new(pb.Proof)
	must.Do(exported.UnmarshalVT(e.Proof))
	must.Equal(t, must.Get(proof.NewVerifier(c.issuer.CA).VerifyExported(exported)).ID, lost.ID)
	c.refuses()
}

func TestAnOperatorSeesThatAShardHasHaltedButNotOnWhat(t *testing.T) {
	c, lost := haltedCluster(t)
	operator := pki.Identity{Role: pki.Operator, Name: "on-call"}
	for _, s := range c.nodes {
		status := c.send(operator, s, &pb.Request{Call: &pb.Request_ClusterStatus{ClusterStatus: new(pb.ClusterStatusCall)}}).wait().GetClusterStatus()
		encoded := string(must.Get(status.MarshalVT()))
		must.Equal(t, strings.Contains(status.Shards[1].Problem, "halted"), true)
		must.Equal(t, strings.Contains(encoded, object) || strings.Contains(encoded, lost.Receipt.Hash.String()), false)
	}
}
