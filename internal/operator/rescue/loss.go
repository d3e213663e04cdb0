package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/client/link"
	"github.com/ledgerlock/ledgerlock/internal/client/manage"
	"github.com/ledgerlock/ledgerlock/internal/server/anchor"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// Accepting a loss, once there is a plan (plan.go), takes these steps. The map records each, so it can stop anywhere and be run again.
//
//  1. One change of the map deletes the shard's replicas, and gives its range to a new shard, with a new epoch.
//     The new replicas promise the backup's last entry, so they are stale until they have it.
//  2. The backup is sent to one of them, and the others copy that.
//  3. The deletion of a majority of the old replicas is anchored: by their nodes, or in the name of those that are gone.
//  4. Only then is the anchors' ceiling on IDs read. The cut goes into the admins' record, and the new epoch is released with a floor above that ceiling.

// Accept carries a plan out, and returns the new shard once that serves.
func (a *Admin) Accept(ctx context.Context, p *Plan) (*pb.ShardInfo, error) {
	if err := a.record(ctx, new(pb.RecordEntry)); err != nil { // This shows that the record can be written.
		return nil, fmt.Errorf("a loss must be recorded before its new shard serves: %w", err)
	}
	p, err := a.begin(ctx, p)
	if err != nil {
		return nil, err
	}
	for tries := (&releasing{silent: map[uint32]int{}}); ; {
		v, err := a.look(ctx)
		if err != nil {
			return nil, err
		}
		shard := successor(v.Map, p.Shard)
		var waitingFor string
		switch {
		case !v.shard(control.Group).GetServing():
			waitingFor = "the control group"
		case shard == nil || p.checkSource(v, shard) != nil:
			return nil, errors.New("another admin has replaced the shard meanwhile")
		case v.shard(shard.Id).GetServing():
			if min(v.Map.LevelInUse(), p.Backup.Map.LevelInUse()) < pb.Level4 {
				a.reportUnvouched([]string{"release 0.5"})
			}
			return shard, a.acknowledge(ctx, v.Map, shard.Loss)
		default:
			waitingFor = fmt.Sprintf("shard %d to serve (%q)", shard.Id, v.shard(shard.Id).GetProblem())
			if err = errors.Join(a.seed(ctx, v, shard, p), a.release(ctx, v, shard, tries)); err != nil {
				waitingFor += ": " + err.Error()
			}
		}
		if err := a.pause(ctx, waitingFor); err != nil {
			return nil, err
		}
	}
}

// acknowledge spares the admin's name the notice of the loss that its plan has shown. An acknowledgement covers every earlier loss too,
// so a name that has yet to acknowledge one of those is left to be told, like any other.
func (a *Admin) acknowledge(ctx context.Context, m *pb.ClusterMap, loss *pb.Loss) error {
	known, err := manage.Acknowledge(ctx, a.pool, new(pb.Acknowledge))
	if err == nil && max(known.Own, m.AcknowledgedByAll()) >= control.LossBefore(m, loss.Epoch) {
		_, err = manage.Acknowledge(ctx, a.pool, &pb.Acknowledge{Epoch: loss.Epoch})
	}
	return err
}

// begin takes the first step, and returns the plan by which it was taken. A plan holds for one layout of the map,
// so it is made again if anything has changed that, as long as it loses the same.
func (a *Admin) begin(ctx context.Context, p *Plan) (*Plan, error) {
	for !p.Begun {
		if p.endSplit != nil { // The plan is then made again, for the newer map.
			if m, err := a.changeLayout(ctx, p.planned, p.endSplit); err != nil && m.GetVersion() <= p.endSplit.GetIfVersion() {
				return nil, err
			}
		}
		m, err := a.changeLayout(ctx, p.planned, p.change)
		if err == nil || m.GetVersion() <= p.change.GetIfVersion() {
			return p, err
		}
		if successor(m, p.Shard) != nil { // An earlier copy of the request may have done it.
			break
		}
		again, err := a.assess(ctx, p)
		if err != nil {
			return nil, err
		}
		if again.Part != p.Part || again.Child != 0 && again.Child != p.Child {
			return nil, fmt.Errorf("shard %d has been split or has changed its range since the plan was made, so nothing has been changed", p.Shard)
		}
		if again.givesUpMoreThan(p) {
			return nil, fmt.Errorf("the copies of shard %d have more than the plan has shown, so its loss has not been accepted", p.Shard)
		}
		p = again
	}
	return p, nil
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
			host.Sleep(ctx, a.Runtime, time.Second) // This gives the replica time to find the upload.
			break
		}
	}
	return err
}

