package archive

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"sort"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/register"
)

// state is what the pages of a base add up to. These are the rules for which page may come next. The follower and the reader
// both go by them, so the one writes nothing that the other would refuse. A page that is refused changes nothing.
type state struct {
	*pb.ArchiveState
	sizes   sizes
	epoch   uint32
	segment uint64 // The pages are going into the segment with this number.
	// neededMap is the newest version that a node had when it signed one of that segment's records.
	neededMap uint64
	// wanted, unless it is nil, are the only ranges whose pages it takes. The others stay as they began.
	wanted spans
}

var (
	errNotNext      = errors.New("a page does not follow the one before it")
	errLaterEpoch   = errors.New("the cluster has begun a new epoch")
	errEarlierEpoch = errors.New("a node is still in an earlier epoch")
	errOtherControl = errors.New("the cluster's map or access log does not go on from the archive's")
	errMapBehind    = errors.New("it has records, but not the map and the access log that go with them")
)

// next returns a copy that takes the pages of the next segment.
func (s *state) next() *state {
	return &state{ArchiveState: s.CloneVT(), sizes: maps.Clone(s.sizes), epoch: s.epoch, segment: s.segment + 1}
}

func (s *state) add(p page) error {
	if p.control != nil {
		return s.addControl(p.control)
	}
	if !s.wanted.needPage(p) {
		return nil
	}
	if err := s.addRecords(p.records); err != nil {
		return err
	}
	s.sizes[[2]uint64{p.records.Next.GetFirst(), p.records.Next.GetLast()}] += int64(p.size)
	return nil
}

func (s *state) addAll(pages []page) error {
	for _, p := range pages {
		if err := s.add(p); err != nil {
			return err
		}
	}
	return nil
}

// mayEnd reports whether a segment may end here.
func (s *state) mayEnd() bool {
	return s.neededMap == 0 || s.MapVersion != nil && *s.MapVersion >= s.neededMap
}

func (s *state) checkEpoch(epoch uint32) error {
	switch {
	case epoch > s.epoch:
		return errLaterEpoch
	case epoch < s.epoch:
		return errEarlierEpoch
	}
	return nil
}

// controlCall asks for the next page of the control group.
func (s *state) controlCall(confirm bool) *pb.ReadControl {
	return &pb.ReadControl{MapVersion: s.MapVersion, AccessAfter: s.Access.GetNumber(), Confirm: confirm}
}

func (s *state) addControl(p *pb.ControlPage) (err error) {
	if !p.Asked.EqualVT(s.controlCall(p.Asked.GetConfirm())) {
		return errNotNext
	}
	if err := s.checkEpoch(p.Epoch); err != nil {
		return err
	}
	access := s.Access
	for _, change := range p.AccessChanges {
		if _, access, err = register.Follow(access, change); err != nil {
			return errOtherControl
		}
	}
	// A node that is behind may send a map from before some changes that the base has. It is of no use.
	takesMap := p.Map != nil && p.Map.Access.GetNumber() == access.GetNumber()
	if takesMap && !bytes.Equal(p.Map.Access.GetHash(), access.GetHash()) || p.Confirmation != nil && p.MapVersion < s.GetMapVersion() {
		return errOtherControl
	}
	if s.Access = access; takesMap {
		settings := p.Map.Settings
		s.MapVersion, s.MapIn = new(p.Map.Version), s.segment
		s.RetentionMs = cmp.Or(min(settings.GetContentsRetentionMs(), settings.GetHistoryRetentionMs()), settings.GetContentsRetentionMs(), settings.GetHistoryRetentionMs())
	}
	if c := p.Confirmation; c != nil && s.MapVersion != nil && *s.MapVersion == p.MapVersion {
		s.FirstConfirmation, s.Confirmation, s.KeyGeneration = cmp.Or(s.FirstConfirmation, c), c, max(s.KeyGeneration, c.KeyGeneration)
	}
	return nil
}

// recordsCall asks for the next page of a range.
func recordsCall(r *pb.ArchiveState_Range) *pb.ReadRecords {
	return &pb.ReadRecords{From: r.Position, Requests: true, Archive: r.Values}
}

