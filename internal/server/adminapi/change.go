package adminapi

import (
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An admin hears that a change is made only once this node's anchors hold the number of the access log's last change.
// Adding a node is such a change too. So whoever has a copy of the log, and asks the anchors of all the nodes that it names,
// learns whether any change that an admin was told of is missing. That is how a restore proves its access current.

// change has the control group carry out an admin's call, which may be empty, and answers with the map after it.
func (a *API) change(c *call.Call, call *pb.ControlCall, done func(*pb.Reply)) {
	call.Author = c.Caller.Name()
	a.cluster.Change(call, func(reply *pb.Reply) {
		anchored := func() bool {
			return a.anchored.AccessNumber() >= reply.Control.GetMap().GetAccess().Anchored().GetNumber()
		}
		if !control.Changes(call) || anchored() {
			done(reply)
			return
		}
		a.Runtime.Go(func() {
			if !a.Await(anchored) {
				reply = &pb.Reply{Status: pb.Reply_UNAVAILABLE, Detail: "the change may have been made, but this node's anchors do not store it"}
			}
			done(reply)
		})
	})
}
