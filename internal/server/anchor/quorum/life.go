package quorum

// Life is an anchor's own side of the rules. Its keeper stores it, with the nodes' claims and records, before it answers anyone.
type Life struct {
	Standing
	Size, Place int
	copied      Tally // These are the peers that know its rank. It has merged the state of those that vouch.
}

// Begin starts a cold life. Any rank that no other life has is safe, but one below the known rank of the place is outranked at once.
func Begin(size, place int, rank Rank, known Ranks) Life {
	l := Life{Standing: Standing{Rank: rank, State: Cold}, Size: size, Place: place}
	l.Ranks[place] = rank
	l.Hear(&known)
	return l
}

// Filling reports whether the life wants its peers' state.
func (l *Life) Filling() bool { return l.State == Cold || l.State == Attested }

// Vouches reports whether a peer may copy the life's state.
func (s *Standing) Vouches() bool { return s.State == Attested || s.State == Warm }

// Hear takes note of the ranks that a peer knows.
func (l *Life) Hear(told *Ranks) {
	if l.Ranks.merge(told); l.Ranks[l.Place] > l.Rank {
		l.State, l.copied = Outranked, Tally{}
	}
}

// Announced reports whether so many peers have stored the life's rank that no later life can fill itself under a lower one.
// An admin's word must wait for that. Otherwise a peer could go on counting this life's answer, unaware that the place had a later life.
// The peers count as they would for a fill, had the word been given for them too.
func (l *Life) Announced(budget uint8) bool {
	stored, count := l.copied, 0
	stored.Add(l.Place, &l.Standing)
	for place, v := range stored.votes {
		if v.state == Cold || v.state == Attested {
			stored.votes[place].state, stored.votes[place].budget = Attested, budget
		}
		if v.state != 0 {
			count++
		}
	}
	return count >= Majority(l.Size) && stored.intact() >= l.needs()
}

// Attest takes the admin's word.
func (l *Life) Attest(budget uint8) {
	if l.Filling() {
		l.State, l.Budget = Attested, budget
		l.judge()
	}
}

// Copied counts a peer's answer, once the keeper has merged any state that came with it.
// The peer must have known this life's rank by then, so that its later answers tell nodes of it.
func (l *Life) Copied(place int, answer *Standing) {
	if l.Hear(&answer.Ranks); l.Filling() && answer.Ranks[l.Place] == l.Rank {
		l.copied.Add(place, answer)
		l.judge()
	}
}

func (l *Life) judge() {
	if l.copied.Add(l.Place, &l.Standing); l.copied.intact() >= l.needs() {
		l.State, l.Budget, l.copied = Warm, 0, Tally{}
	}
}

// needs is the number of intact lives that must be copied. In a set of even size, half of them share a place with every majority.
// But two halves need not meet, and each could fill a copy of an anchor of the other.
func (l *Life) needs() int { return Majority(l.Size) }
