package rescue

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Only a child's own leader ends its split, and a child that is lost will never have one. So the admin who accepts
// that loss ends the split instead. From then on the parent may drop its rows of the child's range, which can be
// the last copy. The backup therefore has to have all of them.

func endOfSplit(m *pb.ClusterMap, child *pb.ShardInfo) *pb.MapChange {
	return &pb.MapChange{IfVersion: &m.Version, Settle: &pb.MapChange_Settle{Shard: child.Id, Version: child.Version}}
}

// spareChild keeps a child from being lost with its parent, if the plan's source has its log. That shows that it had been given its range.
// It returns the parent as the plan will replace it.
func (p *Plan) spareChild(m *pb.ClusterMap, parent *pb.ShardInfo) *pb.ShardInfo {
	child := m.Shard(p.Child)
	if own := partFor(p.Backup, child); own == nil || own.LogOf().Id != child.Id || own.Log.LastIndex == 0 {
		return parent
	}
	p.Child, p.SparedChild, p.endSplit = 0, child.Id, endOfSplit(m, child)
	parent = parent.CloneVT()
	parent.Origin, parent.Last = parent.AsMade(), child.First-1
	return parent
}

// checkUnborn makes sure that a shard's parent has given it its range, and has nothing of that which a plan's part lacks.
func (a *Admin) checkUnborn(ctx context.Context, v view, child *pb.ShardInfo, p *Plan) error {
	parent := v.Map.Shard(child.Parent)
	lacks, err := a.parentHasLater(ctx, v, child, p.Part.Log.LastIndex)
	if err != nil {
		return err
	}
	if gaps := p.Census.Gaps; !lacks && len(gaps) > 0 {
		f := newFiller(p.Part, gaps)
		a.newCopier(nil, v, child.Id, child).searchAncestor(ctx, v, parent, gaps, f) // It writes no file.
		lacks = len(f.found) > 0
	}
	if lacks {
		return fmt.Errorf("shard %[1]d has data of shard %[2]d that the backup lacks, and may drop it once that split has ended. "+
			"Go on from `backup create DIR --shard %[2]d --salvage`, or if that lacks it too, from `backup create DIR --shard %[1]d --salvage`", parent.Id, child.Id)
	}
	return context.Cause(ctx)
}

// parentHasLater reports whether a parent has changed the range that it gave to a child after an entry.
func (a *Admin) parentHasLater(ctx context.Context, v view, child *pb.ShardInfo, index uint64) (bool, error) {
	failure := errors.New("none of its parent's replicas says that it has given the range up")
	for _, m := range v.Map.Shard(child.Parent).Members {
		node := v.Map.Node(m.Node)
		p, log, err := a.ask(ctx, node, &pb.TransferRequest{
			Promise: &pb.Promise{Shard: child.Id, Parent: child.Parent}, Applied: index, PastDamage: true,
			Heir: &pb.ShardInfo{Id: child.Id, First: child.First, Last: child.Last},
		})
		if err != nil {
			continue
		}
		later := false
		for frame := new(pb.Transfer); log.Bequest && index < log.LastIndex && !frame.End && !later && err == nil; {
			frame.Reset()
			if err = p.receive(frame); frame.Damaged {
				err = errors.New("its store is damaged")
			}
			later = slices.ContainsFunc(frame.Rows, store.IsOfObject)
			a.Progress(fmt.Sprintf("shard %d: comparing the backup with shard %d", child.Id, child.Parent))
		}
		if p.close(); later || log.Bequest && err == nil {
			return later, nil
		} else if err != nil {
			failure = fmt.Errorf("the backup can't be compared with what %s has of it (%w), so go on from `backup create DIR --shard %d --salvage`", node.Name, err, child.Id)
		}
	}
	return false, fmt.Errorf("shard %d is still being split from shard %d: %w", child.Id, child.Parent, failure)
}
