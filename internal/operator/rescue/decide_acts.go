package rescue

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// This file reads losses from the acts in an access log, for a record that lacks their cuts: one of release 0.5's files,
// or one that release 0.6 has begun after the loss.

// span is a shard's range, as far as the acts tell it. A split halves a range, but no act says whether it ended or was cancelled.
type span struct {
	// root is the shard of the first moment that this one has come from.
	root *pb.ShardInfo
	// The shard has the range from first to last, unless it is vague. It may then have any part of that.
	first, last uint64
	vague       bool
	// mayHave are the children whose ranges it may have kept.
	mayHave []*span
	// made is set once an act shows that a child has come to be, and so has taken its range from its parent.
	made bool
}

// unsure returns the ranges that the shard may or may not have.
func (s *span) unsure() (spans []*span) {
	if s.vague {
		spans = append(spans, s)
	}
	for _, child := range s.mayHave {
		if !child.made || child.vague {
			spans = append(spans, child)
		}
	}
	return spans
}

// split takes the upper half of the range from a shard, and returns the child.
func (s *span) split() *span {
	child := &span{root: s.root, first: s.first, last: s.last}
	if unsure := s.unsure(); len(unsure) > 0 {
		for _, other := range unsure {
			child.last = max(child.last, other.last)
		}
		s.vague, child.vague = true, true
		return child
	}
	child.first = s.last - (s.last-s.first-1)/2
	s.last, s.mayHave = child.first-1, append(s.mayHave, child)
	return child
}

// losses follows one cluster's shards from some moment on.
type losses struct {
	// shards has the range of each, by ID.
	shards map[uint32]*span
	// held has the cuts of the heirs that are not known to have been released, and heldFor their ranges as of their losses.
	held    map[uint32]*pb.HistoryCut
	heldFor map[uint32]span
	// first is the ID of the first later shard, and known is above that of every heir that some evidence describes.
	first, known uint32
	// released are the heirs that have served, with their cuts.
	released []*pb.HistoryCut
}

func newLosses() *losses {
	return &losses{shards: map[uint32]*span{}, held: map[uint32]*pb.HistoryCut{}, heldFor: map[uint32]span{}}
}

// follow takes one of the access log's acts.
func (l *losses) follow(act *pb.Act) {
	id, _ := strconv.ParseUint(act.Subject, 10, 32) // Any other subject gives 0, which is no shard with objects.
	subject, made := uint32(id), uint32(detailOf(act, "new_shard", 0))
	switch shard := l.shards[subject]; {
	case shard == nil || made != 0 && made < l.first: // That act came before the moment.
	case act.Kind == "split_shard":
		parent := *shard // Its own parent, and its loss, keep the range that it was made with.
		parent.mayHave = slices.Clip(parent.mayHave)
		shard.made = true
		l.shards[subject], l.shards[made] = &parent, parent.split()
	case act.Kind == "accepted_loss":
		shard.made = true
		cut := &pb.HistoryCut{Heir: made, Shard: uint32(detailOf(act, "log_of_shard", id)), Index: detailOf(act, "last_entry_kept", 0)}
		if earlier := l.held[cut.Shard]; earlier != nil && cut.Index > 0 {
			cut.Shard, cut.Index = earlier.Shard, earlier.Index
		}
		delete(l.held, subject) // Any release of it came before this act.
		l.shards[made], l.held[made], l.heldFor[made], l.known = new(*shard), cut, *shard, max(l.known, made+1)
	case act.Kind == "released_shard" && l.held[subject] != nil:
		l.release(subject)
	}
}

func (l *losses) release(heir uint32) {
	l.released = append(l.released, l.held[heir])
	delete(l.held, heir)
}

// cuts gives each released heir's cut its range, once all acts have been followed. Some more heirs may or may not have been released.
func (l *losses) cuts(mayBeReleased []*pb.HistoryCut) (cuts laterCuts) {
	for _, cut := range slices.Concat(l.released, mayBeReleased) {
		lost, fromAct := l.heldFor[cut.Heir]
		if !fromAct {
			lost = span{root: l.shards[cut.Heir].root, first: cut.First, last: cut.Last}
		}
		unsure := lost.unsure()
		switch {
		case lost.vague:
		case slices.Contains(mayBeReleased, cut):
			unsure = append(unsure, &lost)
		default:
			cuts.known = append(cuts.known, lost.cut(cut)...)
		}
		for _, s := range unsure {
			cuts.unsure = append(cuts.unsure, s.cut(cut)...)
			cuts.reasons = append(cuts.reasons, fmt.Sprintf("only the admin log tells of the loss that made shard %d", cut.Heir))
		}
	}
	return cuts
}

// cut returns a loss's cut for a range. Release 0.4 did not say whose log a loss went on from, so its index counts for the first shard too.
func (s *span) cut(loss *pb.HistoryCut) History {
	h := History{{Heir: loss.Heir, First: s.first, Last: s.last, Shard: loss.Shard, Index: loss.Index}}
	if s.root.Id < loss.Shard && !s.root.Unborn {
		h = append(h, &pb.HistoryCut{Heir: s.root.Id + 1, First: s.first, Last: s.last, Shard: s.root.Id, Index: loss.Index})
	}
	return h
}

// detailOf returns one of an act's numbers, or a default if it lacks that.
func detailOf(act *pb.Act, name string, otherwise uint64) uint64 {
	for _, detail := range act.Details {
		if number, err := strconv.ParseUint(string(detail.Data), 10, 64); detail.Name == name && err == nil {
			return number
		}
	}
	return otherwise
}

// actsOf returns the acts that the record's access log has of one cluster.
func (d *decision) actsOf(tag string) []*pb.Act {
	var first []*pb.Act
	byTag, current := map[string][]*pb.Act{}, ""
	for _, encoded := range d.served.Log {
		change := new(pb.AccessChange)
		_ = change.UnmarshalVT(encoded) // The record has verified it.
		restored := change.Event == pb.AccessChange_RESTORE || change.Event == pb.AccessChange_UNPROVEN_RESTORE
		if restored && len(change.Machines.GetNodes()) > 0 {
			current = tagIn(change.Machines.Nodes[0].Name)
			byTag[current] = nil
		}
		if current == "" {
			first = append(first, change.Acts...)
		} else {
			byTag[current] = append(byTag[current], change.Acts...)
		}
	}
	if acts, found := byTag[tag]; found || tag != d.Source.Map.RestoreTag() {
		return acts
	}
	return first // The log began in the source's cluster.
}
