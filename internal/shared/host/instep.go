package host

import (
	"github.com/ledgerlock/ledgerlock/internal/shared/trial"
	"time"
)

// A node is crowded if its machine has at least two nodes for each core. Its time then goes to wake-ups, system calls and syncs,
// and hardly at all to its requests. Longer rounds would save those, but a commit waits for up to a round at each stage.
//
// So the crowded nodes of a machine keep in step, by its clock. All read their requests at the start of a round, and propose at once
// for all their shards. All sync a little later, when the entries have reached the followers. A commit then waits for only one round,
// which can be longer. journal/many-nodes.md has the measurements.

const (
	// steppedRound is the one round of nodes that are in step. They take it up where their round would be half of maxRound.
	steppedRound = 10 * time.Millisecond
	// syncPhase is how long after a round's start the logs are synced.
	syncPhase = 3 * time.Millisecond
)

// InStep reports whether the node keeps in step with the others on its machine.
func (p *Pace) InStep() bool { return p.Round() == steppedRound }

// ReadRest is how long an event loop waits for its next round, after one that has taken some time.
func (p *Pace) ReadRest(took time.Duration) time.Duration {
	if r := trial.Get("read"); r > 0 {
		return time.Duration(r)*time.Millisecond - took
	}
	return p.rest(took, 0)
}

// SyncRest is how long the log waits for its next round, after one that has taken some time.
func (p *Pace) SyncRest(took time.Duration) time.Duration {
	if r := trial.Get("sync"); r > 0 {
		return time.Duration(r)*time.Millisecond - took
	}
	return p.rest(took, syncPhase)
}

func (p *Pace) rest(took, phase time.Duration) time.Duration {
	if round := p.Round(); round != steppedRound || took >= round {
		return round - took
	}
	now := p.rt.Now().Add(-phase)
	return steppedRound - now.Sub(now.Truncate(steppedRound))
}