// follows reports whether a page is the next of a range.
func follows(r *pb.ArchiveState_Range, p *pb.RecordPage) bool {
	call := recordsCall(r)
	if call.BeforeEntry = p.Asked.GetBeforeEntry(); p.Asked.EqualVT(call) {
		return true
	}
	// Without the bookmark it may have been read before the range's last pages. Those may be of another history,
	// or may lack the contents of what were still heads at this page's end.
	call.From = positionAt(r.Position, r.Position.Next)
	return p.Asked.EqualVT(call) && len(r.Tag) > 0 && bytes.Equal(p.Archive.GetStartTag(), r.Tag) && (!p.Archive.Cut || r.Checkpoint <= lastEntry(p))
}

// positionAt returns another position of the same range, which has no bookmark.
func positionAt(p *pb.RecordsPosition, next uint64) *pb.RecordsPosition {
	return &pb.RecordsPosition{First: p.First, Last: p.Last, Next: next, Epoch: p.Epoch, Shard: p.Shard}
}

// rangeAt returns the place of the range that has a hash.
func rangeAt(s *pb.ArchiveState, hash uint64) int {
	return sort.Search(len(s.Ranges)-1, func(i int) bool { return s.Ranges[i].Position.Last >= hash })
}

// rangesIn returns those that share a hash with a position's.
func rangesIn(s *pb.ArchiveState, p *pb.RecordsPosition) []*pb.ArchiveState_Range {
	return s.Ranges[rangeAt(s, p.First) : rangeAt(s, p.Last)+1]
}

// addRecords replaces a range, and changes none in place. The hashes that the shard does not own go on from where that range stood.
func (s *state) addRecords(p *pb.RecordPage) error {
	i := rangeAt(s.ArchiveState, p.Next.GetFirst())
	old := s.Ranges[i]
	if p.Archive == nil || s.FirstConfirmation == nil || !follows(old, p) {
		return errNotNext
	}
	if err := s.checkEpoch(p.Archive.Epoch); err != nil {
		return err
	}
	if slices.ContainsFunc(p.Gaps, func(gap *pb.RecordPage_Gap) bool {
		return gap.Cause == pb.RecordPage_Gap_REWIND || gap.Cause == pb.RecordPage_Gap_UNCHECKED
	}) {
		return errNotNext
	}
	ranges := []*pb.ArchiveState_Range{{
		Position: p.Next.CloneVT(), Values: p.Archive.Next.CloneVT(), Cut: old.Cut,
		Tag: bytes.Clone(p.Archive.EndTag), Checkpoint: max(old.Checkpoint, p.Archive.Checkpoint),
	}}
	ranges[0].Values.After = strings.Clone(ranges[0].Values.After) // It would keep the whole page in memory.
	if p.Archive.Cut {
		ranges[0].Cut = &pb.ArchiveState_Cut{Shard: p.Next.Shard, Index: lastEntry(p), AskedMs: p.Archive.AskedMs}
	}
	for _, last := range append(slices.Clone(p.LaterEnds), old.Position.Last) {
		if covered := ranges[len(ranges)-1].Position.Last; covered < last && last <= old.Position.Last {
			rest := old.CloneVT()
			rest.Position.First, rest.Position.Last = covered+1, last
			ranges = append(ranges, rest)
		}
	}
	for _, v := range p.Archive.Values {
		s.KeyGeneration = max(s.KeyGeneration, ledger.StateIn(map[string][]byte{v.Name: v.Data}).GetKeyring().GetActive())
	}
	s.Ranges, s.neededMap = slices.Replace(s.Ranges, i, i+1, ranges...), max(s.neededMap, p.Archive.MapVersion)
	s.HasGap = s.HasGap || old.Cut != nil && len(p.Gaps) > 0
	return nil
}

// lastEntry is the index of the one with which a cut ends.
func lastEntry(cut *pb.RecordPage) uint64 { return cut.Next.Next/store.MaxRecords - 1 }

// countCuts returns how many ranges have one.
func countCuts(s *pb.ArchiveState) (count int) {
	for _, r := range s.Ranges {
		if r.Cut != nil {
			count++
		}
	}
	return count
}

// wholeUntil is the time, in milliseconds, before which a base has all that was decided. It is 0 while a range has no cut.
func wholeUntil(s *pb.ArchiveState) int64 {
	millis := s.Confirmation.GetAskedMs()
	for _, r := range s.Ranges {
		millis = min(millis, r.Cut.GetAskedMs())
	}
	return millis
}

// cutEnd is the position that follows a range's last cut.
func cutEnd(r *pb.ArchiveState_Range) uint64 { return (r.Cut.GetIndex() + 1) * store.MaxRecords }
