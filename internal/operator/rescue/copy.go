package rescue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// copier writes one shard's file.
type copier struct {
	*Admin
	dir   backup.Place
	name  string
	start view     // This is the cluster when the backup began.
	part  *pb.Part // This is the file's first frame.
	// begun counts the copies that each source has begun to send, and damaged has the nodes whose copy has met damage.
	begun   map[string]int
	damaged map[uint32]bool
	lenders []offer // If there are any, a copy gets past damaged records with theirs.
	lacks   bool    // No store had some contents of the copy that was saved last.
	before  uint64  // If this is not 0, a copy's log ends before this entry, unless its store has it.
	// lastKept is the last hash of which the store that was copied last sends rows. If lentTo is set, nothing beyond that is borrowed.
	lastKept uint64
	lentTo   *uint64
	// If remakeBeyond is set, only a store with damaged heads is copied, and only if the result reaches beyond this entry.
	remakeBeyond *uint64
	// If holesBeyond is set, a copy goes past records that no lender can read either, but only if the result reaches beyond this entry.
	holesBeyond *uint64
	splits      map[uint32]split // The shard's own copies have shown these.
	replaced    bool             // This is set whenever a copy has replaced the file.
}

// newCopier returns one that writes the file of a shard, from the log of that shard or of an ancestor.
func (a *Admin) newCopier(dir backup.Place, start view, shard uint32, from *pb.ShardInfo) *copier {
	part := &pb.Part{Cluster: a.CA.Cluster[:], FirstEpoch: start.Map.Settings.FirstEpoch, Shard: from}
	return &copier{Admin: a, dir: dir, name: backup.PartName(shard), start: start, part: part, begun: map[string]int{}, damaged: map[uint32]bool{}, splits: map[uint32]split{}}
}

// sourceError is one replica's failure. Another may do.
type sourceError struct{ error }

func (o offer) failed(err error) error { return sourceError{fmt.Errorf("%s: %w", o, err)} }

// ending is the committed entries that follow a source's own, from any replica's log.
type ending struct {
	entries  []*pb.Transfer_Entry
	recorded uint64    // No replica has recorded that those after this index are committed.
	heads    *remaking // If this is set, the entries follow the source's store.
}

