package check

import (
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"
)

// counter is an object's head as porcupine sees it. An operation's input says whether it is a commit.
var counter = porcupine.Model{
	Init: func() any { return uint64(0) },
	Step: func(state, commit, version any) (bool, any) {
		if commit.(bool) {
			return version == state.(uint64)+1, version
		}
		return version == state, state
	},
}

// The checker's one pass must give the answer of porcupine's search.
func TestOrderAgreesWithPorcupine(t *testing.T) {
	answers := map[bool]int{}
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 0))
		var h History
		var operations []porcupine.Operation
		var version uint64
		for step := range int64(14) {
			// Each call is around its place in the true order, except that a few are moved.
			at := 100 + 10*step
			if r.IntN(8) == 0 {
				at += r.Int64N(120) - 60
			}
			e := Event{Op: Read, Object: "o", Start: at - r.Int64N(25), End: at + r.Int64N(25), Outcome: Answered, Statement: head(version, 0)}
			commit := r.IntN(2) == 0
			if commit {
				version++
				e.Op, e.ID, e.Outcome, e.Statement = Write, id(byte(version)), Committed, receipt(version, 1, 1)
				h.Record(Event{Op: Offer, Object: "o", ID: e.ID, Start: e.Start})
			}
			h.Record(e)
			operations = append(operations, porcupine.Operation{Input: commit, Output: version, Call: e.Start, Return: e.End})
		}
		want, report := porcupine.CheckOperations(counter, operations), h.Check(Options{})
		if got := report.Err() == nil; got != want {
			t.Fatalf("seed %d: porcupine says %v, and the checker %v", seed, want, report.Err())
		}
		answers[want]++
	}
	if answers[true] < 500 || answers[false] < 500 {
		t.Errorf("the histories are one-sided: %v", answers)
	}
}
