// Package adminapi answers the calls of admins and operators: the cluster's status, and changes of its keys (keys.go)
// and of its map (map.go), and calls on the access log (access.go, issuer.go). Callers who can be revoked are first checked against the
// latest revocations (recheck.go), and a change is answered only once it is anchored (change.go).
//
// It has no state of its own, so any goroutine may use it.
package adminapi

import (
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/call"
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

// Anchored tells what the node's anchors know of. It is an *anchoredlog.Log, which describes the methods.
type Anchored interface {
	MapVersion() uint64
	AccessNumber() uint64
}

// API answers the calls.
type API struct {
	*nodeenv.Env
	cluster  Cluster
	own      *pki.Credentials
	roots    seal.Roots
	anchored Anchored
}

// New returns the API of a node with these credentials and root keys.
func New(env *nodeenv.Env, cluster Cluster, own *pki.Credentials, roots seal.Roots, anchored Anchored) *API {
	return &API{Env: env, cluster: cluster, own: own, roots: roots, anchored: anchored}
}

// ClusterStatus takes over such a call, which has been admitted. Like the methods below, it never waits.
func (a *API) ClusterStatus(c *call.Call) {
	a.Runtime.Go(func() {
		if from := c.Caller.Sender(); from.Who.Revocable() {
			a.answerStatus(from, c)
		} else {
			c.Answer(&pb.Reply{ClusterStatus: c.Caller.HideAlarms(a.cluster.Status(c.Request.GetClusterStatus()))})
		}
	})
}

// RotateKeys takes over such a call.
func (a *API) RotateKeys(c *call.Call) {
	a.UnlessRevoked(c, func(c *call.Call) { a.rotateKeys(c, c.Request.GetRotateKeys()) })
}

// UseRoot takes over such a call.
func (a *API) UseRoot(c *call.Call) {
	a.UnlessRevoked(c, func(c *call.Call) { a.useRoot(c, c.Request.GetUseRoot()) })
}

// ChangeMap takes over such a call.
func (a *API) ChangeMap(c *call.Call) {
	a.UnlessRevoked(c, func(c *call.Call) { a.changeMapIfRoom(c, c.Request.GetChangeMap()) })
}

// ServeAccess takes over a call on the access log.
func (a *API) ServeAccess(c *call.Call) {
	a.UnlessRevoked(c, func(c *call.Call) { a.serveAccess(c, c.Request.GetAccess()) })
}
