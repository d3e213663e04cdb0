package access

import (
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A shard's alarm names an object and a hash, which may be any tenant's. This file keeps it from all but admins.

// publicAlarm is what everyone else is told.
const publicAlarm = ledger.AlarmPrefix + "a client has proof of a version that it lacks. An admin can see which with `ledgerlock shard evidence`"

// HideAlarm takes the alarm out of a reply that is being made, unless it is for an admin.
func (c *Caller) HideAlarm(reply *pb.Reply) {
	if reply.Status == pb.Reply_HALTED && !c.admin {
		reply.Detail = publicAlarm
	}
}

// HideAlarms takes all alarms and their evidence out of a status, unless it is for an admin.
func (c *Caller) HideAlarms(status *pb.ClusterStatus) *pb.ClusterStatus {
	if c.admin {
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
