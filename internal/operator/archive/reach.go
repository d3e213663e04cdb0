package archive

import (
	"context"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
)

// Exists reports whether a store has any object with a segment's name.
func Exists(ctx context.Context, in backup.Store) (bool, error) {
	_, number, err := firstAfter(ctx, in, epochPrefix, "")
	return number > 0, err
}

// Reach returns how far an archive shows each group's log to have been committed. A base that is not ready counts too.
func Reach(ctx context.Context, in backup.Store, ca *pki.CA) (*pb.ArchiveReach, error) {
	s := newSource(in, ca)
	bases, err := listBases(ctx, in)
	if err != nil {
		return nil, err
	} else if len(bases) == 0 {
		return nil, s.explain(ctx, ErrNone)
	}
	reach := &pb.ArchiveReach{Epoch: bases[len(bases)-1].epoch}
	for _, id := range slices.Backward(bases) {
		t, err := s.lastTip(ctx, id)
		if err != nil {
			return nil, s.explain(ctx, err)
		}
		confirmed := t.state.Confirmation
		reach.Logs = append(reach.Logs, &pb.ArchiveReach_Log{Epoch: id.epoch, Shard: control.Group, Index: confirmed.GetEntry(), TimeMs: confirmed.GetAskedMs()})
		for _, r := range t.state.Ranges {
			if at := r.Position; at.Next > 0 {
				reach.Logs = append(reach.Logs, &pb.ArchiveReach_Log{Epoch: id.epoch, Shard: at.Shard, Index: (at.Next - 1) / store.MaxRecords, TimeMs: r.Cut.GetAskedMs()})
			}
		}
		if t.ready() {
			break
		}
	}
	return reach, nil
}
