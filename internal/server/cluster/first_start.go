package cluster

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// RecordFirstStart has the control group note that a node which was added has run. From then on, its silence is a failure.
func (c *Cluster) RecordFirstStart() {
	for name := c.Map().Node(c.ID).GetName(); c.Map().IsNew(name); {
		c.changeMapAndWait(&pb.MapChange{Values: []*pb.Value{pb.MarkStarted(name)}})
		if !c.Sleep(c.Election) {
			return
		}
	}
}
