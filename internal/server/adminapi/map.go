package adminapi

import (
	"cmp"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoredlog"
	"github.com/ledgerlock/ledgerlock/internal/server/call"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// changeMapIfRoom changes the map for an admin. It refuses a split that one of the shard's nodes has no room for,
// since a split can't be taken back. A node that doesn't answer is not counted: its copy waits for room if it must.
func (a *API) changeMapIfRoom(c *call.Call, change *pb.MapChange) {
	call := &pb.ControlCall{Change: change}
	m := a.Map()
	shard := m.Shard(change.GetSplit())
	if change.GetSplit() == control.Group || shard == nil || m.UninitializedChild(shard.Id) != nil || change.IfVersion != nil && *change.IfVersion < shard.Version {
		a.change(c, call, c.Answer)
		return
	}
	a.Runtime.Go(func() {
		refusals, asking := make([]error, len(shard.Members)), host.NewGroup(a.Runtime)
		for i, member := range shard.Members {
			if p := m.Node(member.Node); p != nil {
				asking.Go(func() { refusals[i] = roomForSplit(p.Name, a.cluster.StatusOf(p.Id, a.Timeout()), shard.Id) })
			}
		}
		asking.Wait()
		if err := cmp.Or(refusals...); err != nil {
			c.Fail(pb.Reply_INVALID, "%v", err)
		} else {
			a.change(c, call, c.Answer)
		}
	})
}

// roomForSplit checks that a node can copy half of a shard.
func roomForSplit(name string, status *pb.NodeStatus, shard uint32) error {
	f := status.GetFigures()
	disk := anchoredlog.Disk{Reserve: int64(f.GetDiskReserveBytes()), Free: int64(f.GetDiskFreeBytes())}
	for _, r := range status.GetReplicas() {
		if half := int64(r.Figures.GetDiskBytes() / 2); r.Shard == shard && f.GetDiskBytes() > 0 && disk.Reserve > 0 && !disk.FitsCopy(half) {
			return fmt.Errorf("%s has too little disk space to split shard %d: the copy needs about %d MiB, and only %d MiB are free, with a reserve of %d MiB",
				name, shard, half>>20, disk.Free>>20, disk.Reserve>>20)
		}
	}
	return nil
}
