package replica

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// No one disk tells a salvage where the committed log ends. A disk learns that an entry is committed only with a later
// write, and damage may cut its log short. So the salvage gathers the entries that any replica has left, and the end
// of the log that each has synced in each term, and counts as committed:
//
//   - what one of those logs holds up to its own commit index, and
//   - what a majority of the voters held before a leader without it could have been elected.
//
// Any other entry may be a deposed leader's, whose IDs the group has closed since, and must never be applied.
//
// A promise that the anchors hold counts as such a log, so it stands in for a disk that is lost.
//
// Any disk may be an old snapshot. So only what a disk shows counts for an entry, and never what it does not show.
// See journal/bugs/salvage-omits-commit-before-a-vote.md.

// SurvivingLogs is what a group's replicas have left after an entry that is known to be committed.
type SurvivingLogs struct {
	after   uint64
	pieces  pieces
	logs    []pastLog
	changes []*pb.Transfer_Entry // These are the pieces that change the members, oldest first.
}

// pastLog is a log that a replica once had.
type pastLog struct {
	*pb.Promise
	durable   bool           // It was synced to a disk.
	replaced  bool           // Later writes may have replaced its last entries, which are then among no pieces.
	anchored  bool           // Its replica has gone on from it, whatever the disks show.
	voterSets []*pb.VoterSet // Only a log that a replica has offered has these.
	knownEntries
}

// knownEntries are the pieces that are known to be in a log.
type knownEntries struct {
	entries map[uint64]*pb.Transfer_Entry // These are keyed by index.
	terms   map[uint64]bool
}

func (k knownEntries) holds(e *pb.Transfer_Entry) bool { return k.entries[e.Index] == e }

// NewSurvivingLogs starts after a committed entry.
func NewSurvivingLogs(after uint64) *SurvivingLogs {
	return &SurvivingLogs{after: after, pieces: pieces{}}
}

// Add takes a frame of a replica's answer to a request for pieces.
func (rs *SurvivingLogs) Add(frame *pb.Transfer) {
	rs.pieces.add(frame.Pieces)
	log, left := frame.Offer, frame.Remains
	if log == nil {
		return
	}
	end := &pb.Promise{Replica: left.GetReplica(), Term: log.Term, Commit: log.Commit, LastIndex: log.LastIndex, LastTerm: log.LastTerm}
	rs.logs = append(rs.logs, pastLog{Promise: end, durable: left != nil && !left.Joined, voterSets: left.GetVoterSets()})
	for _, p := range left.GetLogs() {
		rs.logs = append(rs.logs, pastLog{Promise: p, durable: true})
	}
	for _, p := range left.GetEnds() {
		rs.logs = append(rs.logs, pastLog{Promise: p, durable: true, replaced: true})
	}
}

// AddAnchored takes a promise that a replica's anchors hold, which may be nil. It was synced to a disk, even if that is lost by now.
func (rs *SurvivingLogs) AddAnchored(p *pb.Promise) {
	if p.GetStamp() != nil { // A first promise comes from the map.
		rs.logs = append(rs.logs, pastLog{Promise: p, durable: true, replaced: true, anchored: true})
	}
}

// Ends returns the ends of the logs that the replicas have had.
func (rs *SurvivingLogs) Ends() (ends []*pb.Promise) {
	for _, log := range rs.logs {
		ends = append(ends, log.Promise)
	}
	return ends
}

// Reached returns the last index of some logs that is beyond a committed entry, and may have been committed too. It returns 0 if there is none.
func Reached(committed store.Point, ends []*pb.Promise) (last uint64) {
	for _, end := range ends {
		if end.GetLastIndex() > committed.Index && end.LastTerm >= committed.Term {
			last = max(last, end.LastIndex)
		}
	}
	return last
}

// Committed returns the unbroken run of committed entries that follows. A replica has recorded as much for those up to an index.
func (rs *SurvivingLogs) Committed() (entries []*pb.Transfer_Entry, recorded uint64) {
	newestFirst := rs.placePieces()
	committed := map[uint64]*pb.Transfer_Entry{}
	for _, log := range rs.logs {
		for index, e := range log.entries {
			if index <= log.Commit {
				committed[index] = e
			}
		}
	}
	recorded = rs.after
	for committed[recorded+1] != nil {
		recorded++
	}
	if last := slices.IndexFunc(newestFirst, func(e *pb.Transfer_Entry) bool { return e.Index > recorded && rs.settles(e) }); last >= 0 {
		maps.Copy(committed, logEndingAt(store.Point{Index: newestFirst[last].Index, Term: newestFirst[last].Term}, newestFirst).entries)
	}
	for e := committed[rs.after+1]; e != nil; e = committed[e.Index+1] {
		entries = append(entries, toTransfer(fromTransfer(e)))
	}
	return entries, recorded
}

