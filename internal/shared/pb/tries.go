package pb

import "time"

// A cluster states what it can afford of the tries that its clients make unasked. See journal/one-bucket.md.
const (
	// LeastGap is the shortest time in which a client gains a try. A caller waits about this long after a cut has ended.
	LeastGap = 1400 * time.Millisecond
	// FullDepth is enough for an idle client to ask its own node, ask another, and dial, within a second.
	FullDepth = 3
)
