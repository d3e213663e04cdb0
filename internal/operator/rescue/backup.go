package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Scope says what a backup is of.
type Scope struct {
	// Shard is the only one to copy, or 0 for all.
	Shard uint32
	// Salvage takes the best that is left of a shard that does not serve. Otherwise the backup waits for it.
	Salvage bool
}

// Backup copies a committed prefix of each shard's log into an empty directory, while the cluster runs.
// Unless it is salvaged, that holds every verdict that was given before the call.
func (a *Admin) Backup(ctx context.Context, dir host.Dir, scope Scope) (b *pb.Backup, err error) {
	if names, err := dir.List(); err != nil || len(names) > 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s is not empty, and a backup replaces nothing", dir))
	}
	for {
		if b, err = a.copyAll(ctx, dir, scope); err == nil {
			return b, nil
		}
		names, _ := dir.List()
		for _, name := range names {
			_ = dir.Remove(name) // Without a manifest, what is left is no backup.
		}
		if errors.Is(err, errReshaped) {
			err = a.pause(ctx, "the end of a split")
		}
		if err != nil {
			return nil, err
		}
	}
}

var errReshaped = errors.New("the shard was split or replaced while it was copied")

func (a *Admin) copyAll(ctx context.Context, dir host.Dir, scope Scope) (b *pb.Backup, err error) {
	b = &pb.Backup{TakenMs: a.Runtime.Now().UnixMilli(), Rehearsal: a.CA.Rehearsal() != ""}
	v, shards, err := a.ready(ctx, scope)
	if err != nil {
		return nil, err
	}
	b.Map, b.KeyGeneration = v.Map, v.KeyGeneration
	for _, shard := range shards {
		part, err := a.copyShard(ctx, dir, v, shard, scope.Salvage)
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard.Id, err)
		}
		b.Parts = append(b.Parts, part)
		for _, m := range shard.Members {
			b.KeyGeneration = max(b.KeyGeneration, v.replica(m.Node, shard.Id).GetFigures().GetKeyGeneration())
		}
	}
	if v, err = a.lookAt(ctx, shards...); err != nil {
		return nil, err
	}
	b.RootKey = v.Keyring.GetRoot()
	return b, backup.SaveManifest(dir, b)
}

// doubt says why a shard's part might lack verdicts, or nothing.
func (v view) doubt(shard uint32) string {
	switch child := v.Map.UninitializedChild(shard); {
	case !v.shard(shard).GetServing():
		return fmt.Sprintf("shard %d, which does not serve (%q)", shard, v.shard(shard).GetProblem())
	case child != nil:
		return fmt.Sprintf("the split of shard %d", shard)
	case !v.shard(0).GetServing():
		return "the control group, without which the shards are not known for sure"
	}
	return ""
}

// owners returns the shards, each with the range that it owns. A child may own its own before the map says so.
func (v view) owners() (shards []*pb.ShardInfo) {
	for _, s := range v.Map.Shards[1:] {
		if !s.Unborn {
			shards = append(shards, s.CloneVT())
		} else if slices.ContainsFunc(s.Members, func(m *pb.Member) bool { return v.replica(m.Node, s.Id).GetJoined() }) {
			parent := shards[len(shards)-1]
			parent.Origin, parent.Last = parent.AsMade(), s.First-1
			shards = append(shards, s.CloneVT())
		}
	}
	return shards
}

