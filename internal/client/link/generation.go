package link

import (
	"errors"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// GuessesKeys reports whether CurrentGeneration goes by the schedule alone, with no connection to announce an emergency.
func (p *Pool) GuessesKeys() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cluster.Keys.ArePredicted() && p.main == nil
}

// ErrCheckKeys ends a call whose commit was sealed on a guess that no node has tested.
var ErrCheckKeys = errors.New("the keys may have been retired")

// SealedOnAGuess marks a new call whose commit has keys that an earlier emergency may have retired. That would also have dropped
// the ticket's key, so no node takes such a commit by datagram. Over TLS it would be closed, so the call ends with ErrCheckKeys instead.
func (w *Call) SealedOnAGuess() { w.guessed = true }

// doubtsFor is how long a call by datagram may have waited, and still end with ErrCheckKeys.
const doubtsFor = 4 * time.Second

// doubtsGuess reports whether a call that is about to go over TLS must end so. One that has waited goes on, as on a connection.
func (p *Pool) doubtsGuess(w *Call, now time.Duration) bool {
	if !w.guessed || w.tries > 0 || p.closed {
		return false
	}
	neverSent := w.tag == 0
	return neverSent || p.grams.path.refusedAtOnce && now-w.sentAt < doubtsFor
}

// CurrentGeneration is [knowledge.Keys.Current].
func (p *Pool) CurrentGeneration(period time.Duration) (_ proof.KeyGeneration, provisional bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.cluster.Keys.Current(period, p.grams != nil && p.grams.path.stage == working, p.rt.Elapsed())
}
