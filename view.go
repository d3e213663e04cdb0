package ledgerlock

import (
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/intent"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// view is what a client has last been told of an object. The head and fence are hints:
// a wrong one costs an attempt, and nothing else.
type view struct {
	keys   seal.Keys // Active is 0 if there are none.
	period time.Duration
	head   Head
	fence  proof.Writer
}

// known is all that a client has of an object. A session holds on to its own, so its calls look nothing up.
type known struct {
	heads *intent.Heads
	*lastView
}

// lastView has no pointers, which spares the garbage collector in a client with many objects.
type lastView struct {
	mu   sync.Mutex
	view view
	lost Head // This is the last head whose loss the application has been told of.
	race race
}

func (l *lastView) changeRace(change func(*race)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.race)
}

func (l *lastView) getRace() race {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.race
}

// noteLoss reports whether the application has yet to be told of this loss.
func (l *lastView) noteLoss(lost Head) (isNew bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isNew, l.lost = l.lost != lost, lost
	return isNew
}

func (l *lastView) get() view {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.view
}

func (l *lastView) put(v *view) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.view = *v
}

func (c *Client) knownOf(object string) known {
	heads := c.state.Heads(object)
	return known{heads, intent.Attached[lastView](heads)}
}
