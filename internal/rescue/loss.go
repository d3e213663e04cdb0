package rescue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/anchor"
	"github.com/ledgerlock/ledgerlock/internal/backup"
	"github.com/ledgerlock/ledgerlock/internal/control"
	"github.com/ledgerlock/ledgerlock/internal/host"
	"github.com/ledgerlock/ledgerlock/internal/ledger"
	"github.com/ledgerlock/ledgerlock/internal/link"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// Accepting a loss takes these steps. The map records each, so it can stop anywhere and be run again.
//
//  1. One change of the map deletes the shard's replicas, and gives its range to a new shard, with a new epoch.
//     The new replicas promise the backup's last entry, so they are stale until they have it.
//  2. The backup is sent to one of them, and the others copy that.
//  3. The deletion of a majority of the old replicas is anchored: by their nodes, or in the name of those that are gone.
//  4. Only then are the nodes' clocks read, and the new epoch is released with a floor past them.

// Plan is a loss that has yet to be accepted, with all that is known of what is missing.
type Plan struct {
	Shard    uint32
	Problem  string // why it does not serve
	Child    uint32 // that is being split from it, and is lost with it; or 0
	Replicas []Replica
	Backup   *pb.Backup
	Part     *pb.Part // that the new epoch starts from
	Census   Census
	// Promised is the last entry that any replica is known to have acknowledged.
	Promised uint64
	// Begun is set if the loss has been accepted, and only the rest remains to be done.
	Begun bool

	dir    host.Dir
	change *pb.MapChange
	copied map[uint32]uint64 // the bytes that each new replica last had
}

// Replica is what is known of one of the lost shard's.
type Replica struct {
	Node      string `json:"node"`
	Problem   string `json:"problem,omitempty"`
	Committed uint64 `json:"committed"` // how far its own log is known to be
}

// Token names the plan. An admin repeats it to confirm what was shown.
func (p *Plan) Token() string {
	return fmt.Sprintf("shard-%d-after-%d", p.Shard, p.Part.Log.LastIndex)
}

// successor returns the shard that has replaced one, or nil.
func successor(m *pb.ClusterMap, lost uint32) *pb.ShardInfo {
	if i := slices.IndexFunc(m.Shards, func(s *pb.ShardInfo) bool { return s.Loss.GetLost() == lost }); lost != control.Group && i >= 0 {
		return m.Shards[i]
	}
	return nil
}

// Assess verifies a backup, and says what would be lost if a shard went on from it. It changes nothing.
func (a *Admin) Assess(ctx context.Context, shard uint32, dir host.Dir) (*Plan, error) {
	b, err := Load(dir)
	if err != nil {
		return nil, err
	}
	v, err := a.look(ctx)
	if err != nil {
		return nil, err
	}
	lost, heir := v.Map.Shard(shard), successor(v.Map, shard)
	switch child := v.Map.UnbornChild(shard); {
	case !v.shard(control.Group).GetServing():
		return nil, errors.New("the control group does not serve. If it is lost, restore the whole cluster: " +
			"take what is left with `backup create DIR --salvage`, and then see `restore --help`")
	case lost == nil && heir == nil:
		return nil, fmt.Errorf("there is no shard %d", shard)
	case v.shard(shard).GetServing():
		return nil, fmt.Errorf("shard %d serves, so it knows of no loss", shard)
	case lost.GetUnborn():
		return nil, fmt.Errorf("shard %d is still being split from shard %d", shard, lost.Parent)
	case child != nil && v.shard(child.Id).GetServing():
		return nil, fmt.Errorf("the split of shard %d is about to end: try again", shard)
	}
	p := &Plan{Shard: shard, Problem: v.shard(shard).GetProblem(), Child: v.Map.UnbornChild(shard).GetId(), Backup: b, Begun: lost == nil, dir: dir, copied: map[uint32]uint64{}}
	if p.Part, err = a.partFor(b, v.Map, cmp.Or(lost, heir)); err != nil {
		return nil, err
	}
	if p.Begun && (p.Part.Shard.Id != heir.Loss.Shard || p.Part.Log.LastIndex != heir.Loss.Index) {
		return nil, fmt.Errorf("shard %d has replaced shard %d, from another backup, which ends at entry %d", heir.Id, shard, heir.Loss.Index)
	}
	if p.Census, err = verify(dir, p.Part, func() { a.Progress("verifying the backup") }); err != nil || p.Begun {
		return p, err
	}
	offers := a.offers(ctx, v.Map, lost)
	for _, m := range lost.Members {
		status := v.replica(m.Node, shard)
		r := Replica{Node: v.Map.Node(m.Node).GetName(), Problem: cmp.Or(status.GetProblem(), pb.ByID(v.Nodes, m.Node).GetProblem())}
		if i := slices.IndexFunc(offers, func(o offer) bool { return o.node.Id == m.Node }); i >= 0 {
			r.Committed, p.Promised = offers[i].Commit, max(p.Promised, offers[i].LastIndex, offers[i].Unkept.GetLastIndex())
		}
		if last := p.Part.Log.LastIndex; p.Part.Halted && p.Part.Shard.Id == shard {
			r.Committed, p.Promised = min(r.Committed, last), min(p.Promised, last)
		}
		p.Replicas = append(p.Replicas, r)
	}
	p.change, err = replacement(v, lost, p, v.halted(lost))
	return p, err
}

