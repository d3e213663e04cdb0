package store

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A refusal is dropped once its ID has a later record. Its place then says which entry made that record, as a distance in
// entries plus one, where a receipt has its link. A store from before that entry still needs the refusal, and must not borrow the row.

type supersession struct{ refusal, by position }

func sortSupersessions(list []supersession) {
	slices.SortFunc(list, func(a, b supersession) int { return cmp.Compare(a.refusal, b.refusal) })
}

// Supersede says that the next record has the ID of an earlier refusal, which may be none.
func (m *memtables) Supersede(refusal *Found) {
	if refusal.Kind != proof.Refusal {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if t := m.active; t.records.count > 0 && refusal.position >= t.records.pages[0].list[0].position { // Most superseded refusals are still in memory, so they are never written.
		t.superseded = append(t.superseded, supersession{refusal.position, m.next})
	} else {
		m.superseded = append(m.superseded, supersession{refusal.position, m.next})
	}
}

// takeSuperseded removes and returns the refusals whose later records are durable.
func (m *memtables) takeSuperseded() (dead []supersession) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for len(dead) < len(m.superseded) && m.superseded[len(dead)].by.index() <= m.stored.Index {
		dead = append(dead, m.superseded[len(dead)])
	}
	m.superseded = slices.Delete(m.superseded, 0, len(dead))
	return dead
}

// dropSuperseded need not be durable: a refusal that a crash brings back is only waste.
func (c *collector) dropSuperseded() error {
	dead := c.memory.takeSuperseded()
	if len(dead) == 0 {
		return nil
	}
	sortSupersessions(dead)
	return c.db.write(0, false, func(p *pebble.DB, b *pebble.Batch) error {
		for len(dead) > 0 {
			key := dead[0].refusal.chunk().key(recordsRow)
			row, err := get(p, key)
			if err != nil {
				return err
			}
			if row, dead = withoutRefusals(key, row, dead); row != nil {
				_ = b.Set(key, row, nil)
			}
		}
		return nil
	})
}

// withoutRefusals takes the first of some sorted refusals out of a row of records, and returns those beyond it.
func withoutRefusals(key, row []byte, dead []supersession) (left []byte, rest []supersession) {
	n := 0
	for n < len(dead) && dead[n].refusal < positionIn(key)+chunkRecords {
		n++
	}
	if n == 0 {
		return row, dead
	}
	for in, at := wal.NewCursor(row), positionIn(key); in.More(); at++ {
		link, body := in.Number(), in.Sized()
		if i := slices.IndexFunc(dead[:n], func(d supersession) bool { return d.refusal == at }); i >= 0 {
			link, body = dead[i].by.index()-at.index()+1, nil
		}
		left = wal.AppendSized(binary.AppendUvarint(left, link), body)
	}
	return left, dead[n:]
}

// supersededAfter reports whether a row of records has dropped a refusal that still stood at an entry.
func supersededAfter(row *pb.Transfer_Row, index uint64) bool {
	for in := wal.NewCursor(row.Value); in.More(); {
		if link, body := in.Number(), in.Sized(); len(body) == 0 && positionIn(row.Key).index()+link > index+1 {
			return true
		}
	}
	return false
}

// hasUndatedDrop reports whether a row of records has dropped one without saying when.
func hasUndatedDrop(row *pb.Transfer_Row) bool {
	for in := wal.NewCursor(row.Value); in.More(); {
		if link, body := in.Number(), in.Sized(); len(body) == 0 && link == 0 {
			return true
		}
	}
	return false
}
