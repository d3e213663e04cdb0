package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/clock"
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
	// Removed names the removed nodes that a salvage is to trust.
	Removed []string
	// MaxRate limits all copies together, in bytes a second. It is 0 for no limit, or at least MinRate.
	MaxRate int64
}

// MinRate is the least rate of one copy, in bytes a second. A node would give up on a much slower one.
const MinRate = 2 << 20

// Backup copies a committed prefix of each shard's log into an empty directory, while the cluster runs.
// Unless it is salvaged, that holds every verdict that was given before the call.
func (a *Admin) Backup(ctx context.Context, dir backup.Place, scope Scope) (*pb.Backup, error) {
	lock, err := lockEmpty(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	a.onlyLogs, a.uselessLogs = map[uint32]bool{}, map[uint32]bool{}
	a.splits, a.anchored = map[uint32]split{}, nil
	for sameMap, version := 0, uint64(0); ; {
		b := &pb.Backup{Rehearsal: a.CA.Rehearsal() != ""}
		err := blob.PastConflicts(func() error { return a.copyAll(ctx, dir, scope, b) })
		if errors.Is(err, errUselessLogs) || errors.Is(err, errUnmappedSplit) {
			continue
		} else if !errors.Is(err, errReshaped) {
			if err != nil {
				return nil, err
			}
			return b, nil
		}
		if sameMap++; b.Map.Version != version {
			sameMap, version = 0, b.Map.Version
		}
		if scope.Salvage && sameMap >= silentLooks {
			return nil, fmt.Errorf("%w, or the nodes that answer have an older map: start one that knows of the split", err)
		}
		if err := a.pause(ctx, "the end of a split"); err != nil {
			return nil, err
		}
	}
}

var errReshaped = errors.New("the shard was split or replaced while it was copied")

// copyAll fills in a manifest, and saves it. If it fails, it removes the files that it has written.
func (a *Admin) copyAll(ctx context.Context, dir backup.Place, scope Scope, b *pb.Backup) (err error) {
	v, shards, err := a.ready(ctx, scope)
	if err = cmp.Or(err, mustBeEmpty(dir)); err != nil { // An earlier release takes no lock, and may have written there during the wait.
		return err
	}
	if a.removed, err = v.removedNodes(scope.Removed); err != nil {
		return err
	}
	var written []string
	defer removeOnError(dir, &written, &err)
	b.TakenMs, b.Map, b.KeyGeneration = v.timeMillis(a.Runtime.Now()), v.Map, v.KeyGeneration
	for _, shard := range shards {
		written = append(written, backup.PartName(shard.Id))
	}
	a.traffic = &traffic{maxRate: scope.MaxRate, shards: len(shards), sending: map[uint32]int{}}
	if scope.Salvage {
		b.Parts, err = a.salvageParts(ctx, dir, v, shards, scope.Shard == 0)
	} else {
		b.Parts, err = a.copyParts(ctx, dir, v, shards)
	}
	if err != nil {
		return err
	}
	for _, shard := range shards {
		for _, m := range shard.Members {
			b.KeyGeneration = max(b.KeyGeneration, v.replica(m.Node, shard.Id).GetFigures().GetKeyGeneration())
		}
	}
	// By now each node that only offers its disk has opened that, and read its rows of the control group.
	written = append(written, AccessFile)
	if err := a.saveAccess(ctx, dir, v, scope.Salvage); err != nil {
		return err
	}
	if v, err = a.lookAt(ctx, shards...); err != nil {
		return err
	}
	if scope.Salvage && !v.shard(0).GetServing() && v.Map.Version > b.Map.Version { // A node has found a newer map on its disk, or has just started.
		return errReshaped
	}
	b.RootKey, written = v.Keyring.GetRoot(), append(written, backup.Manifest)
	return backup.SaveManifest(dir, b, a.Signer)
}

// copyParts copies shards that all served when the backup began, side by side.
func (a *Admin) copyParts(ctx context.Context, dir backup.Place, v view, shards []*pb.ShardInfo) ([]*pb.Part, error) {
	parts, width := make([]*pb.Part, len(shards)), partsAtOnce
	if rate := a.traffic.maxRate; rate != 0 {
		width = int(min(max(rate/MinRate, 1), partsAtOnce))
	}
	var progress sync.Mutex
	return parts, inParallel(ctx, a.Runtime, width, len(shards), func(ctx context.Context, i int) (err error) {
		if parts[i], err = a.fork(&progress).newCopier(dir, v, shards[i].Id, shards[i]).copyShard(ctx, false); err != nil {
			return fmt.Errorf("shard %d: %w", shards[i].Id, err)
		}
		a.traffic.finishShard()
		return nil
	})
}

// salvageParts takes what is left of each shard. It takes them in turn, since the search for one may open the damaged stores of another.
// Only a salvage of the whole cluster follows the splits that the map lacks, since a loss is accepted by the map.
func (a *Admin) salvageParts(ctx context.Context, dir backup.Place, v view, shards []*pb.ShardInfo, whole bool) (parts []*pb.Part, _ error) {
	nothingRead := 0
	for _, shard := range shards {
		c := a.newCopier(dir, v, shard.Id, shard)
		part, err := c.copyShard(ctx, true)
		if whole && v.doubt(shard.Id) != "" && a.learnSplits(shard, c.splits) {
			return nil, errUnmappedSplit
		}
		unreadable := errors.As(err, new(unreadableError))
		if (err == nil || unreadable) && a.givesUpLogs(shard.Id, part) {
			return nil, errUselessLogs
		} else if unreadable {
			// The other shards must not be lost with this one.
			if nothingRead++; nothingRead < len(shards) {
				part, err = a.newCopier(dir, v, shard.Id, shard).saveNothing(err)
			} else {
				err = fmt.Errorf("%w. Bring one back, or go on from an earlier backup%s", err, strings.Join(append([]string{""}, a.unasked(v)...), ". Not read: "))
			}
		}
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard.Id, err)
		}
		if child := v.Map.UninitializedChild(shard.Id); child != nil && child.First <= shard.Last && !part.Current {
			part.Unread = append(part.Unread, fmt.Sprintf("shard %d, which is being split from it, and may have served", child.Id))
		}
		if !part.Current {
			part.Unread = append(part.Unread, v.unmapped(shard)...)
			part.Unanchored = part.Inferred > 0 && !a.anchorsVouchFor(part.LogOf())
		}
		if c.lacks || !part.Current && part.Log.LastIndex == 0 || part.Source != nil {
			part.Unread = append(part.Unread, a.unasked(v)...)
		}
		parts = append(parts, part)
		a.traffic.finishShard()
	}
	return parts, nil
}

