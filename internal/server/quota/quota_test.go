package quota

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

type noHeads struct{}

func (noHeads) LiveAbove(int64, string, string, int) (int64, bool) { return 0, false }

// admitted sends a write until it is refused.
func admitted(m *Meter, w Write) (n int) {
	for m.AdmitCommit(w, noHeads{}) == nil {
		n++
	}
	return n
}

func TestAllowanceRefillsAndNeverRunsOutWithAge(t *testing.T) {
	m, w := new(Meter), Write{Client: "a", Size: 1000 - recordSize, Quota: pb.Quota{Growth: 24_000}}
	must.Equal(t, admitted(m, w), 24)
	for range 1000 {
		w.Now += 3 * time.Hour
		must.Equal(t, admitted(m, w), 3)
	}
	w.Now += 100 * day
	must.Equal(t, admitted(m, w), 24)
	w.Quota.Growth *= 2
	must.Equal(t, admitted(m, w), 24)
	w.Client = "b"
	must.Equal(t, admitted(m, w), 48)
}

func TestSmallCallsAreOnlySlowed(t *testing.T) {
	m, w := new(Meter), Write{Client: "a", Quota: pb.Quota{Growth: 1}}
	for range slowBurst {
		must.Do(m.AdmitSmall(w))
	}
	for range 1000 {
		slowed, _ := errors.AsType[*SlowedError](m.AdmitSmall(w))
		must.Equal(t, slowed.Wait, slowPace)
		w.Now += slowed.Wait
		must.Do(m.AdmitSmall(w))
	}
}

func TestOnlyClientsThatOweSomethingAreRemembered(t *testing.T) {
	m, q := new(Meter), pb.Quota{Growth: 1 << 30}
	greedy := Write{Client: "greedy", Size: 1 << 20, Quota: q}
	admitted(m, greedy)
	for n := range 10 * minSweep {
		greedy.Now += 20 * time.Millisecond
		must.Do(m.AdmitCommit(Write{Client: fmt.Sprint(n), Quota: q, Now: greedy.Now}, noHeads{}))
	}
	must.Equal(t, len(m.accounts) <= minSweep, true)
	must.Equal(t, admitted(m, greedy), 10)
}

func TestDefaultsFollowTheDisk(t *testing.T) {
	m := &pb.ClusterMap{}
	for id := range uint32(5) {
		m.Shards = append(m.Shards, &pb.ShardInfo{Id: id, Members: []*pb.Member{{Node: 1}}})
	}
	var l Limits
	for disk, growth := range map[int64]int64{0: 16 << 30, 1 << 20: 64 << 20, 32 << 30: 1 << 30, 1 << 40: 16 << 30} {
		must.Equal(t, l.Of("a", m, 1, disk), pb.Quota{Live: growth / 2, Growth: growth})
	}
	m = m.CloneVT()
	m.Values = append(m.SetQuota("", pb.Quota{Live: 5}).Values, m.SetQuota("a", pb.Quota{Growth: 7}).Values...)
	must.Equal(t, l.Of("a", m, 1, 0), pb.Quota{Live: 5, Growth: 7})
	must.Equal(t, l.Of("b", m, 1, 0), pb.Quota{Live: 5, Growth: 16 << 30})
}

func TestSmallCallsCannotOutgrowTheLimitForLong(t *testing.T) {
	m, w := new(Meter), Write{Client: "a", Size: 1500, Quota: pb.Quota{Growth: 1 << 20}}
	var logged int64
	for w.Now < day {
		if slowed, ok := errors.AsType[*SlowedError](m.AdmitSmall(w)); ok {
			must.Equal(t, slowed.Wait < 3*time.Second, true)
			w.Now += slowed.Wait
		} else {
			logged += int64(w.Size + recordSize)
		}
	}
	// Each allowance was full at first, and has been refilled once.
	if logged > 2*(w.Quota.Growth+minOverdraft) || logged < 2*minOverdraft {
		t.Errorf("%s were logged in a day", size(logged))
	}
}
