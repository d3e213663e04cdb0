package link

import "time"

// A handshake is speculative if the client begins it while it still has a silent connection, or another handshake under way.
// One such handshake gets a client away from a node that hangs. But if the nodes are only busy, a fleet's would take
// the time in which to answer it. So a client may make a few at once, and after that one in each speculationEvery.
const speculationBurst, speculationEvery = 3, 7 * time.Second

// dialBudget is a token bucket for speculative handshakes. The zero value is full.
type dialBudget struct{ fullAt time.Duration }

func (b *dialBudget) spend(now time.Duration) { b.fullAt = max(b.fullAt, now) + speculationEvery }

// allowsAt is the time from which it has a token.
func (b *dialBudget) allowsAt() time.Duration {
	return b.fullAt - (speculationBurst-1)*speculationEvery
}
