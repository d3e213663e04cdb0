package quota

import (
	"fmt"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/known"
)

// The client replaces one object again and again, so it has few live bytes. Without a retention, every version stays.
func TestOneClientCannotFillADiskUnderTheDefaults(t *testing.T) {
	const disk = 32 << 30
	layout := &pb.ClusterMap{Shards: []*pb.ShardInfo{{Id: 1, Members: []*pb.Member{{Node: 1}}}}}
	m, w := new(Meter), Write{Client: "a", Size: 1 << 20, Quota: new(Limits).Of("a", layout, 1, disk)}
	var broken error
	for stored := int64(0); w.Now < 365*day && broken == nil; w.Now += day {
		if stored += int64(admitted(m, w)) * int64(w.Size); stored > disk {
			broken = fmt.Errorf("one client has committed more than the disk holds after %d days", int(w.Now/day))
		}
	}
	known.Issue(t, "default-quota-lets-a-disk-fill", broken)
}
