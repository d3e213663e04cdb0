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

// NoteUnheard says that a loop has read a datagram only after its sender had begun to look for other ways.
// The loop may be too busy to say so again for about as long as that has waited.
func (p *Pace) NoteUnheard(waited time.Duration) {
	p.unheardUntil.Store(int64(p.rt.Elapsed() + time.Second + min(waited, 5*time.Second)))
}

// Unheard reports whether that has just happened.
func (p *Pace) Unheard() bool { return p.rt.Elapsed() < time.Duration(p.unheardUntil.Load()) }

// NoteTurn takes the time of one turn of an event loop. Of two that end together, either may count.
func (p *Pace) NoteTurn(took time.Duration) {
	if int64(took) > p.longestTurn.Load() {
		p.longestTurn.Store(int64(took))
	}
}

// LongestTurn returns the longest turn since its last call.
func (p *Pace) LongestTurn() time.Duration { return time.Duration(p.longestTurn.Swap(0)) }
