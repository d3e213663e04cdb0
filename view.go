package ledgerlock

import (
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/intent"
	"github.com/ledgerlock/ledgerlock/internal/proof"
	"github.com/ledgerlock/ledgerlock/internal/seal"
)

// view is what a client has last been told of an object. The head and fence are hints:
// a wrong one costs an attempt, and nothing else.
type view struct {
	keys   seal.Keys // Active is 0 if there are none
	period time.Duration
	head   Head
	fence  proof.Writer
}

// known is all that a client has of an object. A session holds on to its own, so its calls look nothing up.
type known struct {
	heads *intent.Heads
	mu    sync.Mutex
	view  view
}

func (k *known) get() view {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.view
}

func (k *known) put(v *view) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.view = *v
}

func (c *Client) knownOf(object string) *known {
	k, ok := c.objects.Load(object)
	if !ok {
		k, _ = c.objects.LoadOrStore(strings.Clone(object), &known{heads: c.state.Heads(object)})
	}
	return k.(*known)
}
