package pb

import "slices"

// promiseSeed makes a founder of a new epoch promise the log that the epoch starts from. So it is stale until it has that.
func (s *ShardInfo) promiseSeed(p *Promise) {
	if loss := s.Loss; loss != nil && slices.ContainsFunc(p.Members, func(m *Member) bool { return m.Replica == p.Replica }) {
		p.Term, p.Commit, p.LastIndex, p.LastTerm, p.Stamp = loss.Term, loss.Index, loss.Index, loss.Term, &Stamp{Counter: 1}
	}
}
