package cluster

import (
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// RecordAddresses has the control group put the new addresses from this node's folder into the map, until this node stops.
// Meanwhile the node dials them all the same, which is how a cluster that has moved as a whole finds its control group.
func (c *Cluster) RecordAddresses() {
	var complaint string
	for len(c.Addresses) > 0 && c.Sleep(host.Jitter(2*c.Election)) {
		var obstacle string
		if lacking := c.Addresses.Lacking(c.Map()); len(lacking) > 0 {
			obstacle = c.record(lacking)
		}
		if obstacle != "" && obstacle != complaint {
			c.Logger.Warn("cannot record the new addresses yet, and will keep trying", "cause", obstacle)
		}
		complaint = obstacle
	}
}

// NoteFound takes an anchor's new address, which its peers have learnt from it. It never waits, and may be called while the node is being made.
func (c *Cluster) NoteFound(found *pb.NewAddress) { c.found.Put(found) }

// RecordFound has the control group put those addresses into the map, until this node stops.
func (c *Cluster) RecordFound() {
	for c.found.Wait(c.Ctx, host.Forever) && c.Ctx.Err() == nil {
		for _, found := range c.found.Take() {
			c.startRecording(found)
		}
	}
}

func (c *Cluster) startRecording(found *pb.NewAddress) {
	c.Goroutines.Go(func() {
		for all := (pb.Addresses{found}); c.Sleep(c.Election) && len(all.Lacking(c.Map())) > 0; {
			if obstacle := c.record(all); obstacle != "" {
				c.Logger.Warn("cannot record an anchor's new address", "anchor", found.Name, "cause", obstacle)
				return
			}
		}
	})
}

// record makes one try, and returns any obstacle that an admin must remove.
func (c *Cluster) record(lacking pb.Addresses) string {
	var status pb.Reply_Status
	var obstacle string
	answered := c.Runtime.NewSignal()
	c.ChangeMap(&pb.MapChange{Readdress: lacking}, func(reply *pb.Reply) {
		if status = reply.Status; status == pb.Reply_INVALID {
			obstacle = reply.Detail
		}
		answered.Notify()
	})
	if !answered.Wait(c.Ctx, host.Forever) {
		return ""
	}
	if status != pb.Reply_OK {
		c.tellControl()
	}
	return obstacle
}

// tellControl exchanges maps with the control group's members, which may be unable to dial this node. They so learn its address.
func (c *Cluster) tellControl() {
	for _, m := range c.Map().Shard(control.Group).GetMembers() {
		if p := c.member(m.Node); p != nil && p.Id != c.ID {
			p.exchangeMaps(func() bool { return false })
		}
	}
}

// WarnOfEdits names each machine whose address was changed by hand in the folder's map. The cluster has never heard of that.
func (c *Cluster) WarnOfEdits(inFolder, latest *pb.ClusterMap) {
	edited := inFolder.Addresses()
	for _, a := range edited {
		a.Moves++
	}
	for _, a := range edited.Lacking(latest) {
		if c.Addresses.News(a.Name, "", a.Moves-1) == nil {
			c.Logger.Warn("cluster.json has been edited, which does not last: use ledgerlock move", "for", a.Name, "address", a.Address)
		}
	}
}
