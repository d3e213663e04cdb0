package archive

import (
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

func TestQuietRangesAreCheckedEightAtATimeAndTheStalestFirst(t *testing.T) {
	const ranges = 256
	world := machine.NewWorld(t, 1)
	world.NewMachine("node") // It never answers.
	ended := world.NewMachine("archiver").Do(pki.Identity{}, time.Hour, func(p *machine.Process) {
		pool := link.New(p, p, []string{"node"}, proof.NewVerifier(must.Get(pki.NewIssuer(machine.Epoch)).CA))
		defer pool.Close()
		s := &stint{
			writer: &writer{Follower: NewFollower(Config{Runtime: p, Pool: pool})}, ctx: p.Context(), state: &state{ArchiveState: new(pb.ArchiveState)},
			tracks: map[uint64]*track{}, checks: map[*track]time.Duration{}, calls: host.NewGroup(p), results: host.NewMailbox[result](p),
		}
		for first := range uint64(ranges) { // The last is the stalest.
			s.state.Ranges = append(s.state.Ranges, &pb.ArchiveState_Range{Position: &pb.RecordsPosition{First: first, Last: first}})
			s.tracks[first] = &track{first: first, current: time.Duration(ranges - first)}
		}
		unchecked := s.stalestFirst()
		for left := ranges - 8; left >= 0; left -= 8 {
			unchecked = s.checkQuiet(s.checkQuiet(unchecked)) // The second call finds no room.
			s.calls.Wait()
			results := s.results.Take()
			must.Equal(t, len(results), 8)
			for _, r := range results {
				must.Equal(t, int(r.track.first)/8, left/8)
				s.takeCheck(r)
			}
		}
		must.Equal(t, len(unchecked), 0)
	})
	must.Equal(t, ended, true)
	must.Do(world.Err())
}

func TestARangeThatOnlyWaitsForNewsGetsNoMoreCurrent(t *testing.T) {
	waiting := &track{waiting: true, current: time.Second}
	ranges := []*pb.ArchiveState_Range{{Position: new(pb.RecordsPosition)}}
	s := &stint{writer: new(writer), state: &state{ArchiveState: &pb.ArchiveState{Ranges: ranges}}, tracks: map[uint64]*track{0: waiting}}
	s.chooseRanges(5 * time.Second)
	must.Equal(t, len(s.due), 0)
	must.Equal(t, waiting.current, time.Second)
}
