// Package adminapi answers the calls of admins and operators: the cluster's status, and changes of its keys (keys.go)
// and of its map (map.go). Callers who can be revoked are first checked against the newest map (recheck.go).
//
// It has no state of its own, so any goroutine may use it.
package adminapi

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Cluster is what the calls are carried out on. It is a *cluster.Cluster, which describes the methods.
type Cluster interface {
	AskControl(call *pb.ControlCall, done func(*pb.Reply))
	ChangeMap(change *pb.MapChange, done func(*pb.Reply))
	Status(*pb.ClusterStatusCall) *pb.ClusterStatus
	StatusOf(node uint32, timeout time.Duration) *pb.NodeStatus
}

// API answers the calls.
type API struct {
	*nodeenv.Env
	cluster Cluster
	roots   seal.Roots
}

// New returns the API of a node with these root keys.
func New(env *nodeenv.Env, cluster Cluster, roots seal.Roots) *API {
	return &API{Env: env, cluster: cluster, roots: roots}
}

// Serve takes over a ClusterStatus, RotateKeys, UseRoot or ChangeMap call that has been admitted. It never waits.
func (a *API) Serve(from *access.Client, c *frontend.Call) {
	switch {
	case !from.Who.Revocable():
		a.carryOut(c)
	case c.Request.GetClusterStatus() != nil:
		a.Runtime.Go(func() { a.answerStatus(from, c) })
	default:
		a.recheck(from, func(reply *pb.Reply) {
			if reply.Status == pb.Reply_OK {
				a.carryOut(c)
			} else {
				c.Answer(reply)
			}
		})
	}
}

func (a *API) carryOut(c *frontend.Call) {
	switch request := c.Request.Call.(type) {
	case *pb.Request_ClusterStatus:
		a.Runtime.Go(func() {
			c.Answer(&pb.Reply{ClusterStatus: access.HideAlarms(c, a.cluster.Status(request.ClusterStatus))})
		})
	case *pb.Request_RotateKeys:
		a.rotateKeys(c, request.RotateKeys)
	case *pb.Request_UseRoot:
		a.useRoot(c, request.UseRoot)
	case *pb.Request_ChangeMap:
		a.changeMapIfRoom(request.ChangeMap, c.Answer)
	}
}
