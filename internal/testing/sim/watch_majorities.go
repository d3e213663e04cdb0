package sim

import (
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// acknowledgement is an anchor's answer to a write, with what the anchor had said of its life by then.
type acknowledgement struct {
	place  int
	record *pb.Record
	life   *pb.AnchorLife
}

// outranks reports whether one answer shows that another's life has ended.
func (a acknowledgement) outranks(other acknowledgement) bool {
	return other.place < len(a.life.GetRanks()) && a.life.Ranks[other.place] > other.life.GetRank()
}

// newestAnchored returns the newest record that a majority has acknowledged in answers of which none outranks another, or nil.
// It shares no code with the node, and tries every choice of answers.
func newestAnchored(all []acknowledgement, anchors int) (newest *pb.Record) {
	for _, candidate := range all {
		version := candidate.record.Version
		if version.Compare(newest.GetVersion()) <= 0 {
			continue
		}
		var earliest []acknowledgement // A life's earliest answer knows of the fewest ranks.
		for _, a := range all {
			same := func(b acknowledgement) bool { return a.place == b.place && a.life.GetRank() == b.life.GetRank() }
			if a.record.Version.Compare(version) >= 0 && !slices.ContainsFunc(earliest, same) {
				earliest = append(earliest, a)
			}
		}
		if compatible(earliest, anchors/2+1) {
			newest = candidate.record
		}
	}
	return newest
}

// compatible reports whether so many of the answers come from different places, and none of those outranks another.
func compatible(answers []acknowledgement, needed int) bool {
	if needed == 0 || len(answers) < needed {
		return needed == 0
	}
	first := answers[0]
	beside := slices.DeleteFunc(slices.Clone(answers[1:]), func(a acknowledgement) bool {
		return a.place == first.place || a.outranks(first) || first.outranks(a)
	})
	return compatible(beside, needed-1) || compatible(answers[1:], needed)
}
