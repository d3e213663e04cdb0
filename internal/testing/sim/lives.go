package sim

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/anchoradmin"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// Any number of anchors may reboot on any earlier disks, and some may run twice. When too few are warm,
// a warden gives the word. It never says anything false: if too many anchors were put back, it first returns their newest disks.

// truth is what the simulator knows of an anchor's place, and an admin would have to.
type truth struct {
	// newestDisk has all that was acknowledged in the place. It is nil if no disk is known to.
	newestDisk *data
	newestRank uint64 // of the life that wrote it
}

// lifeState is LIFE_NONE for a program that does not run.
func (p *program) lifeState() pb.AnchorLifeState {
	if p.metrics == nil {
		return pb.AnchorLifeState_LIFE_NONE
	}
	return pb.AnchorLifeState(p.metrics.Life.Load())
}

// followLife must see each life before it ends: at the start of each sync, and before its process is killed.
func (s *sim) followLife(p *program) {
	state := p.lifeState()
	if state == pb.AnchorLifeState_LIFE_NONE {
		return
	}
	rank := p.metrics.Rank.Load()
	if state == pb.AnchorLifeState_LIFE_ATTESTED && rank == p.newestRank {
		p.newestDisk = p.data
	}
	if state != pb.AnchorLifeState_LIFE_WARM || rank < p.newestRank {
		return
	}
	if rank > p.newestRank && p.newestRank != 0 {
		s.counts["anchors that filled themselves"]++
	}
	if p.truth = (truth{p.data, rank}); !p.replaced() {
		p.owed, p.unfilled = nil, nil
	}
}

// hasFirstWord reports whether an anchor would be attested on a disk with no admin's word.
func hasFirstWord(d *data) bool { return newestState(d).FirstWord }

// newestState reads an anchor's disk. The caller must not change the result.
func newestState(d *data) *pb.AnchorState {
	newest := new(pb.AnchorState)
	for i, name := range []string{"promises-0", "promises-1"} {
		if state := d.promises[i].decode(d.disk.Durable(name)); state.GetSequence() > newest.Sequence {
			newest = state
		}
	}
	return newest
}

// promisesFile is one of an anchor's files as it was last read. Each acknowledgement is checked against them, and most find them unchanged.
type promisesFile struct {
	encoded []byte
	state   *pb.AnchorState
}

// decode returns nil unless the file is intact.
func (p *promisesFile) decode(file []byte) *pb.AnchorState {
	const header = 12 // a checksum, the length and the format
	if len(file) < header {
		return nil
	}
	end := header + int(binary.BigEndian.Uint32(file[4:]))
	if end > len(file) {
		return nil
	}
	if !bytes.Equal(file[:end], p.encoded) {
		p.encoded, p.state = append(p.encoded[:0], file[:end]...), new(pb.AnchorState)
		intact := crc32.Checksum(file[4:end], crc32.MakeTable(crc32.Castagnoli)) == binary.BigEndian.Uint32(file)
		if !intact || p.state.UnmarshalVT(file[header:end]) != nil {
			p.state = nil
		}
	}
	return p.state
}

// inPlace returns the programs at an anchor's present address. There are two while it has a twin.
func (m *member) inPlace() []*program {
	return slices.DeleteFunc(slices.Clone(m.programs), (*program).replaced)
}

// restoreAnchors puts back several anchors of a set at once.
func (s *sim) restoreAnchors(p *program, at scene) (done bool) {
	share := pick(s, 0.6, 1)
	for _, m := range p.set.anchors {
		if victim := pick(s, m.programs...); s.Chance(share) {
			done = s.restore(victim, at) || done
		}
	}
	return done
}

// twin starts a copy of an anchor beside it, at the same address. After a while one of the two goes.
func (s *sim) twin(p *program, _ scene) bool {
	d := pick(s, p.data.copy(), s.anySaved(p.member), s.newData(p.Identity))
	if p.replaced() || len(p.inPlace()) > 1 || p.lifeState() == pb.AnchorLifeState_LIFE_NONE || hasFirstWord(d) {
		return false
	}
	twin := s.install(p.member, fmt.Sprintf("%s/twin-%d", p.Name, len(s.undo)), d)
	twin.address, twin.folderSet = p.address, p.folderSet
	s.start(twin)
	if s.Chance(0.7) { // The original does not hear that it is outranked, and goes on answering nodes.
		s.cut([]*program{p}, s.programs(pki.Anchor), s.elections(2, 15))
	}
	s.until(s.elections(1, 15), func() { s.remove(pick(s, p, twin)) })
	return true
}

