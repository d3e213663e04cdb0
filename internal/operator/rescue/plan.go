package rescue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Plan is a loss that has yet to be accepted, with all that is known of what is missing.
type Plan struct {
	Shard    uint32
	Problem  string // This says why the shard does not serve.
	Child    uint32 // This shard is being split from it, and is lost with it. It is 0 if there is none.
	Parent   uint32 // It was split from this shard, whose log has gone on with other entries. It is 0 if there is none.
	Replicas []Replica
	Backup   *pb.Backup
	// Stored is the backup's part, and Part is as much of it as is proven. The new epoch starts from that.
	Stored, Part *pb.Part
	Census       Census
	// Unsigned says why nothing shows that the source is genuine, or is empty. The caller sets it, and the token then confirms it.
	Unsigned string
	// SparedChild is being split from it too, but the source has its log. Its split is ended, and its own loss is left to be accepted next.
	SparedChild uint32
	// Promised is the last entry that any replica is known to have acknowledged.
	Promised uint64
	// Unborn is set if the shard's split has not ended. A part of its parent then counts entries that are not its own.
	Unborn bool
	// Begun is set if the loss has been accepted, and only the rest remains to be done.
	Begun bool

	// refusing is set if the shard has halted, or its replicas still agree on entries in which they refuse every request.
	refusing bool
	// unkept is the last entry that a replica has promised, and does not offer. Unlike Promised, it does not grow with the log of a leader that has no majority.
	unkept uint64

	source  Source
	planned *pb.ClusterMap // The changes are made for this map.
	change  *pb.MapChange
	// endSplit has to come before that change if the map still calls the shard or a spared child unborn (unborn.go). Otherwise it is nil.
	endSplit *pb.MapChange
	copied   map[uint32]uint64 // This holds the bytes that each new replica last had.
}

// successor returns the shard that has replaced one, or nil.
func successor(m *pb.ClusterMap, lost uint32) *pb.ShardInfo {
	if i := slices.IndexFunc(m.Shards, func(s *pb.ShardInfo) bool { return s.Loss.GetLost() == lost }); lost != control.Group && i >= 0 {
		return m.Shards[i]
	}
	return nil
}

// Assess verifies a backup, and says what would be lost if a shard went on from it. It changes nothing.
func (a *Admin) Assess(ctx context.Context, shard uint32, from Source) (*Plan, error) {
	b, err := from.Load()
	if err != nil {
		return nil, err
	}
	return a.assess(ctx, &Plan{Shard: shard, Backup: b, source: from})
}

// assess makes a plan afresh, for the shard and the backup of an earlier one. The part that that has verified is not read again.
func (a *Admin) assess(ctx context.Context, earlier *Plan) (*Plan, error) {
	shard, b := earlier.Shard, earlier.Backup
	v, err := a.look(ctx)
	if err != nil {
		return nil, err
	}
	lost, newShard := v.Map.Shard(shard), successor(v.Map, shard)
	if err := v.checkLost(shard); err != nil {
		return nil, err
	}
	if lost == nil {
		if b, err = earlier.source.rewind(ctx, b, newShard); err != nil {
			return nil, err
		}
	}
	p := &Plan{Shard: shard, Problem: v.shard(shard).GetProblem(), Child: v.Map.UninitializedChild(shard).GetId(), Parent: lost.GetParent(), Backup: b, Begun: lost == nil, source: earlier.source, planned: v.Map, copied: map[uint32]uint64{}}
	ending := []uint32{shard}
	if p.Child != 0 {
		ending = append(ending, p.Child)
		lost = p.spareChild(v.Map, lost)
	}
	target := cmp.Or(lost, newShard)
	p.Part = partFor(b, target)
	descends := func() error {
		return checkDescent(b, cmp.Or(p.Part, b.Parts[0]), a.CA.Cluster[:], a.CA.Rehearsal() != "", v.Map, target)
	}
	switch err := descends(); {
	case errors.Is(err, errForeign):
		return nil, err
	case p.Part == nil:
		return nil, errUncovered(target)
	case err != nil && p.Part.Unproven() == 0: // Otherwise only a reading shows where the part ends for a new epoch.
		return nil, err
	}
	p.Stored = p.Part
	if p.Stored == earlier.Stored {
		p.Part, p.Census = earlier.Part, earlier.Census
	} else if err := a.verifyPart(ctx, p); err != nil {
		return p, err
	}
	if err := descends(); err != nil {
		return nil, err
	}
	if !p.Census.holds(p.Part, target) {
		return nil, p.source.errUncovered(ctx, target)
	}
	if p.Begun {
		if err := p.checkSource(v, newShard); err != nil || v.shard(newShard.Id).GetServing() {
			return p, err
		}
	}
	if err = v.checkRootKeys(&p.Census); err != nil || p.Begun {
		return p, err
	}
	anchored := a.readAnchors(ctx, v.Map) // This comes first, so that it is ahead of no replica that still has its log.
	offers := a.offers(ctx, v.Map, lost)
	if err := a.mustNotServe(ctx, offers, ending...); err != nil {
		return nil, err
	}
	if lost.Unborn {
		if err := a.checkUnborn(ctx, v, lost, p); err != nil {
			return nil, err
		}
		p.Unborn, p.endSplit = true, endOfSplit(v.Map, lost)
	}
	p.describeReplicas(v, lost, anchored, a.withPredecessors(ctx, v, lost, a.withAsides(ctx, v, lost, offers)))
	p.change, err = replacement(v, lost, p, v.halted(lost))
	return p, err
}

