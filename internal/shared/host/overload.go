package host

import "time"

// NoteOverload says that one of the node's event loops has begun, or ceased, to get requests faster than it can read them.
func (p *Pace) NoteOverload(begun bool) {
	if begun {
		p.overloadedLoops.Add(1)
	} else {
		p.overloadedLoops.Add(-1)
	}
}

// Overloaded reports whether that is so for any loop. Work that can wait should then give way.
func (p *Pace) Overloaded() bool { return p.overloadedLoops.Load() > 0 }

// NoteTurn takes the time of one turn of an event loop. Of two that end together, either may count.
func (p *Pace) NoteTurn(took time.Duration) {
	if int64(took) > p.longestTurn.Load() {
		p.longestTurn.Store(int64(took))
	}
}

// LongestTurn returns the longest turn since its last call.
func (p *Pace) LongestTurn() time.Duration { return time.Duration(p.longestTurn.Swap(0)) }