// partFor returns the part that covers a shard's range: its own, or that of a shard that it came from.
func (a *Admin) partFor(b *pb.Backup, m *pb.ClusterMap, shard *pb.ShardInfo) (*pb.Part, error) {
	for _, part := range b.Parts {
		if !bytes.Equal(part.Cluster, a.CA.Cluster[:]) || part.FirstEpoch != m.Settings.FirstEpoch {
			return nil, errors.New("the backup is of another cluster, or of this one before it was restored")
		}
		if part.Shard.GetFirst() <= shard.First && shard.Last <= part.Shard.GetLast() {
			return part, nil
		}
	}
	return nil, fmt.Errorf("no part of the backup covers the range of shard %d", shard.Id)
}

// lossOf describes an epoch that starts from a part.
func lossOf(part *pb.Part, epoch, lost uint32) *pb.Loss {
	loss := &pb.Loss{
		Epoch: epoch, Lost: lost, Shard: part.Shard.Id, Index: part.Log.LastIndex, Term: part.Log.LastTerm,
		FirstEpoch: part.FirstEpoch, First: part.Shard.First, Last: part.Shard.AsMade().Last,
	}
	if earlier := part.Shard.Loss; earlier != nil {
		loss.Earlier = earlier.CloneVT()
		if loss.Earlier.OldNodes, loss.Earlier.MovingNodes = nil, nil; part.Log.StoreIndex > earlier.Index {
			loss.Earlier.Earlier = nil
		}
	}
	return loss
}

