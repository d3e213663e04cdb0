package node

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/replica"
	"github.com/ledgerlock/ledgerlock/internal/wal"
)

// salvage lets an admin copy the disk of a node whose anchors may be gone for good. The disk may be an old one,
// but what it calls committed is. These replicas never run, and no node is offered them.
type salvage struct {
	sought  host.Signal
	offered atomic.Pointer[map[uint32]*replica.Replica] // nil until it is known
}

// offerDisk opens the replicas that the log names, if an admin asks before ctx ends. It has closed them when it returns.
func (n *node) offerDisk(ctx context.Context, logs map[uint32]*wal.Record) {
	defer n.offered.Store(new(map[uint32]*replica.Replica))
	if !n.sought.Wait(ctx, host.Forever) {
		return
	}
	opened := map[uint32]*replica.Replica{}
	for _, shard := range slices.Sorted(maps.Keys(logs)) {
		g := n.group(shard)
		if g == nil {
			continue
		}
		// Each store pins its own segments again when its replica starts.
		defer n.disk.Pins(shard).UnpinAllBut(func(wal.SegmentID) bool { return false })
		r, err := n.open(g, logs[shard].Promise, logs[shard])
		if err != nil {
			n.Logger.Error("cannot open a replica for a backup", "shard", shard, "error", err)
			continue
		}
		defer r.Close()
		opened[shard] = r
	}
	n.offered.Store(&opened)
	n.Runtime.NewSignal().Wait(ctx, host.Forever)
}

// salvaged returns a shard's replica as the disk has it, or nil.
func (n *node) salvaged(shard uint32) *replica.Replica {
	for n.sought.Notify(); n.offered.Load() == nil; {
		if !host.Sleep(n.ctx, n.Runtime, 10*time.Millisecond) {
			return nil
		}
	}
	return (*n.offered.Load())[shard]
}
