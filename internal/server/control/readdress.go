package control

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// readdress gives machines their new addresses all at once, so that they may swap.
func (d draft) readdress(all pb.Addresses) error {
	d.Readdress(all)
	for _, moved := range all {
		var err error
		if n := d.NodeNamed(moved.Name); n != nil {
			err = d.checkFree(n.Name, n.Address, n)
		} else if a := d.Anchor(moved.Name); a != nil {
			err = d.checkFree(a.Name, a.Address, a)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// dateMoves notes when nodes have moved, for the sake of clients that have yet to hear of that (pb.News).
func dateMoves(old, changed *pb.ClusterMap, timeMillis int64) {
	if old == changed || changed.LevelInUse() < pb.Level5 {
		return
	}
	for _, n := range changed.Nodes {
		if was := old.Node(n.Id); was != nil && was.Address != n.Address {
			n.MovedMs = timeMillis
		}
	}
}