func replacement(v view, lost *pb.ShardInfo, p *Plan, halted bool) (*pb.MapChange, error) {
	m := v.Map
	epoch, _ := control.LatestLoss(m)
	backedUp, _ := control.LatestLoss(p.Backup.Map)
	loss := lossOf(p.Part, max(epoch, backedUp)+1, lost.Id)
	loss.RolledBack = halted || p.Backup.KeyGeneration > v.KeyGeneration
	if lost.Loss != nil && control.ReleaseOf(m, lost.Id) == nil { // it has never served, but the one before it still might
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

// Accept carries a plan out, and returns the new shard once that serves.
func (a *Admin) Accept(ctx context.Context, p *Plan) (*pb.ShardInfo, error) {
	var refused error
	if !p.Begun {
		if _, refused = a.pool.ChangeMap(ctx, p.change); refused != nil && !errors.Is(refused, link.ErrInvalid) {
			return nil, refused
		}
	}
	for silent := map[uint32]int{}; ; {
		v, err := a.look(ctx)
		if err != nil {
			return nil, err
		}
		shard := successor(v.Map, p.Shard)
		var waitingFor string
		switch {
		case !v.shard(control.Group).GetServing():
			waitingFor = "the control group"
		case shard == nil || shard.Loss.Shard != p.Part.Shard.Id || shard.Loss.Index != p.Part.Log.LastIndex:
			return nil, cmp.Or(refused, errors.New("another admin has replaced the shard meanwhile"))
		case v.shard(shard.Id).GetServing():
			return shard, nil
		default:
			waitingFor = fmt.Sprintf("shard %d to serve (%q)", shard.Id, v.shard(shard.Id).GetProblem())
			if err = errors.Join(a.seed(ctx, v, shard, p), a.release(ctx, v, shard, silent)); err != nil {
				waitingFor += ": " + err.Error()
			}
		}
		if err := a.pause(ctx, waitingFor); err != nil {
			return nil, err
		}
	}
}

// seed sends the backup to a new replica, if none has it or is getting it.
func (a *Admin) seed(ctx context.Context, v view, shard *pb.ShardInfo, p *Plan) (err error) {
	for _, m := range shard.Members {
		if r := v.replica(m.Node, shard.Id); r.GetCopiedBytes() != 0 && r.GetCopiedBytes() != p.copied[m.Node] {
			p.copied[m.Node] = r.GetCopiedBytes()
			a.Progress(fmt.Sprintf("shard %d on %s: %q", shard.Id, v.Map.Node(m.Node).GetName(), r.Problem))
		}
	}
	offers := a.offers(ctx, v.Map, shard)
	if slices.ContainsFunc(offers, func(o offer) bool { return o.Unkept == nil && !shard.MemberOn(o.node.Id).Joining }) {
		return nil
	}
	for _, o := range offers {
		if err = a.upload(ctx, o.node, shard.Id, p); err == nil {
			host.Sleep(ctx, a.Runtime, time.Second) // for the replica to find it
			break
		}
	}
	return err
}

func (a *Admin) upload(ctx context.Context, node *pb.NodeInfo, shard uint32, plan *Plan) error {
	file, header, err := backup.OpenPart(plan.dir, backup.PartName(plan.Part.Shard.Id))
	if err != nil {
		return err
	}
	defer file.Close()
	p, err := a.dial(ctx, node, pb.Hello_SEED)
	if err != nil {
		return err
	}
	defer p.close()
	accepted := func() error {
		reply := new(pb.Reply)
		if err := p.receive(reply); err != nil {
			return err
		}
		return link.StatusError(reply)
	}
	p.Send(&pb.Request{Shard: shard})
	if err := accepted(); err != nil {
		return err
	}
	p.Send(header)
	for frame, size := new(pb.Transfer), 0; !frame.End; size += frame.SizeVT() {
		frame = new(pb.Transfer)
		if err := file.Read(frame); err != nil {
			return err
		}
		p.alive()
		p.Send(frame)
		if err := p.Drain(ctx, 2<<20); err != nil {
			return err
		}
		a.Progress(fmt.Sprintf("shard %d: %d MiB to %s", shard, size>>20, node.Name))
	}
	return accepted()
}

// outvoted reports whether the old replicas that may still exist can't be a majority, whichever of the moving ones had a vote.
func outvoted(loss *pb.Loss, deleted func(node uint32) bool) bool {
	left, voters := 0, 0
	for _, node := range loss.OldNodes {
		gone := deleted(node)
		if !gone {
			left++
		}
		if !gone || !slices.Contains(loss.MovingNodes, node) {
			voters++
		}
	}
	return left <= voters/2
}

// silentLooks is how often a node must fail to answer before it is taken for gone.
const silentLooks = 3

func (a *Admin) release(ctx context.Context, v view, shard *pb.ShardInfo, silent map[uint32]int) (err error) {
	if control.ReleaseOf(v.Map, shard.Id) != nil {
		return nil
	}
	loss, m, deleted := shard.Loss, v.Map, map[uint32]bool{}
	for _, node := range loss.OldNodes {
		deleted[node] = pb.ByID(v.Nodes, node).GetMapVersion() >= loss.DeletedAt
	}
	isDeleted := func(node uint32) bool { return deleted[node] }
	for _, node := range loss.OldNodes {
		if v.answers(node) {
			silent[node] = 0
		} else if silent[node]++; silent[node] >= silentLooks && m.Node(node) != nil && !outvoted(loss, isDeleted) {
			failure := a.deleteAs(ctx, m, m.Node(node))
			deleted[node], err = failure == nil, errors.Join(err, failure)
		}
	}
	if !outvoted(loss, isDeleted) {
		return errors.Join(errors.New("most of the old replicas have yet to be deleted"), err)
	}
	_, earliest := control.LatestLoss(m)
	var clock int64
	asked := 0
	for _, node := range m.Nodes {
		if !v.answers(node.Id) {
			continue
		}
		p, err := a.dial(ctx, node, pb.Hello_REQUESTS)
		if err != nil {
			return err
		}
		p.close()
		clock, earliest, asked = max(clock, p.hello.TimeMs), max(earliest, p.hello.EarliestMs), asked+1
	}
	if asked == 0 {
		return errors.New("no node tells its time")
	}
	settings := m.Settings.CloneVT()
	if settings.LeastGeneration = max(settings.LeastGeneration, v.KeyGeneration+1); loss.RolledBack {
		settings.LeastGeneration += ledger.GenerationGap
	}
	release := &pb.Release{Epoch: loss.Epoch, FloorMs: ledger.FloorPast(clock, earliest), KeyGeneration: settings.LeastGeneration}
	a.Progress("the old replicas can never serve again")
	if !host.Sleep(ctx, a.Runtime, ledger.Spacing) {
		return ctx.Err()
	}
	_, err = a.pool.ChangeMap(ctx, &pb.MapChange{IfVersion: &m.Version, Settings: settings, Values: []*pb.Value{control.ReleaseValue(shard.Id, release)}})
	return err
}

// deleteAs does what a node that is gone would: it claims the node's anchors, and has them store that its replicas
// are those of the map. If the node is running after all, that stops it, and its next start discards the old ones.
func (a *Admin) deleteAs(ctx context.Context, m *pb.ClusterMap, node *pb.NodeInfo) error {
	network, err := a.As(node.Name)
	if err != nil {
		return fmt.Errorf("%s does not answer, and its replica can't be deleted in its name: %w", node.Name, err)
	}
	ctx, stop := context.WithCancelCause(ctx)
	tasks, stored := host.NewGroup(a.Runtime), a.Runtime.NewSignal()
	defer tasks.Wait()
	defer stop(nil)
	tasks.Go(func() {
		host.Sleep(ctx, a.Runtime, framePatience*a.election)
		stop(fmt.Errorf("the anchors of %s do not answer", node.Name))
	})
	set := anchor.NewSet(ctx, tasks, anchor.SetConfig{
		Runtime: a.Runtime, Network: network, Anchors: m.AnchorsOf(node), Budget: int(m.Settings.AnchorBudget), Timeout: dialPatience * a.election,
		Superseded: stop, Anchored: func(counter uint64) {
			if counter > 1 {
				stored.Notify()
			}
		},
	})
	record, err := set.Join(ctx)
	if err != nil {
		return context.Cause(ctx)
	}
	if record.MapVersion >= m.Version {
		return nil
	}
	promises := pb.CarryOver(record.Promises, m.FirstPromises(node.Id))
	if set.Store(m.Version, promises); !stored.Wait(ctx, host.Forever) {
		return context.Cause(ctx)
	}
	a.Progress(fmt.Sprintf("the anchors of %s hold its replica's deletion", node.Name))
	return nil
}