// verifyPart gives a plan the census of its stored part, and the part and the digest of its seed.
func (a *Admin) verifyPart(ctx context.Context, p *Plan) error {
	censuses, err := p.source.Verify(ctx, Pass{Runtime: a.Runtime, Parts: []*pb.Part{p.Stored}, Progress: a.Progress})
	if err != nil {
		return err
	}
	p.Census = censuses[0]
	if !p.seedEdit().Needed() {
		return nil
	}
	seed := seedReader{next: func(*pb.Part, *pb.Transfer) error {
		a.Progress("leaving out the unproven entries")
		return nil
	}}
	err = p.seedEdit().frames(ctx, p.source, seed.visit)
	p.Part, p.Census.Seed = p.Census.Proven(p.Stored), seed.sum
	return err
}

func (p *Plan) seedEdit() SeedEdit { return SeedEdit{Part: p.Stored, Census: &p.Census} }

// checkSource fails unless the shard that has replaced the plan's starts from the plan's source.
func (p *Plan) checkSource(v view, next *pb.ShardInfo) error {
	loss, advice := next.Loss, ""
	serves := v.shard(next.Id).GetServing()
	if !serves {
		advice = fmt.Sprintf(". To go on from this backup, accept the loss of shard %d", next.Id)
	}
	switch {
	case p.Part.LogOf().Id != loss.Shard || p.Part.Log.LastIndex != loss.Index || len(loss.Seed) > 0 && !bytes.Equal(loss.Seed, p.Census.Seed):
		return fmt.Errorf("shard %d has replaced shard %d, from another backup, which ends at entry %d of shard %d%s", next.Id, p.Shard, loss.Index, loss.Shard, advice)
	case len(loss.Seed) == 0 && !serves:
		return fmt.Errorf("shard %d has replaced shard %d, and the earlier release that did so has not recorded from which backup%s", next.Id, p.Shard, advice)
	}
	return nil
}

// checkLost fails if the status shows that the loss of a shard can't be accepted now.
func (v view) checkLost(shard uint32) error {
	switch lost, child := v.Map.Shard(shard), v.Map.UninitializedChild(shard); {
	case !v.shard(control.Group).GetServing():
		return errors.New("the control group does not serve. If it is lost, restore the whole cluster: " +
			"take what is left with `backup create DIR --salvage`, and then see `restore --help`")
	case lost == nil && successor(v.Map, shard) == nil:
		return fmt.Errorf("there is no shard %d", shard)
	case v.shard(shard).GetServing():
		return fmt.Errorf("shard %d serves, so it knows of no loss", shard)
	case lost.GetUnborn() && !v.shard(lost.Parent).GetServing():
		return fmt.Errorf("shard %d is still being split from shard %d, which does not serve either", shard, lost.Parent)
	case child != nil && v.shard(child.Id).GetServing():
		return fmt.Errorf("the split of shard %d is about to end: try again", shard)
	}
	return nil
}

func errUncovered(shard *pb.ShardInfo) error {
	return fmt.Errorf("no part of the backup covers the range of shard %d", shard.Id)
}

// lossOf describes an epoch that starts from a part.
func lossOf(part *pb.Part, epoch, lost uint32) *pb.Loss {
	from := part.LogOf()
	return &pb.Loss{
		Epoch: epoch, Lost: lost, Shard: from.Id, Index: part.Log.LastIndex, Term: part.Log.LastTerm,
		FirstEpoch: part.FirstEpoch, First: from.First, Last: from.AsMade().Last, Earlier: asPast(from.Loss),
	}
}

func replacement(v view, lost *pb.ShardInfo, p *Plan, halted bool) (*pb.MapChange, error) {
	m := v.Map
	epoch, _ := control.LatestLoss(m)
	backedUp, _ := control.LatestLoss(p.Backup.Map)
	loss := lossOf(p.Part, max(epoch, backedUp, v.haltingEpoch(p.Part.Cluster, lost))+1, lost.Id)
	loss.Seed, loss.RolledBack = p.Census.Seed, halted || p.Backup.KeyGeneration > v.KeyGeneration
	recordReplaced(loss, lost)
	if lost.Loss != nil && control.ReleaseOf(m, lost.Id) == nil { // This epoch has never served, but the one before it still might.
		loss.OldNodes, loss.MovingNodes, loss.DeletedAt = lost.Loss.OldNodes, lost.Loss.MovingNodes, lost.Loss.DeletedAt
		loss.RolledBack = loss.RolledBack || lost.Loss.RolledBack
	} else {
		for _, member := range lost.Members {
			if loss.OldNodes, loss.DeletedAt = append(loss.OldNodes, member.Node), m.Version+1; member.Joining || member.Leaving {
				loss.MovingNodes = append(loss.MovingNodes, member.Node)
			}
		}
	}
	shard := &pb.ShardInfo{Id: control.NextShard(m), First: lost.First, Last: lost.Last, Loss: loss}
	candidates := slices.Clone(loss.OldNodes)
	for _, n := range m.Nodes {
		candidates = append(candidates, n.Id)
	}
	for _, node := range candidates {
		fit := v.answers(node) && pb.ByID(v.Nodes, node).Problem == "" && !m.Node(node).GetLeaving()
		if fit && shard.MemberOn(node) == nil && len(shard.Members) < cmp.Or(int(m.Settings.Replicas), len(lost.Members)) {
			shard.Members = append(shard.Members, &pb.Member{Node: node})
		}
	}
	if len(shard.Members) == 0 {
		return nil, errors.New("no node can take the new replicas")
	}
	change := &pb.MapChange{IfVersion: &m.Version, DropShards: []uint32{lost.Id}, Shards: []*pb.ShardInfo{shard}}
	if p.Child != 0 {
		change.DropShards = append(change.DropShards, p.Child)
	}
	return change, nil
}
