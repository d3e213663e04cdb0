// Package quorum holds the rules by which only anchors that remember may vouch. It does no I/O,
// so the anchors, their nodes and the exhaustive search in its tests all run this code.
//
// A set has a fixed number of places. A life is a stretch of time through which the anchor in a place has remembered
// everything, and its rank orders it among the lives of that place.
//
//  1. A life begins cold. Only an admin's word makes it attested, and only once enough peers have stored its rank.
//  2. It becomes warm by copying the state of enough warm or attested lives, each of which has first stored its rank.
//  3. Only a warm life answers nodes, and a node needs a majority of answers.
//  4. Every answer has the ranks that its sender knows. Whoever counts answers drops one that another has outranked.
//
// So if a write counts a life, any later life of that place has copied the write: it has copied from another
// life of that majority, which either had the write by then, or told the writer of the later rank.
// journal/anchors-fill-themselves.md has the variants that are unsafe.
package quorum

// MaxAnchors is the size of the largest set.
const MaxAnchors = 9

// Rank names a life, and orders the lives of one place. No two of them have the same.
type Rank uint64

// Ranks holds the highest rank that is known for each place.
type Ranks [MaxAnchors]Rank

func (r *Ranks) merge(told *Ranks) {
	for place, rank := range told {
		r[place] = max(r[place], rank)
	}
}

// State says whether a life may vouch for what it holds. The numbers are those of pb.AnchorLifeState.
type State uint8

// A life moves only down this list, though it may skip a state.
const (
	Cold      State = iota + 1 // It may have forgotten something.
	Attested                   // An admin has given the word for its disk. Its peers may copy it.
	Warm                       // It has all that was acknowledged in its place. It answers nodes too.
	Outranked                  // It knows of a later life in its place, and is over.
)

// Standing is what a life says of itself with every answer.
type Standing struct {
	Ranks Ranks
	Rank  Rank
	State State
	// Budget is set for an attested life. By the admin's word, no more of the attested lives have forgotten anything.
	Budget uint8
}

// Majority is the number of answers that a node needs.
func Majority(size int) int { return size/2 + 1 }

// Tally counts answers, at most one for each place. The zero value has none.
type Tally struct {
	known Ranks
	votes [MaxAnchors]vote
}

type vote struct {
	rank   Rank
	state  State
	budget uint8
}

// Add takes an answer in place of any earlier one from there, and drops those that are now known to be outranked.
func (t *Tally) Add(place int, answer *Standing) {
	t.votes[place] = vote{answer.Rank, answer.State, answer.Budget}
	t.known.merge(&answer.Ranks)
	for place, v := range t.votes {
		if v.rank < t.known[place] {
			t.votes[place] = vote{}
		}
	}
}

// Counts reports whether a node may count the answer from a place.
func (t *Tally) Counts(place int) bool { return t.votes[place].state == Warm }

// intact is the least number of the answers that come from lives which have forgotten nothing.
func (t *Tally) intact() int {
	var warm, attested, budget int
	for _, v := range t.votes {
		switch v.state {
		case Warm:
			warm++
		case Attested:
			attested, budget = attested+1, max(budget, int(v.budget))
		default:
		}
	}
	return warm + attested - min(attested, budget)
}