func (a *Admin) ready(ctx context.Context, scope Scope) (view, []*pb.ShardInfo, error) {
	for doubt := ""; ; {
		v, err := a.look(ctx)
		if err != nil && doubt != "" && ctx.Err() != nil {
			return v, nil, fmt.Errorf("%s: %w; --salvage takes what is left", doubt, context.Cause(ctx))
		} else if err != nil {
			return v, nil, err
		}
		shards := v.owners()
		if scope.Shard != 0 { // The shard is taken with the range that an accepted loss would give its successor.
			shards = slices.DeleteFunc(slices.Clone(v.Map.Shards[1:]), func(s *pb.ShardInfo) bool { return s.Id != scope.Shard })
		}
		if len(shards) == 0 {
			return v, nil, fmt.Errorf("there is no shard %d", scope.Shard)
		}
		i := slices.IndexFunc(shards, func(s *pb.ShardInfo) bool { return v.doubt(s.Id) != "" })
		if i < 0 || scope.Salvage {
			return v, shards, nil
		}
		doubt = v.doubt(shards[i].Id)
		if err := a.pause(ctx, doubt); err != nil {
			return v, nil, fmt.Errorf("%w; --salvage takes what is left", err)
		}
	}
}

// lookAt makes sure that shards still have their ranges. A replica need not have the rows of one that it has given up.
func (a *Admin) lookAt(ctx context.Context, shards ...*pb.ShardInfo) (view, error) {
	v, err := a.look(ctx)
	for _, shard := range shards {
		if now := v.GetMap().Shard(shard.Id); err == nil && (now == nil || now.Last < shard.Last) {
			err = errReshaped
		}
	}
	return v, err
}

// offer is what one replica has.
type offer struct {
	node *pb.NodeInfo
	*pb.Offer
}

// committedTo is a promise that a log keeps only if it is committed up to an index.
func committedTo(shard uint32, index uint64) *pb.Promise {
	return &pb.Promise{Shard: shard, LastIndex: index, LastTerm: math.MaxUint64}
}

// ask asks a replica for its log, which it sends only if that keeps the request's promise.
func (a *Admin) ask(ctx context.Context, node *pb.NodeInfo, request *pb.TransferRequest) (*peer, *pb.Offer, error) {
	p, err := a.dial(ctx, node, pb.Hello_TRANSFER)
	if err != nil {
		return nil, nil, err
	}
	p.Send(request)
	var frame pb.Transfer // A node that waits for its anchors has to open its stores first.
	if err = p.receive(&frame); err == nil && frame.Offer == nil {
		err = transport.ErrProtocol
	}
	if err != nil {
		p.close()
		return nil, nil, err
	}
	return p, frame.Offer, nil
}

// offers returns those of the replicas that answer, the most committed first.
func (a *Admin) offers(ctx context.Context, m *pb.ClusterMap, shard *pb.ShardInfo) (offers []offer) {
	for _, member := range shard.Members {
		if p, log, err := a.ask(ctx, m.Node(member.Node), &pb.TransferRequest{Promise: committedTo(shard.Id, math.MaxUint64)}); err == nil {
			p.close()
			offers = append(offers, offer{m.Node(member.Node), log})
		}
	}
	slices.SortStableFunc(offers, func(a, b offer) int { return cmp.Compare(b.Commit, a.Commit) })
	return offers
}

func (a *Admin) copyShard(ctx context.Context, dir host.Dir, v view, shard *pb.ShardInfo, salvage bool) (*pb.Part, error) {
	part := &pb.Part{Cluster: a.CA.Cluster[:], FirstEpoch: v.Map.Settings.FirstEpoch, Shard: shard}
	for now, silent, failures := v, 0, 0; ; {
		offers, failure := a.offers(ctx, now.Map, now.Map.Shard(shard.Id)), errors.New("its leader does not answer")
		// The node that has committed an entry since the backup began knows of all before, if it still leads.
		led := slices.IndexFunc(offers, func(o offer) bool { return o.Leading && o.node.Id == now.shard(shard.Id).GetLeader() })
		if led >= 0 {
			for _, o := range slices.Concat(offers[:led], offers[led+1:], offers[led:led+1]) { // The leader is the busiest, so it comes last.
				part.Current, part.Halted = v.doubt(shard.Id) == "", false
				var saved *pb.Part
				var others *mender
				if salvage {
					others = a.newMender(shard.Id, offers, o)
				}
				if saved, failure = a.copyFrom(ctx, dir, o, part, offers[led].Commit, others); !errors.As(failure, new(sourceError)) {
					return saved, failure
				}
			}
		}
		if salvage {
			offers = a.withAsides(ctx, now, now.Map.Shard(shard.Id), offers)
		}
		if salvage && len(offers) > 0 {
			var saved *pb.Part
			if saved, failure = a.salvageBest(ctx, dir, v, part, offers, failures >= silentLooks); !errors.As(failure, new(sourceError)) {
				return saved, failure
			}
			failures++
		}
		if len(offers) > 0 {
			silent = 0
		} else if silent, failure = silent+1, now.whyNoOffer(shard); salvage && silent >= silentLooks {
			return nil, fmt.Errorf("%w. Bring one back, or go on from an earlier backup", failure)
		}
		host.Sleep(ctx, a.Runtime, a.election)
		var err error
		if now, err = a.lookAt(ctx, shard); err != nil {
			return nil, fmt.Errorf("it can't be copied (%w): %w", failure, err)
		}
	}
}

