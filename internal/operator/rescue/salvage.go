package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// A salvage reads every copy of a shard: each replica's store, the damaged ones that it has put aside, and those of former replicas. It takes
// the one that reaches furthest, adds the committed entries that any log has beyond it (replica/surviving_logs.go), and gets
// contents that are damaged there from the others (mender.go). It names each copy that it could not read.

// maxAsides bounds how many stores one replica is asked for, besides its own.
const maxAsides = 16

// String names the copy.
func (o offer) String() string {
	if o.Aside >= pb.FirstKept {
		return o.node.Name + "'s store of a former replica"
	} else if o.Aside != 0 {
		return o.node.Name + "'s store that is aside"
	}
	return o.node.Name
}

// withAsides adds, to the replicas' offers, those of their stores that are aside, and what any node has left of former replicas.
func (a *Admin) withAsides(ctx context.Context, v view, shard *pb.ShardInfo, offers []offer) []offer {
	offers = slices.Clone(offers)
	for _, node := range v.Map.Nodes {
		offered := slices.ContainsFunc(offers, func(o offer) bool { return o.node.Id == node.Id })
		if !offered && !v.answers(node.Id) && !a.reaches(ctx, node) {
			continue
		}
		if !offered && shard.MemberOn(node.Id) == nil { // A node that waits for its anchors has yet to delete a replica that has moved.
			own := a.offersFrom(ctx, node, shard.Id, 0, 1, false)
			offers, offered = append(offers, own...), len(own) > 0
		}
		offers = append(offers, a.offersFrom(ctx, node, shard.Id, 1, maxAsides, offered)...)
		offers = append(offers, a.offersFrom(ctx, node, shard.Id, pb.FirstKept, maxAsides, offered)...)
	}
	for _, node := range a.removed {
		offers = append(offers, a.offersFrom(ctx, node, shard.Id, 0, 1, false)...)
		offers = append(offers, a.offersFrom(ctx, node, shard.Id, 1, maxAsides, false)...)
		offers = append(offers, a.offersFrom(ctx, node, shard.Id, pb.FirstKept, maxAsides, true)...)
	}
	// An empty store of a former replica must not stand in for members that are silent.
	offers = slices.DeleteFunc(offers, func(o offer) bool {
		return o.LastIndex == 0 && o.Unreadable == "" && (o.Aside >= pb.FirstKept || shard.MemberOn(o.node.Id) == nil)
	})
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.Commit, a.Commit) })
	return offers
}

// reaches reports whether the admin can reach a node that its peers can't. It spends no second time-out on one that it has failed to.
func (a *Admin) reaches(ctx context.Context, node *pb.NodeInfo) bool {
	if a.unreached[node.Id] != nil {
		return false
	}
	p, err := a.dial(ctx, node, pb.Hello_TRANSFER)
	if a.unreached[node.Id] = err; err != nil {
		a.Progress(node.Name + " can't be reached")
		return false
	}
	p.close()
	return true
}

// offersFrom asks a node for its stores of a shard, by a run of their numbers. One that it is slow to offer counts as unreadable,
// and so does any other failure, if it is expected to answer.
func (a *Admin) offersFrom(ctx context.Context, node *pb.NodeInfo, shard, first, count uint32, expected bool) (offers []offer) {
	for aside := first; aside < first+count; aside++ {
		asked := a.Runtime.Elapsed()
		p, log, err := a.ask(ctx, node, &pb.TransferRequest{Promise: committedTo(shard, math.MaxUint64), Aside: aside})
		if err != nil { // A node that has no more of them closes the connection at once.
			if expected && !errors.Is(err, io.EOF) || a.Runtime.Elapsed()-asked > frameTimeout/2*a.election {
				offers = append(offers, offer{node, &pb.Offer{Aside: aside, Unreadable: "it does not answer: " + err.Error()}})
			}
			break
		}
		p.close()
		offers = append(offers, offer{node, log})
	}
	return offers
}

// silent names the replicas that have made no offer, each with the reason.
func (a *Admin) silent(v view, shard *pb.ShardInfo, offers []offer) (causes []string) {
	for _, m := range shard.Members {
		if !slices.ContainsFunc(offers, func(o offer) bool { return o.node.Id == m.Node && o.Aside == 0 }) {
			problem := cmp.Or(v.replica(m.Node, shard.Id).GetProblem(), pb.ByID(v.Nodes, m.Node).GetProblem(), "it sends nothing")
			if err := a.unreached[m.Node]; err != nil && v.answers(m.Node) {
				problem = "it runs, but this machine can't reach it: " + err.Error()
			}
			causes = append(causes, link.Printable(v.Map.Node(m.Node).GetName()+": "+problem))
		}
	}
	return causes
}

