package shard

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A shard that has missed a rotation notes for how long it has heard nothing from the control group, so that a restart
// doesn't give its keys a new lease. The note is beside the log, since each replica has its own. One without a note asks its peers (silence_peers.go).
// A node that has just restarted may soon stop again, so it notes shorter silences too, and more often.

// silence is such a note.
type silence struct {
	For time.Duration `json:"for"`
	// Generation is the one that is overdue, and Index is the last entry with keys that the replica had applied, or 0.
	Generation proof.KeyGeneration `json:"generation"`
	Index      uint64              `json:"index"`
}

func silenceFile(shard uint32) string { return fmt.Sprint("0-silence-", shard) }

// resumeSilence starts a new machine's wait for keys where the last one left off.
func (m *machine) resumeSilence() {
	data, err := host.ReadFile(m.set.LogDir, silenceFile(m.Id))
	if err != nil || json.Unmarshal(data, &m.resumed) != nil || m.ledger.Generation() > m.resumed.Generation {
		m.resumed = silence{}
	}
	m.keyedIndex.Store(m.resumed.Index)
	m.keyed.Store(int64(m.set.Runtime.Elapsed() - m.resumed.For))
	if err == nil {
		m.noted.Store(true)
	}
	if err == nil || m.ledger.Generation() != 0 {
		m.set.restarted.Store(true)
	}
	m.askPeers(m.store.Stored().Index, nil)
	if !m.set.noting.Swap(true) {
		m.set.Goroutines.Go(m.set.noteSilences)
	}
}

// heardFromControl follows an entry with keys. One that is only applied again says nothing new.
func (m *machine) heardFromControl(at ledger.Position, now int64, ownCall bool) {
	if at.Index > m.resumed.Index || m.ledger.Generation() > m.resumed.Generation {
		m.keyedIndex.Store(at.Index)
		m.keyed.Store(now)
		m.keyedUnsure.Store(!ownCall)
		m.confirmKeyDate()
	}
}

// noteSilences keeps the notes of all shards up to date, until the node stops.
func (s *Set) noteSilences() {
	saved, started := map[uint32]time.Duration{}, s.Runtime.Elapsed()
	for s.Sleep(time.Second) {
		for g := range s.All() {
			if g.Id != control.Group && g.replica.Load() != nil {
				g.confirmKeyDate()
				saved[g.Id] = g.noteSilence(saved[g.Id], s.Runtime.Elapsed()-started)
			}
		}
	}
}

// noteSilence writes or removes the shard's note. It is given the time in the last one that it wrote, and returns that.
func (g *Shard) noteSilence(saved, uptime time.Duration) time.Duration {
	s, l := g.set, g.ledger.Load()
	if l == nil || l.Generation() == 0 {
		return 0
	}
	note := g.silence()
	note.Generation = l.Generation()
	step := s.period()/4 + 5*time.Second
	least := s.period() + step
	if s.restarted.Load() && uptime < least {
		least, step = step/4, min(max(uptime/2, step/4), step)
	}
	switch deadline := s.keyDeadline(); {
	case note.For < least:
		if g.noted.Swap(false) {
			_ = s.LogDir.Remove(silenceFile(g.Id)) // One that stays counts for nothing after the next rotation.
		}
		return 0
	case saved <= note.For && (saved > deadline || note.For < saved+step && note.For <= deadline):
		return saved
	}
	data, _ := json.Marshal(note) // It has only numbers.
	g.noted.Store(true)
	if err := host.WriteFile(s.LogDir, silenceFile(g.Id), data); err != nil {
		s.Logger.Warn("cannot note that a shard's keys are overdue", "shard", g.Id, "error", err)
	}
	return note.For
}