func (v view) whyNoOffer(shard *pb.ShardInfo) error {
	var causes []string
	for _, m := range shard.Members {
		problem := cmp.Or(v.replica(m.Node, shard.Id).GetProblem(), pb.ByID(v.Nodes, m.Node).GetProblem(), "it sends nothing")
		causes = append(causes, v.Map.Node(m.Node).GetName()+": "+problem)
	}
	return fmt.Errorf("no replica of it offers a log (%s)", link.Printable(strings.Join(causes, "; ")))
}

// sourceError is one replica's failure. Another may do.
type sourceError struct{ error }

// copyFrom saves a replica's log as far as it is known to be committed. An entry beyond that may have been replaced
// by one that closed its IDs, and must never be applied. Damaged contents fail the copy, unless there are others to mend them with.
func (a *Admin) copyFrom(ctx context.Context, dir host.Dir, source offer, part *pb.Part, committed uint64, others *mender) (*pb.Part, error) {
	failed := func(err error) error { return sourceError{fmt.Errorf("%s: %w", source, err)} }
	request := &pb.TransferRequest{Promise: committedTo(part.Shard.Id, committed), Unhurried: true, Aside: source.Aside, PastDamage: others != nil}
	p, log, err := a.ask(ctx, source.node, request)
	if err != nil {
		return nil, failed(err)
	}
	defer p.close()
	if log.Commit < committed {
		return nil, failed(errors.New("it is behind"))
	}
	// The term of the last entry is in the manifest only, since it is not known yet.
	part.Log = &pb.Offer{Commit: log.Commit, LastIndex: log.Commit, StoreIndex: log.StoreIndex, StoreTerm: log.StoreTerm}
	term, size, values := log.StoreTerm, 0, map[string][]byte{}
	saved, err := backup.SavePart(dir, backup.PartName(part.Shard.Id), part, func(frame *pb.Transfer) error {
		if err := p.receive(frame); err != nil {
			return failed(err)
		}
		switch {
		case frame.Damaged && others == nil:
			return failed(errors.New("its store is damaged; --salvage takes what is left"))
		case frame.Damaged:
			return failed(errors.New("its store is damaged"))
		case others != nil:
			others.mend(ctx, frame.Rows)
			p.alive()
		}
		frame.Entries = slices.DeleteFunc(frame.Entries, func(e *pb.Transfer_Entry) bool { return e.Index > log.Commit })
		for _, e := range frame.Entries {
			term = e.Term
		}
		for _, row := range frame.Rows {
			store.NoteValue(values, row)
		}
		size += p.Received()
		a.Progress(fmt.Sprintf("shard %d: %d MiB from %s", part.Shard.Id, size>>20, source))
		return nil
	})
	if err != nil {
		return nil, err
	}
	if s := ledger.StateIn(values); s != nil && s.Last < part.Shard.Last && s.Heir == 0 {
		return nil, errReshaped
	}
	saved.Log.LastTerm = term
	return saved, nil
}