// unopened names the silent replicas, and the stores that do not open.
func (a *Admin) unopened(v view, shard *pb.ShardInfo, copies []offer) []string {
	unread := a.silent(v, shard, copies)
	for _, o := range copies {
		if o.Unreadable != "" {
			unread = append(unread, link.Printable(fmt.Sprintf("%s: %s", o, o.Unreadable)))
		}
	}
	return unread
}

// unreadableError means that a salvage has given up on a shard.
type unreadableError struct{ error }

// search is the salvage of a shard that has no leader.
type search struct {
	*copier
	silences, failures int // These count the looks at which no copy was offered, and those at which none could be read.
}

// salvage saves the best that is on offer at one look. It fails with a sourceError as long as another look may help.
func (s *search) salvage(ctx context.Context, now view, offers []offer) (saved *pb.Part, err error) {
	shard := now.Map.Shard(s.part.Shard.Id)
	s.Progress(fmt.Sprintf("shard %d: comparing its copies", shard.Id))
	copies := s.withAsides(ctx, now, shard, offers)
	if len(copies) > 0 {
		saved, err = s.bestOf(ctx, now, copies, s.failures >= silentLooks)
		if err == nil && saved.Log.LastIndex == 0 && shard.Loss != nil {
			return s.salvageUnseeded(ctx, now, saved)
		}
		if s.failures++; !errors.As(err, new(sourceError)) || s.failures < 2*silentLooks {
			return saved, err
		}
	} else {
		err = sourceError{fmt.Errorf("no replica of it offers a log (%s)", strings.Join(s.silent(now, shard, nil), "; "))}
		if s.silences++; s.silences < silentLooks {
			return nil, err
		}
	}
	if saved, err := s.salvageLogs(ctx, now, copies); saved != nil || err != nil {
		return saved, err
	}
	saved, unusable, failure := s.salvageAncestor(ctx, now, err)
	if saved != nil || failure != nil {
		return saved, failure
	}
	return nil, unreadableError{fmt.Errorf("%w%s", err, strings.Join(append([]string{""}, unusable...), "; "))}
}

// bestOf saves as much as it can of some copies. It does without one whole copy only once it is time to settle for less.
func (s *search) bestOf(ctx context.Context, now view, copies []offer, settle bool) (*pb.Part, error) {
	saved, err := s.mergeOrPick(ctx, now, copies, settle)
	if last := saved.GetLog().GetLastIndex(); settle && last < copies[0].Commit && last+1 != s.before && (err == nil || errors.As(err, new(sourceError))) {
		if further := s.lastResorts(ctx, now, copies, last); further != nil {
			return further, nil
		} else if s.replaced {
			return s.mergeOrPick(ctx, now, copies, settle)
		}
	}
	return saved, err
}

// lastResorts tries for a part that reaches beyond an entry, with remade heads (remake.go), with holes (holes.go), or with both.
// It returns the one that reaches furthest, or nil if none passes every check. The file may have been replaced either way.
func (s *search) lastResorts(ctx context.Context, now view, copies []offer, beyond uint64) *pb.Part {
	type resort struct{ remakeBeyond, holesBeyond *uint64 }
	try := func(r resort) *pb.Part {
		s.lenders, s.remakeBeyond, s.holesBeyond = copies, r.remakeBeyond, r.holesBeyond
		defer func() { s.lenders, s.remakeBeyond, s.holesBeyond = nil, nil, nil }()
		saved, _ := s.salvageBest(ctx, now, copies, true) // The caller has the failure of a plain copy to report.
		return saved
	}
	var best *pb.Part
	var bestResort resort
	s.replaced = false
	for _, uses := range []struct{ remake, holes bool }{{true, false}, {false, true}, {true, true}} {
		var r resort
		if uses.remake {
			r.remakeBeyond = new(beyond)
		}
		if uses.holes {
			r.holesBeyond = new(beyond)
		}
		if saved := try(r); saved != nil {
			best, bestResort, beyond, s.replaced = saved, r, saved.Log.LastIndex, false
		}
		if beyond >= copies[0].Commit {
			break
		}
	}
	if best != nil && s.replaced {
		return try(bestResort)
	}
	return best
}

// mergeOrPick puts a store together from copies that each have damaged records, once it is time to settle for less than one whole copy.
// Before that, or if no result passes every check, it takes one copy as it is.
func (s *search) mergeOrPick(ctx context.Context, now view, copies []offer, settle bool) (*pb.Part, error) {
	if settle {
		s.lenders = copies
		saved, err := s.salvageBest(ctx, now, copies, true)
		if s.lenders = nil; err == nil {
			return saved, nil
		}
	}
	return s.salvageBest(ctx, now, copies, settle)
}