// copyFrom saves a replica's log as far as it knows that to be committed, and then the rest of an ending. Any other entry may have
// been replaced by one that closed its IDs, and must never be applied. Damaged contents fail the copy, unless there are others to mend them with.
func (c *copier) copyFrom(ctx context.Context, source offer, committed uint64, others *mender, end ending) (*pb.Part, error) {
	part := c.part
	request := &pb.TransferRequest{Promise: committedTo(part.Shard.Id, committed), Unhurried: true, OwnRate: true, Aside: source.Aside, PastDamage: others != nil}
	if source.Bequest {
		request = asHeir(request, part.Shard)
	}
	request.Heartbeats = true
	first, log, err := c.ask(ctx, source.node, request)
	if err != nil {
		return nil, source.failed(err)
	}
	p := &stream{Admin: c.Admin, peer: first, source: source, request: request, log: log, heads: end.heads, lentTo: c.lentTo, scavenges: c.holesBeyond != nil}
	p.lenders = slices.DeleteFunc(slices.Clone(c.lenders), func(o offer) bool { return o == source })
	defer func() { p.close() }()
	if others != nil {
		defer others.hangUp()
	}
	if log.Commit < committed {
		return nil, source.failed(errors.New("it is behind"))
	}
	c.begun[source.String()]++
	before := c.before
	if part.RemadeHeads = end.heads != nil && !end.heads.exact; end.heads != nil {
		if log.Commit, before = log.StoreIndex, end.heads.before; log.StoreIndex != source.StoreIndex {
			return nil, source.failed(errors.New("its store has changed"))
		}
	}
	rest := slices.DeleteFunc(slices.Clone(end.entries), func(e *pb.Transfer_Entry) bool { return e.Index <= log.Commit })
	if before > log.StoreIndex {
		log.Commit, rest = min(log.Commit, before-1), slices.DeleteFunc(rest, func(e *pb.Transfer_Entry) bool { return e.Index >= before })
	}
	last := log.Commit + uint64(len(rest))
	// The term of the last entry is in the manifest only, since it is not known yet.
	part.Log, part.Inferred = &pb.Offer{Commit: last, LastIndex: last, StoreIndex: log.StoreIndex, StoreTerm: log.StoreTerm}, last-min(max(log.Commit, end.recorded), last)
	part.Log.Bequest = log.Bequest // A replica that is seeded with it then adds its founders.
	term, got := log.StoreTerm, reception{copier: c, source: source, stream: p, others: others, commit: log.Commit, values: map[string][]byte{}}
	received, shown := false, newCensus()
	saved, err := backup.SavePart(c.dir, c.name, part, func(frame *pb.Transfer) error {
		if received {
			frame.Entries, rest = rest[:1], rest[1:]
		} else if err := got.receive(ctx, frame); err != nil {
			return err
		}
		received = received || frame.End
		frame.End = received && len(rest) == 0
		for _, e := range frame.Entries {
			term = e.Term
			eachRequest(e, func(request *pb.Request) { shown.noteSplit(request, e.Index) })
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	c.replaced, shown.Values = true, got.values
	maps.Copy(c.splits, shown.splitsOf(part.Shard.Id))
	if err := got.checkRange(saved); err != nil {
		return nil, err
	}
	if part.RemadeHeads && before != 0 {
		saved.Unread = append(saved.Unread, fmt.Sprintf("its log from entry %d on, which names an object whose head is damaged on %s", before, source))
	}
	c.lacks, c.lastKept = others != nil && others.lacks, store.LastKept(got.values, nil)
	saved.Holes, saved.HasMissing = p.holes, got.hasMissing
	saved.Log.LastTerm, saved.Unread = term, slices.Concat(saved.Unread, others.unread(), p.unread())
	progress := func() { c.Progress(fmt.Sprintf("shard %d: marking what is damaged", part.Shard.Id)) }
	if saved, err = markPassedOver(c.dir, c.name, saved, p.passedOver, progress); err != nil || end.heads == nil {
		return saved, err
	}
	return markDoubt(c.dir, c.name, saved, store.DoubtRow(log.StoreIndex, end.heads.gaps, p.holes, append(got.unreadRequests, p.passedOver...)), progress)
}

// reception is what one copy has read from its source so far.
type reception struct {
	*copier
	source offer
	stream *stream
	others *mender // This may be nil.
	commit uint64  // Later entries are left out.

	values         map[string][]byte
	hasMissing     bool
	unreadRequests store.Holes
}

// receive reads the next frame, mends its contents, and keeps to the backup's rate.
func (r *reception) receive(ctx context.Context, frame *pb.Transfer) error {
	if err := r.stream.next(ctx, frame); err != nil {
		return r.source.failed(err)
	}
	switch {
	case frame.Damaged:
		r.damaged[r.source.node.Id] = true
		return r.source.failed(errors.New("its store is damaged"))
	case r.others != nil:
		r.others.mend(ctx, frame.Rows)
	}
	frame.Entries = slices.DeleteFunc(frame.Entries, func(e *pb.Transfer_Entry) bool { return e.Index > r.commit })
	for _, row := range frame.Rows {
		if !holdsRetiredKeys(row) {
			store.NoteValue(r.values, row)
		}
	}
	r.unreadRequests = store.UnreadRequests(r.unreadRequests, frame.Rows)
	r.hasMissing = r.hasMissing || store.HasMissing(frame.Rows)
	if rest := r.traffic.received(r.stream.Received(), r.Runtime.Elapsed()); rest > 0 {
		host.Sleep(ctx, r.Runtime, rest)
	}
	// Copying the same again and again must not put off the time-out for ever.
	repeating := r.begun[r.source.String()] > silentLooks && r.others == nil
	r.repeating.Store(repeating)
	if !repeating {
		r.Progress(r.traffic.String())
	}
	return nil
}

// checkRange compares the hashes that the store's values say it has with those of the part.
func (r *reception) checkRange(saved *pb.Part) error {
	if s := ledger.StateIn(r.values); s != nil && r.part.Shard.Parent != 0 && s.First < r.part.Shard.First {
		return r.source.failed(errors.New("its store is from before the split"))
	} else if s != nil && s.Last < r.part.Shard.Last {
		if s.Heir == 0 {
			return errReshaped
		}
		if r.start.Map.Shard(s.Heir) == nil {
			saved.Unread = append(saved.Unread, fmt.Sprintf("shard %d, which has been split from it, and which the map lacks", s.Heir))
		}
	}
	return nil
}

// saveNothing writes the file of a shard of which nothing could be read.
func (c *copier) saveNothing(cause error) (*pb.Part, error) {
	c.part.Log, c.part.RemadeHeads = new(pb.Offer), false
	saved, err := backup.SavePart(c.dir, c.name, c.part, func(frame *pb.Transfer) error {
		frame.End = true
		return nil
	})
	if err == nil {
		saved.Unread = []string{cause.Error()}
	}
	return saved, err
}