// startWarden starts the admin who gives the word.
func (s *sim) startWarden() {
	s.NewMachine("warden").Start(pki.Identity{Role: pki.Admin, Name: "warden"}, func(p *machine.Process) {
		for host.Sleep(p.Context(), p, s.elections(1, 4)) {
			for _, set := range s.sets {
				if !s.blind && s.needsWord(set) {
					s.checkVetoes(p)
					s.giveWord(p, set)
				}
			}
		}
	})
}

// needsWord reports whether an anchor of a set waits for others, and no majority is warm.
func (s *sim) needsWord(set *anchorSet) bool {
	warm, waiting := 0, 0
	for _, m := range set.anchors {
		switch m.inPlace()[0].lifeState() {
		case pb.AnchorLifeState_LIFE_WARM:
			warm++
		case pb.AnchorLifeState_LIFE_COLD, pb.AnchorLifeState_LIFE_ATTESTED:
			waiting++
		default:
		}
	}
	return waiting > 0 && warm <= len(set.anchors)/2
}

func (s *sim) inspectAnchors(process *machine.Process, anchors []*member) (anchoradmin.Caller, []*pb.AnchorInfo, []*pb.AnchorReport) {
	var listed []*pb.AnchorInfo
	for _, m := range anchors {
		listed = append(listed, &pb.AnchorInfo{Name: m.Name, Address: m.inPlace()[0].listensAt()})
	}
	caller := anchoradmin.Caller{Runtime: process, Network: process, Timeout: 4 * s.election}
	reports, _ := caller.InspectAll(context.Background(), listed) // One that does not answer gets no word.
	return caller, listed, reports
}

// giveWord attests the lives of a set if it can do so truthfully. Otherwise it returns a disk.
func (s *sim) giveWord(process *machine.Process, set *anchorSet) {
	caller, listed, reports := s.inspectAnchors(process, set.anchors)
	for i, m := range set.anchors {
		// The warden goes to an anchor's newest address, even before the map has it. So it says what a new folder would have.
		if next := m.returnedUnder; next != nil && reports[i] != nil {
			if a := next.Anchors[next.Place(m.Name)]; reports[i].Life.GetMoves() < a.Moves {
				_, _ = caller.Start(context.Background(), a, next) // The next word tries again.
			}
		}
	}
	var doubtful, returnable []*member
	for _, m := range set.anchors {
		for _, p := range m.programs {
			s.followLife(p)
		}
		if inPlace := m.inPlace(); len(inPlace) > 1 || len(m.owed) > 0 {
			doubtful = append(doubtful, m)
		} else if inPlace[0].data != m.newestDisk {
			doubtful, returnable = append(doubtful, m), append(returnable, m)
		}
	}
	if s.blind || !s.needsWord(set) {
		return
	}
	if len(doubtful) > s.budget {
		s.note("words withheld")
		for _, m := range returnable[:min(len(returnable), len(doubtful)-s.budget)] {
			s.returnDisk(m.inPlace()[0])
		}
		return
	}
	budget := s.budget
	if len(doubtful) == 0 && s.Chance(0.3) {
		budget = 0
	}
	s.note("words given", "doubtful", len(doubtful), "budget", budget)
	calls := host.NewGroup(process)
	for i, m := range set.anchors {
		p, state := m.inPlace()[0], reports[i].GetLife().GetState()
		if state != pb.AnchorLifeState_LIFE_COLD && state != pb.AnchorLifeState_LIFE_ATTESTED ||
			p.metrics == nil || p.metrics.Rank.Load() != reports[i].Id && len(m.inPlace()) == 1 {
			continue
		}
		if slices.Contains(doubtful, m) {
			s.forgets(p) // Its peers may copy it, so it counts against the budget until the place is warm.
		} else {
			m.newestRank = reports[i].Id
		}
		calls.Go(func() {
			_, _ = caller.Attest(context.Background(), listed[i], &pb.AnchorCall_Attest{Life: reports[i].Id, Budget: uint32(budget)})
		})
	}
	calls.Wait()
}

// returnDisk reboots an anchor on the newest disk of its place.
func (s *sim) returnDisk(p *program) {
	s.kill(p)
	if p.machine.Reboot(); p.data != p.newestDisk {
		s.note("anchors' newest disks returned", "on", p)
		s.replaceData(p, p.newestDisk.copy())
		p.newestDisk = p.data
	}
	s.start(p)
}