// placePieces finds the pieces of each log, and those that change the members. It returns them all, newest first.
func (rs *SurvivingLogs) placePieces() []*pb.Transfer_Entry {
	newestFirst := slices.SortedFunc(maps.Values(rs.pieces), func(a, b *pb.Transfer_Entry) int {
		return cmp.Or(cmp.Compare(b.Index, a.Index), cmp.Compare(b.Term, a.Term))
	})
	byEnd := map[store.Point]knownEntries{}
	for i, log := range rs.logs {
		end := store.Point{Index: log.LastIndex, Term: log.LastTerm}
		if _, found := byEnd[end]; !found {
			byEnd[end] = logEndingAt(end, newestFirst)
		}
		rs.logs[i].knownEntries = byEnd[end]
	}
	rs.changes = slices.DeleteFunc(slices.Clone(newestFirst), func(e *pb.Transfer_Entry) bool { return e.Type == int32(raftpb.EntryNormal) })
	slices.Reverse(rs.changes)
	return newestFirst
}

// logEndingAt returns the pieces that are known to be in a log. It gets past an entry that is missing,
// since an earlier one of the same term was made by the same leader.
func logEndingAt(at store.Point, newestFirst []*pb.Transfer_Entry) knownEntries {
	log := knownEntries{map[uint64]*pb.Transfer_Entry{}, map[uint64]bool{}}
	for _, e := range newestFirst {
		if e.Index <= at.Index && e.Term == at.Term {
			log.entries[e.Index], log.terms[e.Term] = e, true
			at = store.Point{Index: e.Index - 1, Term: cmp.Or(e.PreviousTerm, at.Term)}
		}
	}
	return log
}

// settles reports whether every leader after an entry's own must hold it, so that no other can be decided in its place.
// A majority has to have held it in its own term, which is Raft's rule, or in one of the next terms, if the leader of each
// of those is known to have held it too. That majority votes for no candidate without it from then on.
func (rs *SurvivingLogs) settles(e *pb.Transfer_Entry) bool {
	if rs.anyLog(func(log pastLog) bool { return log.LastTerm > e.Term && !log.holds(e) && !log.replaced }) {
		return false // Even a majority's writes may have been in vain, if one was never anchored.
	}
	term := e.Term
	for rs.anyLog(func(log pastLog) bool { return log.holds(e) && log.terms[term+1] }) {
		term++
	}
	heldInTime := func(log pastLog) bool { return log.holds(e) && log.Term <= term && !rs.gaveUp(log, e) }
	return rs.anyLog(func(offered pastLog) bool {
		return slices.ContainsFunc(rs.deciders(offered, e), func(set *pb.VoterSet) bool { return rs.majority(set, heldInTime) })
	})
}

// gaveUp reports whether a replica lacked an entry at some time after it had a log. A repair may drop a write that was never anchored.
// So may a replica that has gone on in a later term, on a disk that is lost, unless its log of that term is known to hold the entry.
func (rs *SurvivingLogs) gaveUp(held pastLog, e *pb.Transfer_Entry) bool {
	return rs.anyLog(func(log pastLog) bool {
		endsBefore := cmp.Or(cmp.Compare(log.LastTerm, e.Term), cmp.Compare(log.LastIndex, e.Index)) < 0
		mayLack := log.anchored && log.LastTerm > e.Term && !log.holds(e) && log.Stamp.Incarnation != held.Stamp.GetIncarnation()
		return (endsBefore || mayLack) && log.Replica == held.Replica && log.Stamp.Compare(held.Stamp) > 0
	})
}

// deciders returns the sets of voters of which any one can commit an entry, as far as an offered log tells. A change of the
// members takes effect once it is committed, and only one is under way at a time. So those are the voters before the last change
// that precedes the entry, and those after it, if that change was committed by the end of the entry's term.
func (rs *SurvivingLogs) deciders(offered pastLog, e *pb.Transfer_Entry) []*pb.VoterSet {
	agreed := max(offered.Commit, rs.after) // The offered log has to be the committed one up to this index.
	if len(offered.voterSets) == 0 || agreed >= e.Index || offered.Commit < agreed && !offered.holds(e) {
		return nil
	}
	sets := votersThrough(offered.voterSets, agreed)
	for _, change := range rs.changes {
		if agreed < change.Index && change.Index < e.Index && rs.anyLog(func(log pastLog) bool { return log.holds(e) && log.holds(change) }) {
			sets = appendChanges(sets, fromTransfer(change))
		}
	}
	if len(sets) == 1 {
		return sets
	}
	before, after := sets[len(sets)-2], sets[len(sets)-1]
	if rs.changedBy(e.Term, before, after) {
		return []*pb.VoterSet{before, after}
	}
	return []*pb.VoterSet{before}
}

// changedBy reports whether a change of the voters is known to have been committed in a term, or in an earlier one.
func (rs *SurvivingLogs) changedBy(term uint64, before, after *pb.VoterSet) bool {
	for t := after.Term; t <= term; t++ {
		if rs.majority(before, func(log pastLog) bool { return log.Term == t && log.LastTerm == t && log.LastIndex >= after.Index }) {
			return true
		}
	}
	return rs.anyLog(func(log pastLog) bool { return log.Term <= term && log.Commit >= after.Index })
}

// majority reports whether most of some voters have each synced a log that fits.
func (rs *SurvivingLogs) majority(set *pb.VoterSet, fits func(pastLog) bool) bool {
	return isQuorum(set.Voters, set.Swap, func(voter uint64) bool {
		return rs.anyLog(func(log pastLog) bool { return log.Replica == voter && log.durable && fits(log) })
	})
}

func (rs *SurvivingLogs) anyLog(fits func(pastLog) bool) bool {
	return slices.ContainsFunc(rs.logs, fits)
}