// timeMillis returns the admin's time if that agrees with the cluster's, and otherwise the cluster's when the nodes reported.
func (v view) timeMillis(own time.Time) int64 {
	var clocks []int64
	for _, node := range v.Nodes {
		if node.ClockMs != 0 {
			clocks = append(clocks, node.ClockMs-node.ClockSkewMs)
		}
	}
	if slices.Sort(clocks); len(clocks) > 0 {
		if median := clocks[(len(clocks)-1)/2]; own.Sub(time.UnixMilli(median)).Abs() > clock.Tolerance {
			return median
		}
	}
	return own.UnixMilli()
}

// doubt says why a shard's part might lack verdicts, or nothing.
func (v view) doubt(shard uint32) string {
	switch child := v.Map.UninitializedChild(shard); {
	case !v.shard(shard).GetServing():
		return fmt.Sprintf("shard %d, which does not serve (%q)", shard, v.shard(shard).GetProblem())
	case child != nil && v.replica(v.shard(shard).GetLeader(), shard).GetStore().GetLastOwned() < child.Last:
		return fmt.Sprintf("the split of shard %d", shard)
	case !v.shard(0).GetServing():
		return "the control group, without which the shards are not known for sure"
	}
	return ""
}

// owners returns the shards, each with the range that it owns. A child may own its own before the map says so.
func (a *Admin) owners(ctx context.Context, v view, salvage bool) (shards []*pb.ShardInfo) {
	for _, s := range v.Map.Shards[1:] {
		if !s.Unborn {
			shards = append(shards, s.CloneVT())
		} else if slices.ContainsFunc(s.Members, func(m *pb.Member) bool { return v.replica(m.Node, s.Id).GetJoined() }) || salvage && a.hasLog(ctx, v, s) {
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
		v.Map = withSplits(v.Map, a.splits)
		shards := a.owners(ctx, v, scope.Salvage && scope.Shard == 0)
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
	if err != nil {
		return v, err
	}
	v.Map = withSplits(v.Map, a.splits)
	for _, shard := range shards {
		if now := v.Map.Shard(shard.Id); now == nil || now.Last < shard.Last {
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
	if a.unreached[node.GetId()] = err; err != nil {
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
	if request.Heartbeats {
		a.keepOpen(ctx, p, frame.Offer)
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

// copyShard copies a shard through its leader. A salvage does without one, and fails with an unreadableError if nothing is left.
func (c *copier) copyShard(ctx context.Context, salvage bool) (*pb.Part, error) {
	shard, search := c.part.Shard, search{copier: c}
	for now, mended := c.start, 0; ; {
		current := now.Map.Shard(shard.Id)
		offers := c.offers(ctx, now.Map, current)
		saved, failure := c.copyLed(ctx, now, offers, salvage)
		switch {
		case !errors.As(failure, new(sourceError)):
		case salvage:
			saved, failure = search.salvage(ctx, now, offers)
		case len(c.damaged) > 0 && len(offers) == len(current.Members) && mended < silentLooks:
			// Every replica can be asked for the damaged contents. Those that none has must not hold up all the rest.
			mended++
			saved, failure = c.copyLed(ctx, now, offers, true)
		case len(c.damaged) >= len(current.Members) && mended == silentLooks:
			return nil, fmt.Errorf("every replica's store is damaged; --salvage takes what is left: %w", failure)
		}
		if failure == nil && c.lacks {
			return c.fillFromLogs(ctx, now, saved)
		} else if !errors.As(failure, new(sourceError)) {
			return saved, failure
		}
		host.Sleep(ctx, c.Runtime, c.election)
		var err error
		if now, err = c.lookAt(ctx, shard); err != nil && salvage {
			return nil, fmt.Errorf("it can't be copied (%w): %w", failure, err)
		} else if err != nil {
			return nil, fmt.Errorf("it can't be copied (%w; --salvage takes what is left): %w", failure, err)
		}
	}
}

// copyLed copies all that a shard's leader has committed, from any replica that has as much.
func (c *copier) copyLed(ctx context.Context, now view, offers []offer, pastDamage bool) (saved *pb.Part, failure error) {
	shard := c.part.Shard.Id
	// The node that has committed an entry since the backup began knows of all before, if it still leads.
	led := slices.IndexFunc(offers, func(o offer) bool { return o.Leading && o.node.Id == now.shard(shard).GetLeader() })
	if led < 0 {
		return nil, sourceError{errors.New("its leader does not answer")}
	}
	for left := slices.Concat(offers[:led], offers[led+1:], offers[led:led+1]); len(left) > 0; {
		chosen, done := c.traffic.takeSource(left[:max(len(left)-1, 1)]) // The leader is the busiest, so it comes last.
		o := left[chosen]
		left = slices.Delete(left, chosen, chosen+1)
		c.part.Current, c.part.Halted = c.start.doubt(shard) == "", false
		var others *mender
		if pastDamage {
			others = c.newMender(now, shard, offers, o)
		}
		saved, failure = c.copyFrom(ctx, o, offers[led].Commit, others, ending{})
		if done(); !errors.As(failure, new(sourceError)) {
			break
		}
	}
	// The leader's status is only a hint that the child has yet to get its range. The copy is the proof.
	if _, made := c.splits[c.start.Map.UninitializedChild(shard).GetId()]; failure == nil && made && c.part.Current {
		return nil, errReshaped
	}
	return saved, failure
}
