package host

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
