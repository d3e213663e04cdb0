package sim

import (
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// In some runs the newest segment of every node is damaged at once, again and again. No node's disk forgets in any other way,
// and only committed entries are struck, each on one node. So all have a good copy, and the cluster must recover with no help.

type decay struct {
	struck map[entryName]*member // the one node on which an entry may be damaged
	// storesDecay is set if the stores are struck in place of the segments (decay_stores.go).
	storesDecay bool
}

type entryName struct {
	shard uint32
	index uint64
}

// loggedBatch is a batch of a segment that holds entries.
type loggedBatch struct {
	entries   []entryName
	committed bool  // all of them
	offset    int64 // of the first one's data
}

func (s *sim) startDecay() {
	if draw := s.Rand.Float64(); draw < 0.3 {
		s.victims, s.rotting, s.struck = nil, nil, map[entryName]*member{}
		strike := s.damageEveryNode
		if s.storesDecay = draw >= 0.15; s.storesDecay {
			strike = s.damageEveryStore
		}
		s.After(s.elections(2, 15), strike)
	}
}

// damageEveryNode looks for the places on copies of the disks, which takes time. What a segment holds never changes.
func (s *sim) damageEveryNode() {
	s.NewMachine("inspector").Start(pki.Identity{}, func(inspector *machine.Process) {
		var strikes []func()
		for _, p := range s.programs(pki.Node) {
			segment, batches := s.newestBatches(inspector.Dir(p.data.disk.Copy()))
			strikes = append(strikes, func() { s.damageSegment(p, segment.String(), batches) })
		}
		s.After(0, func() {
			if s.calm {
				return
			}
			s.note("fault: damage to every node's newest segment")
			for _, strike := range strikes {
				strike()
			}
			s.After(s.elections(4, 25), s.damageEveryNode)
		})
	})
}

// newestBatches returns the newest segment that holds any entries, with those batches in order.
func (s *sim) newestBatches(dir host.Dir) (segment wal.SegmentID, batches []*loggedBatch) {
	log, _, err := wal.Open(dir, s.sizes.Segment)
	s.must(err)
	for _, segment = range slices.Backward(log.Segments()) {
		byStamp := map[uint64]*loggedBatch{}
		for _, shard := range slices.Sorted(maps.Keys(s.logs)) {
			s.must(log.Search(shard, segment, func(r *wal.Record) {
				for i, e := range r.Entries {
					b := byStamp[r.Promise.Stamp.Counter]
					if b == nil {
						b = &loggedBatch{committed: true, offset: r.Places[i].Offset}
						byStamp[r.Promise.Stamp.Counter], batches = b, append(batches, b)
					}
					b.entries, b.offset = append(b.entries, entryName{shard, e.GetIndex()}), min(b.offset, r.Places[i].Offset)
					b.committed = b.committed && s.logs[shard].committed[e.GetIndex()] == e.GetTerm()
				}
			}))
		}
		if len(batches) > 0 {
			break
		}
	}
	slices.SortFunc(batches, func(a, b *loggedBatch) int { return int(a.offset - b.offset) })
	return segment, batches
}

// damageSegment restarts a node with damage to one batch's entries or header, or with all from some batch on zeroed.
func (s *sim) damageSegment(p *program, name string, batches []*loggedBatch) {
	spared := func(b *loggedBatch) bool {
		return !b.committed || slices.ContainsFunc(b.entries, func(e entryName) bool { return s.struck[e] != nil && s.struck[e] != p.member })
	}
	fair := slices.DeleteFunc(slices.Clone(batches), spared)
	if len(fair) == 0 || !slices.Contains(p.data.disk.Names(), name) {
		return
	}
	s.kill(p)
	victim := pick(s, fair...)
	lost, at, block := []*loggedBatch{victim}, victim.offset, victim.offset&^(host.BlockSize-1)
	rest := batches[slices.Index(batches, victim):]
	p.data.disk.Damage(name, func(b []byte) []byte {
		switch kind := s.Rand.IntN(4); {
		case block+host.BlockSize > int64(len(b)): // A loss of power has taken it meanwhile.
		case kind == 0 && !slices.ContainsFunc(rest, spared):
			s.counts["runs of batches zeroed"]++
			lost = rest
			// What the node has written since it was inspected stays.
			clear(b[block:min(rest[len(rest)-1].offset&^(host.BlockSize-1)+host.BlockSize, int64(len(b)))])
		case kind == 1:
			clear(b[block:][:host.BlockSize])
		case kind == 2:
			b[block+s.Rand.Int64N(12)] ^= 1 << s.Rand.IntN(8)
		default:
			b[at-1+s.Rand.Int64N(min(64, block+host.BlockSize-at+1))] ^= 1 << s.Rand.IntN(8)
		}
		return b
	})
	for _, b := range lost {
		for _, e := range b.entries {
			s.struck[e] = p.member
		}
	}
	for shard := range s.logs { // Any of its replicas may ask for a log. It is not marked as damaged, so it is given no other disk.
		p.copying[shard] = true
	}
	s.note("segments damaged", "on", p, "segment", name, "offset", at)
	s.startAfter(p, s.elections(0.01, 2))
}
