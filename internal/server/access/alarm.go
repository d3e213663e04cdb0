package access

import (
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/frontend"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// A shard's alarm names an object and a hash, which may be any tenant's. This file keeps it from all but admins.

// publicAlarm is what everyone else is told.
const publicAlarm = ledger.AlarmPrefix + "a client has proof of a version that it lacks. An admin can see which with `ledgerlock shard evidence`"

// ForAdmin reports whether the answer to a call goes to an admin. Only a node's word for that counts.
func ForAdmin(c *frontend.Call) bool {
	if from := Of(c); from != nil && from.Who.Role != pki.Node {
		return from.Who.Role == pki.Admin
	}
	return c.Request.ForAdmin
}

// HideAlarm takes the alarm out of a reply that is being made, unless it is for an admin.
func HideAlarm(c *frontend.Call, reply *pb.Reply) {
	if reply.Status == pb.Reply_HALTED && !ForAdmin(c) {
		reply.Detail = publicAlarm
	}
}

// HideAlarms takes all alarms and their evidence out of a status, unless it is for an admin.
func HideAlarms(c *frontend.Call, status *pb.ClusterStatus) *pb.ClusterStatus {
	if ForAdmin(c) {
		return status
	}
	status = status.CloneVT()
	for _, shard := range status.Shards {
		if strings.HasPrefix(shard.Problem, ledger.AlarmPrefix) {
			shard.Problem = publicAlarm
		}
	}
	for _, node := range status.Nodes {
		for _, r := range node.Replicas {
			if r.Store.GetAlarm() != "" {
				r.Store.Alarm, r.Store.Halt = publicAlarm, nil
			}
		}
	}
	return status
}
