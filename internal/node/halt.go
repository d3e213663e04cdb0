package node

import (
	"fmt"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/pb"
	"github.com/ledgerlock/ledgerlock/internal/pki"
)

// A shard's alarm names an object and a hash, which may be any tenant's. This file keeps it from all but admins,
// and keeps the evidence behind it for them.

// publicAlarm is what everyone else is told.
const publicAlarm = ledger.AlarmPrefix + "a client has proof of a version that it lacks. An admin can see which with `ledgerlock shard evidence`"

// forAdmin reports whether the answer to a call goes to an admin. Only a node's word for that counts.
func forAdmin(c *call) bool {
	if from := clientOf(c); from != nil && from.who.Role != pki.Node {
		return from.who.Role == pki.Admin
	}
	return c.Request.ForAdmin
}

// hideAlarm is called where a reply is made, and where a forwarded one arrives, since either node may be of the first release.
func hideAlarm(c *call, reply *pb.Reply) {
	if reply.Status == pb.Reply_HALTED && !forAdmin(c) {
		reply.Detail = publicAlarm
	}
}

// hideAlarms takes all alarms and their evidence out of a status, unless it is for an admin.
func hideAlarms(c *call, status *pb.ClusterStatus) *pb.ClusterStatus {
	if forAdmin(c) {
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

// haltFile holds a StoreStatus with only the alarm and its evidence. It is beside the log, and not in the store,
// because replicas of every release must store the same for an entry.
func haltFile(shard uint32) string { return fmt.Sprint("0-halt-", shard) }

// saveHalt keeps the evidence that has just halted the shard. The halt does not depend on that.
func (m *machine) saveHalt(request *pb.Request, at ledger.Position) {
	n := m.node
	halt, err := m.ledger.Halt(n.gate.Cluster, request, at)
	var data []byte
	if err == nil {
		data, err = (&pb.StoreStatus{Alarm: m.ledger.Alarm(), Halt: halt}).MarshalVT()
	}
	if err == nil {
		err = host.WriteFile(n.LogDir, haltFile(m.Id), data)
	}
	if err != nil {
		n.Logger.Error("cannot keep the evidence that has halted a shard", "shard", m.Id, "error", err)
	}
}

// describeHalt adds a halted shard's alarm to a status, with the evidence if this node has kept it.
func (g *group) describeHalt(l *ledger.Ledger, status *pb.StoreStatus) {
	if status.Alarm = l.Alarm(); status.Alarm == "" {
		return
	}
	data, err := host.ReadFile(g.node.LogDir, haltFile(g.Id))
	if saved := new(pb.StoreStatus); err == nil && saved.UnmarshalVT(data) == nil && saved.Alarm == status.Alarm {
		status.Halt = saved.Halt
	}
}
