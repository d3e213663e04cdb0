package shard

import (
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// haltFile holds a StoreStatus with only the alarm and its evidence. It is beside the log, and not in the store,
// because replicas of every release must store the same for an entry.
func haltFile(shard uint32) string { return fmt.Sprint("0-halt-", shard) }

// saveHalt keeps the evidence that has just halted the shard. The halt does not depend on that.
func (m *machine) saveHalt(request *pb.Request, at ledger.Position) {
	s := m.set
	halt, err := m.ledger.Halt(s.Cluster, request, at)
	var data []byte
	if err == nil {
		data, err = (&pb.StoreStatus{Alarm: m.ledger.Alarm(), Halt: halt}).MarshalVT()
	}
	if err == nil {
		err = host.WriteFile(s.LogDir, haltFile(m.Id), data)
	}
	if err != nil {
		s.Logger.Error("cannot keep the evidence that has halted a shard", "shard", m.Id, "error", err)
	}
}

// describeHalt adds a halted shard's alarm to a status, with the evidence if this node has kept it.
func (g *Shard) describeHalt(l *ledger.Ledger, status *pb.StoreStatus) {
	if status.Alarm = l.Alarm(); status.Alarm == "" {
		return
	}
	data, err := host.ReadFile(g.set.LogDir, haltFile(g.Id))
	if saved := new(pb.StoreStatus); err == nil && saved.UnmarshalVT(data) == nil && saved.Alarm == status.Alarm {
		status.Halt = saved.Halt
	}
}
