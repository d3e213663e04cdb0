package rescue

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/operator/archive"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// Archive is a base of an archive as a Source.
type Archive struct {
	*archive.Base
	// KeepsHistory brings back the records that a history retention has dropped since the base had them.
	KeepsHistory bool
	changes      [][]byte // This is the access log, as the last reading has verified it.
}

// Load returns a manifest whose time is the one up to which the archive is whole.
func (a *Archive) Load() (*pb.Backup, error) { return a.Backup, nil }

// VerifyAccess has nothing to add to Verify.
func (a *Archive) VerifyAccess(*pb.Backup) error { return nil }

func (a *Archive) access(*pb.Backup) ([][]byte, error) { return a.changes, nil }

// ReadAccess reads the access log alone, in place of a Verify.
func (a *Archive) ReadAccess(ctx context.Context, progress func(step string)) (err error) {
	a.changes, err = a.AccessLog(ctx, func() { progress("reading the archive's access log") })
	return err
}

// rewind is needed because the followers go on while accept-loss is interrupted.
func (a *Archive) rewind(ctx context.Context, b *pb.Backup, shard *pb.ShardInfo) (*pb.Backup, error) {
	base, err := a.RewindTo(ctx, shard)
	if base == nil {
		return b, err
	}
	a.Base = base
	return base.Backup, nil
}

func (a *Archive) errUncovered(ctx context.Context, shard *pb.ShardInfo) error {
	split := fmt.Errorf("the archive has a split of shard %d that the cluster has forgotten, and one shard can't go on from two logs. "+
		"To keep all that the archive has, restore the whole cluster", shard.Id)
	name, err := a.LastBeforeSplit(ctx, shard.First, shard.Last)
	if name == "" {
		return errors.Join(split, err)
	}
	return fmt.Errorf("%w. To give up what followed the split, add: --up-to %s", split, name)
}

func (a *Archive) frames(ctx context.Context, part *pb.Part, visit Visitor) error {
	_, err := a.Verify(ctx, Pass{Parts: []*pb.Part{part}, visitors: []Visitor{visit}})
	return err
}

// Verify reads every segment, since any may have pages of a part. It also sets the parts' sizes.
func (a *Archive) Verify(ctx context.Context, p Pass) ([]Census, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	wanted, byPlace := make([]archivedPart, len(p.Parts)), make([]*archivedPart, len(a.Backup.Parts))
	var only []int
	for i, part := range p.Parts {
		header := &pb.Part{Cluster: part.Cluster, FirstEpoch: part.FirstEpoch, Shard: part.LogOf(), Log: part.Log, Current: part.Current}
		wanted[i] = archivedPart{header: header, counter: store.NewCounter(), seedReader: seedReader{next: p.visitor(i)}}
		place := slices.Index(a.Backup.Parts, part)
		if byPlace[place] = &wanted[i]; p.alone {
			only = append(only, place)
		}
	}
	if p.Retention > 0 {
		for i, swept := range a.Swept(ctx) {
			if byPlace[i] != nil {
				byPlace[i].thinner = store.NewThinner(swept, a.Backup.TakenMs-p.Retention.Milliseconds())
			}
		}
	}
	var changes [][]byte
	report := p.meter("reading the archive")
	err := a.Read(ctx, archive.Sink{
		Only: only, KeepsHistory: a.KeepsHistory,
		Rows: func(part int, rows []*pb.Transfer_Row) error {
			if byPlace[part] == nil {
				return nil
			}
			return byPlace[part].take(rows)
		},
		Access: func(next [][]byte) error {
			for _, change := range next {
				changes = append(changes, bytes.Clone(change)) // It would otherwise keep its whole segment in memory.
			}
			return nil
		},
		Progress: func(done, total int64) {
			report(done, total)
			if len(wanted) == 1 { // A long run of segments may have nothing of it, and a node that takes its frames waits only so long.
				if err := wanted[0].take(nil); err != nil {
					cancel(err)
				}
			}
		},
	})
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	a.changes = changes
	var censuses []Census
	for i, part := range wanted {
		if err := part.visit(part.header, &pb.Transfer{End: true}); err != nil {
			return nil, err
		}
		p.Parts[i].Bytes, censuses = part.bytes, append(censuses, Census{Census: part.counter.Census, Seed: part.sum, thinner: part.thinner, onlyOwnRange: true})
	}
	return censuses, nil
}

// archivedPart is one that is being read.
type archivedPart struct {
	seedReader
	header  *pb.Part
	counter *store.Counter
	thinner *store.Thinner // This may be nil.
	bytes   int64
}

func (p *archivedPart) take(rows []*pb.Transfer_Row) error {
	for _, row := range rows {
		if p.bytes += int64(len(row.Key) + len(row.Value)); holdsRetiredKeys(row) {
			continue
		}
		if err := p.counter.Count(row); err != nil {
			return err
		}
	}
	if p.thinner != nil {
		if err := p.thinner.Survey(rows); err != nil {
			return err
		}
	}
	return p.visit(p.header, &pb.Transfer{Rows: rows})
}
