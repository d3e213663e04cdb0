package sim

import "testing"

// Faults take every copy of three versions, and then give one node its old log back, which has them all.
func TestALogThatIsPutBackKeepsTheLastCopyOfContents(t *testing.T) {
	const seed = 242
	s := newSim(t, seed, nil)
	s.readsAll = true
	s.runSeed(seed)
}