// salvageBest saves the best of some copies. Only if it may settle for less does it go on to those that end earlier.
func (c *copier) salvageBest(ctx context.Context, now view, copies []offer, settle bool) (*pb.Part, error) {
	shard := now.Map.Shard(c.part.Shard.Id)
	unread := c.unopened(now, shard, copies)
	failure := error(sourceError{fmt.Errorf("no store of it opens (%s)", strings.Join(unread, "; "))})
	var failed []offer
	reasons := map[offer]error{}
	for _, o := range copies {
		if o.Aside != 0 && o.Unreadable != "" || o.Commit < copies[0].Commit && !settle || c.holesBeyond != nil && o.Commit <= *c.holesBeyond {
			continue
		}
		was := c.start.replica(o.node.Id, shard.Id)
		c.part.Current, c.part.Halted = false, was.GetFigures().GetHalted() && o.Commit >= was.GetApplied()
		after := o.Commit
		if c.remakeBeyond != nil {
			after = o.StoreIndex
		}
		remains, logsUnread := c.gatherRemains(ctx, shard.Id, copies, after)
		var end ending
		var saved *pb.Part
		var err error
		if end.entries, end.recorded = remains.Committed(); c.remakeBeyond != nil {
			end.heads, err = c.surveyHeads(ctx, o, end.entries)
		}
		if others := c.newMender(now, shard.Id, copies, o); err == nil && c.lenders != nil {
			saved, err = c.copyMerged(ctx, o, others, end)
		} else if err == nil {
			saved, err = c.copyFrom(ctx, o, o.Commit, others, end)
		}
		if errors.As(err, new(sourceError)) {
			failure, failed, reasons[o] = err, append(failed, o), err
			continue
		} else if err != nil {
			return nil, err
		}
		for _, better := range failed {
			if better.Commit > saved.Log.Commit {
				unread = append(unread, link.Printable(fmt.Sprintf("%v (it reaches entry %d)", reasons[better], better.Commit)))
			}
		}
		saved.Unread = slices.Compact(slices.Sorted(slices.Values(slices.Concat(unread, logsUnread, saved.Unread))))
		saved.Reached = reached(saved, copies, remains.Ends())
		return saved, nil
	}
	return nil, failure
}

// gatherRemains fetches what the replicas have left of their logs after an entry, and names those that fail to send it.
func (c *copier) gatherRemains(ctx context.Context, shard uint32, copies []offer, after uint64) (remains *replica.SurvivingLogs, unread []string) {
	remains = c.newSurvivingLogs(ctx, c.start.Map, shard, copies, after)
	return remains, c.readLogs(ctx, shard, copies, after, remains.Add)
}

// readLogs visits the frames in which the replicas send their entries after an index, and names those that fail to.
func (c *copier) readLogs(ctx context.Context, shard uint32, copies []offer, after uint64, visit func(*pb.Transfer)) (unread []string) {
	fetch := func(o offer) error {
		p, err := c.dial(ctx, o.node, pb.Hello_TRANSFER)
		if err != nil {
			return err
		}
		defer p.close()
		p.Send(&pb.TransferRequest{Promise: committedTo(shard, math.MaxUint64), Applied: after, Pieces: true, Aside: o.Aside})
		for frame := new(pb.Transfer); !frame.End; visit(frame) {
			frame = new(pb.Transfer)
			if err := p.receive(frame); err != nil {
				return err
			}
			c.Progress(fmt.Sprintf("shard %d: reading the log of %s", shard, o))
		}
		return nil
	}
	for _, o := range copies {
		if o.Aside != 0 && o.Aside < pb.FirstKept { // Its replica's own store comes with the same log.
			continue
		}
		if err := fetch(o); err != nil {
			unread = append(unread, link.Printable(fmt.Sprintf("the end of the log of %s: %v", o, err)))
		}
	}
	// A member may have its log, though it has no store to offer. It is named as silent either way.
	for _, m := range c.start.Map.Shard(shard).GetMembers() {
		if c.start.answers(m.Node) && !slices.ContainsFunc(copies, func(o offer) bool { return o.node.Id == m.Node && o.Aside == 0 }) {
			_ = fetch(offer{c.start.Map.Node(m.Node), new(pb.Offer)})
		}
	}
	return unread
}

// reached returns the last entry that a replica has had or promised, if that is beyond a part and may have been committed. Otherwise it returns 0.
func reached(part *pb.Part, copies []offer, ends []*pb.Promise) uint64 {
	if part.Halted {
		return 0
	}
	for _, o := range copies {
		ends = append(ends, o.Unkept)
	}
	return replica.Reached(store.Point{Index: part.Log.LastIndex, Term: part.Log.LastTerm}, ends)
}
