package rescue

import (
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// The admin's copy of the access log may lack a loss, as when another admin has accepted it. But a loss's new shard serves only once
// its leader's node has anchored a map in which it is released. So the old anchors show which losses may have told a client anything.

// WithAnchoredLosses adds the releases that some records show to the acts that followed a map. It fails if they show a loss that is in neither.
func WithAnchoredLosses(m *pb.ClusterMap, later []*pb.Act, records []*pb.Record) ([]*pb.Act, error) {
	next, heirs := control.NextShard(m), m.Roster(0).HeldHeirs
	for _, act := range later {
		if act.Kind == "accepted_loss" {
			heir := uint32(detailOf(act, "new_shard", 0))
			heirs = slices.DeleteFunc(heirs, func(id uint32) bool { return fmt.Sprint(id) == act.Subject }) // Any release of it came before this act.
			next, heirs = max(next, heir+1), append(heirs, heir)
		}
	}
	if i := slices.IndexFunc(records, func(r *pb.Record) bool { return r.GetLastHeir() >= next }); i >= 0 {
		return nil, fmt.Errorf("the old anchors show that shard %d was made by accepting a loss, which neither the source nor ca.register records. "+
			"Without a newer ca.register, it is UNKNOWN whether any source from before that loss has IDs of which clients were told that they can never commit", records[i].LastHeir)
	}
	later = slices.Clone(later)
	for _, heir := range heirs {
		if slices.ContainsFunc(records, func(r *pb.Record) bool { return r.GetLastHeir() >= heir && !slices.Contains(r.GetHeldHeirs(), heir) }) {
			later = append(later, pb.NewAct("released_shard", heir))
		}
	}
	return later, nil
}

// Records returns those that the anchors hold of the nodes with some names.
func (o *OldMachines) Records(wanted func(node string) bool) (records []*pb.Record) {
	for _, a := range o.Anchors {
		for _, node := range a.Report.GetNodes() {
			if node.Record != nil && wanted(node.Name) {
				records = append(records, node.Record)
			}
		}
	}
	return records
}
