package quota

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// The client replaces one object again and again, so it has few live bytes. Without a retention, every version stays.
// It also makes small calls for as long as it may, and the shard gets a new leader every day.
func TestOneClientCannotFillADiskUnderTheDefaults(t *testing.T) {
	const disk, reserve = 32 << 30, 2 << 30
	layout := &pb.ClusterMap{Shards: []*pb.ShardInfo{{Id: 1, Members: []*pb.Member{{Node: 1}}}}}
	limits, logged, spare := new(Limits), map[uint64]*pb.Growth{}, int64(disk-reserve)
	var m *Meter
	var now time.Duration
	send := func(client string, size int, admit func(Write) error) bool {
		err := admit(Write{Client: client, Size: size, Now: now, Quota: limits.Of(client, layout, 1, disk), Ceiling: limits.Ceiling(client, layout, 1, disk, spare)})
		if err != nil {
			return false
		}
		spare -= int64(size + recordSize)
		if g := m.TakeGrowth(client, true); g != nil {
			logged[g.Client] = g
		}
		return true
	}
	commit := func(w Write) error { return m.AdmitCommit(w, noHeads{}) }
	for range 365 {
		m = new(Meter)
		for _, g := range logged {
			m.Learn(g, day, now)
		}
		for send("greedy", 1<<20, commit) {
		}
		for end := now + time.Hour; now < end && (spare < disk/8 || now%day == 0); now += time.Second {
			send("greedy", 20<<10, m.AdmitSmall)
		}
		must.Equal(t, send("modest", 1<<20, commit), true)
		now += day - now%day
	}
	if spare < disk/16 || spare > disk/8 {
		t.Errorf("after a year, %d MiB are left", spare>>20)
	}
}

// One that stays within what it gets back every moment has no growth to log, but its total still counts for the next leader.
func TestASteadyClientsTotalIsLogged(t *testing.T) {
	m, w := new(Meter), Write{Client: "a", Size: 1 << 10, Quota: pb.Quota{Growth: 1 << 20}}
	var last *pb.Growth
	for range 100 {
		w.Now += time.Hour
		must.Do(m.AdmitCommit(w, noHeads{}))
		must.Equal(t, m.TakeGrowth("a", false) == nil, true)
		if g := m.TakeGrowth("a", true); g != nil {
			last = g
		}
	}
	next := new(Meter)
	next.Learn(last, 10*day, 0)
	next.sweep(day)
	w.Ceiling = 100 << 10
	must.Fail(t, next.AdmitCommit(w, noHeads{}), "on a disk that is nearly full")
}

func TestOnlyTheDefaultGrowthHasACeilingAndOnlyOnANearlyFullDisk(t *testing.T) {
	const disk = 32 << 30
	layout := new(pb.ClusterMap)
	layout.Values = layout.SetQuota("gateway", pb.Quota{Growth: 1 << 30}).Values
	limits := new(Limits)
	must.Equal(t, limits.Ceiling("a", layout, 1, disk, disk/8), 0)
	must.Equal(t, limits.Ceiling("a", layout, 1, disk, 1<<30), 8<<30)
	must.Equal(t, limits.Ceiling("a", layout, 1, disk, -1), leastCeiling)
	must.Equal(t, limits.Ceiling("gateway", layout, 1, disk, 1<<30), 0)
	must.Equal(t, limits.Ceiling("a", layout, 1, 0, 1<<60), 0)
}
