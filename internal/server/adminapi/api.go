// Package adminapi answers the calls of admins and operators: the cluster's status, and changes of its keys (keys.go)
// and of its map (map.go), and calls on the access log (access.go, issuer.go). Callers who can be revoked are first checked against the
// latest revocations (recheck.go), and a change is answered only once it is anchored (change.go).
//
// It has no state of its own, so any goroutine may use it.
package adminapi

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/access"
	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/nodeenv"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// Cluster is what the calls are carried out on. It is a *cluster.Cluster, which describes the methods.
type Cluster interface {
	AskControl(call *pb.ControlCall, done func(*pb.Reply))
	Change(call *pb.ControlCall, done func(*pb.Reply))
	Status(*pb.ClusterStatusCall) *pb.ClusterStatus
	StatusOf(node uint32, timeout time.Duration) *pb.NodeStatus
}

// API answers the calls.
type API struct {
	*nodeenv.Env
	cluster Cluster
	own     *pki.Credentials
	roots   seal.Roots
	// anchoredAccess returns the number of the last change of the access log that the node's anchors know of.
	anchoredAccess func() uint64
}

// New returns the API of a node with these credentials and root keys.
func New(env *nodeenv.Env, cluster Cluster, own *pki.Credentials, roots seal.Roots, anchoredAccess func() uint64) *API {
	return &API{Env: env, cluster: cluster, own: own, roots: roots, anchoredAccess: anchoredAccess}
}

// Serve takes over a ClusterStatus, RotateKeys, UseRoot, ChangeMap or Access call that has been admitted. It never waits.
func (a *API) Serve(from *access.Client, c *frontend.Call) {
	if from.Who.Revocable() && c.Request.GetClusterStatus() != nil {
		a.Runtime.Go(func() { a.answerStatus(from, c) })
	} else {
		a.UnlessRevoked(from, c, a.carryOut)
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
		a.changeMapIfRoom(c, request.ChangeMap)
	case *pb.Request_Access:
		a.serveAccess(c, request.Access)
	}
}