func (a *Admin) upload(ctx context.Context, node *pb.NodeInfo, shard uint32, plan *Plan) error {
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
	size, begun := 0, false
	err = plan.seedEdit().frames(ctx, plan.source, func(header *pb.Part, frame *pb.Transfer) error {
		if !begun {
			begun = true
			p.Send(header)
		}
		p.alive()
		p.Send(frame)
		size += frame.SizeVT()
		a.Progress(fmt.Sprintf("shard %d: %d MiB to %s", shard, size>>20, node.Name))
		return p.Drain(ctx, 2<<20)
	})
	if err != nil {
		return err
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

// silentLooks is how often a node must fail to answer, or report a problem, before it is taken for gone.
const silentLooks = 3

// releasing is what one try at a release leaves for the next.
type releasing struct {
	silent map[uint32]int // This counts the looks in a row at which each node was troubled.
	// floor is set once the old replicas can decide no more, and the record has the cut.
	floor int64
}

func (a *Admin) release(ctx context.Context, v view, shard *pb.ShardInfo, p *releasing) (err error) {
	if control.ReleaseOf(v.Map, shard.Id) != nil {
		return nil
	}
	loss, m, deleted := shard.Loss, v.Map, map[uint32]bool{}
	for _, node := range loss.OldNodes {
		deleted[node] = pb.ByID(v.Nodes, node).GetMapVersion() >= loss.DeletedAt
	}
	isDeleted := func(node uint32) bool { return deleted[node] }
	for _, node := range loss.OldNodes {
		if deleted[node] || !v.troubled(node) { // One that answers from a read-only or full disk may never anchor the deletion itself.
			p.silent[node] = 0
		} else if p.silent[node]++; p.silent[node] >= silentLooks && !outvoted(loss, isDeleted) {
			failure := a.deleteFor(ctx, m, node)
			deleted[node], err = failure == nil, errors.Join(err, failure)
		}
	}
	if !outvoted(loss, isDeleted) {
		return errors.Join(errors.New("most of the old replicas have yet to be deleted"), err)
	}
	if p.floor == 0 { // Progress restarts the time-out, which a release that is always refused must still reach.
		floor, err := a.floorAfterLoss(ctx, v)
		if err != nil {
			return err
		}
		if err := a.record(ctx, LossEntry(m, shard, floor)); err != nil {
			return err
		}
		p.floor = floor
		a.Progress("the old replicas can never serve again")
	}
	settings := m.Settings.CloneVT()
	if settings.LeastGeneration = max(settings.LeastGeneration, v.KeyGeneration+1); loss.RolledBack {
		settings.LeastGeneration += ledger.GenerationGap
	}
	release := &pb.Release{Epoch: loss.Epoch, FloorMs: p.floor, KeyGeneration: settings.LeastGeneration}
	if !host.Sleep(ctx, a.Runtime, ledger.Spacing) {
		return ctx.Err()
	}
	_, err = a.changeLayout(ctx, m, &pb.MapChange{IfVersion: &m.Version, Settings: settings, Values: []*pb.Value{control.ReleaseValue(shard.Id, release)}})
	return err
}

// floorAfterLoss is above every ID that the anchors know of. It is also past the clocks, which stand in for release 0.5,
// whose nodes anchor no ceiling, and for the anchors that can't vouch.
func (a *Admin) floorAfterLoss(ctx context.Context, v view) (int64, error) {
	survey, err := manage.Resume(ctx, a.pool, new(pb.Resume))
	if err != nil {
		return 0, err
	}
	a.reportUnvouched(survey.GetUnvouchedNodes()) // This comes before the release, after which no repeat asks again.
	_, earliest := control.LatestLoss(v.Map)
	var clock int64
	for _, node := range v.Map.Nodes {
		if !v.answers(node.Id) {
			continue
		}
		peer, err := a.dial(ctx, node, pb.Hello_REQUESTS)
		if err != nil {
			return 0, err
		}
		peer.close()
		clock, earliest = max(clock, peer.hello.TimeMs), max(earliest, peer.hello.EarliestMs)
	}
	if clock == 0 {
		return 0, errors.New("no node tells its time")
	}
	return max(survey.GetIdCeilingMs()+1, ledger.FloorPast(clock, earliest)), nil
}

func (a *Admin) reportUnvouched(names []string) {
	if len(names) > 0 && a.Unvouched != nil {
		a.Unvouched(names)
	}
}

// LossEntry is what the admins' record must have before a map's new shard is released.
func LossEntry(m *pb.ClusterMap, heir *pb.ShardInfo, floorMillis int64) *pb.RecordEntry {
	loss := &pb.Recovery{Loss: m.CutAt(heir), FloorMs: floorMillis}
	for _, s := range m.EveryShard() {
		if s.Loss != nil && m.Shard(s.Id) == nil && control.ReleaseOf(m, s.Id) == nil {
			loss.NeverServed = append(loss.NeverServed, s.Id)
		}
	}
	return &pb.RecordEntry{Recovery: loss}
}

func (a *Admin) record(ctx context.Context, e *pb.RecordEntry) error {
	if a.Record == nil {
		return nil
	}
	return a.Record(ctx, a.pool, e)
}

// deleteFor is deleteAs for a node that may have been removed since. The map then no longer names its anchors,
// so every set is tried. Only its own has its record, and the others never let it join.
func (a *Admin) deleteFor(ctx context.Context, m *pb.ClusterMap, id uint32) error {
	if node := m.Node(id); node != nil {
		return a.deleteAs(ctx, m, node)
	}
	former := m.FormerNodes[slices.IndexFunc(m.FormerNodes, func(n *pb.NodeInfo) bool { return n.Id == id })]
	sets := map[string][]string{}
	for _, anchor := range m.Anchors {
		sets[anchor.Set] = append(sets[anchor.Set], anchor.Name)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tries, failures := host.NewGroup(a.Runtime), make([]error, len(sets))
	for i, set := range slices.Sorted(maps.Keys(sets)) {
		tries.Go(func() {
			if failures[i] = a.deleteAs(ctx, m, &pb.NodeInfo{Id: id, Name: former.Name, Anchors: sets[set]}); failures[i] == nil {
				stop()
			}
		})
	}
	if tries.Wait(); slices.Contains(failures, nil) {
		return nil
	}
	return fmt.Errorf("%s has been removed, and no set of anchors has taken its replica's deletion: %w", former.Name, cmp.Or(failures...))
}

// deleteAs does what a node that is gone would: it claims the node's anchors, and has them store that its replicas
// are those of the map. If the node is running after all, that stops it, and its next start discards the old ones.
func (a *Admin) deleteAs(ctx context.Context, m *pb.ClusterMap, node *pb.NodeInfo) error {
	network, err := a.As(node.Name)
	if err != nil {
		return fmt.Errorf("%s does not answer, and its replica can't be deleted in its name: %w", node.Name, err)
	}
	slowness := a.dialer.Allowance()
	ctx, stop := context.WithCancelCause(ctx)
	goroutines, stored := host.NewGroup(a.Runtime), a.Runtime.NewSignal()
	defer goroutines.Wait()
	defer stop(nil)
	goroutines.Go(func() {
		host.Sleep(ctx, a.Runtime, frameTimeout*a.election+4*slowness)
		stop(fmt.Errorf("the anchors of %s do not answer", node.Name))
	})
	set := anchor.NewSet(ctx, goroutines, anchor.SetConfig{
		Runtime: a.Runtime, Network: transport.NewAdaptiveDialer(a.Runtime, network), Anchors: m.AnchorsOf(node), Budget: int(m.Settings.AnchorBudget), Timeout: dialTimeout * a.election,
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
	if set.Store(m.Roster(node.Id).WithIDCeiling(record.IdCeilingMs), promises); !stored.Wait(ctx, host.Forever) {
		return context.Cause(ctx)
	}
	a.Progress(fmt.Sprintf("the anchors of %s hold its replica's deletion", node.Name))
	return nil
}
