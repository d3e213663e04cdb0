package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/transport"
)

// A seed is a shard's file from a backup, put beside the node's log. It is a committed prefix, so a stale replica
// may always take its rows, and then copies only the rest from a peer. But it is adopted only on the same terms
// as any log: if it keeps the promise. So restoring a backup rolls nothing back.
//
// The seed of a new epoch may lack records, so all its replicas must start from the same one. The map has its digest.

var (
	errForeignSeed = errors.New("it is from another cluster or shard")
	errOtherSeed   = errors.New("it is not the backup from which the loss was accepted")
)

// repairFromSeed reports whether the replica has adopted a seed. One that it can't adopt is used once.
func (r *repairer) repairFromSeed(ctx context.Context) (bool, error) {
	if r.quarantine.retains() == retainsFallback { // A store that was quarantined can be reinstated only if its place is empty.
		return false, nil
	}
	file, part, err := backup.OpenPart(backup.InDir(r.Seeds), backup.SeedName(r.shard))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		r.copyingSeed = true
		err = r.importSeed(ctx, file, part)
		r.copyingSeed = false
		_ = file.Close() // The file was only read.
	} else {
		err = sourceError{err}
	}
	if errors.As(err, new(sourceError)) {
		r.Logger.Warn("a backup does not complete the repair", "reason", err, "store_index", r.replica.currentStore().Stored().Index)
		return false, r.dropSeed()
	}
	if err == nil {
		r.Logger.Info("adopted a backup", "last_index", part.Log.LastIndex)
	}
	return err == nil, err
}

func (r *repairer) importSeed(ctx context.Context, file *backup.Reader, part *pb.Part) error {
	loss, log := r.Shard().Loss, part.Log
	inherited := loss != nil && part.Shard.Id == loss.Shard && part.FirstEpoch == loss.FirstEpoch && log.LastIndex == loss.Index
	if cluster, life := r.Ours(part); !cluster || !inherited && (!life || part.Shard.Id != r.shard) {
		return sourceError{errForeignSeed}
	}
	if !inherited && part.NeedsNewEpoch() {
		return sourceError{backup.ErrRemade}
	}
	if !inherited { // The group lives on, and judges for itself what no replica had recorded as committed.
		log.Commit -= part.Inferred
	}
	r.unkept.Store(nil)
	defer r.Planting.Enter(ctx)()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	read := func(frame *pb.Transfer) error { return file.Read(frame) }
	if inherited && len(loss.Seed) > 0 {
		if err := r.checkSeed(ctx, loss.Seed); err != nil {
			return cmp.Or(ctx.Err(), error(sourceError{err}))
		}
		read = readChecked(file, part, loss.Seed) // An upload may have replaced the file between the two openings.
	}
	entries, err := r.receive(ctx, r.replica.currentStore().Import(), log, "a backup", func(frame transport.Incoming) error {
		err := read(frame.(*pb.Transfer))
		if part.NeedsNewEpoch() {
			store.MarkSalvaged(frame.(*pb.Transfer), store.Point{Index: log.StoreIndex}, loss.Epoch, part.Holes)
		}
		return err
	})
	if err != nil {
		return err
	}
	log.LastTerm = lastOf(r.replica.currentStore().Stored(), entries).Term
	if log.Term = log.LastTerm; !keeps(log, r.promise) {
		return unfit(log)
	}
	for i, e := range entries {
		if inherited && e.GetType() != raftpb.EntryNormal { // The old shard's members are not this shard's.
			entries[i] = &raftpb.Entry{Index: e.Index, Term: e.Term}
		}
	}
	r.replica.adopt(log, entries)
	return nil
}

// checkSeed reads the seed before any of it is imported, since an import that fails leaves rows behind.
func (r *repairer) checkSeed(ctx context.Context, want []byte) error {
	file, part, err := backup.OpenPart(backup.InDir(r.Seeds), backup.SeedName(r.shard))
	if err != nil {
		return err
	}
	defer file.Close()
	read := readChecked(file, part, want)
	for frame := new(pb.Transfer); !frame.End && err == nil; {
		frame.Reset()
		err = cmp.Or(ctx.Err(), read(frame))
	}
	return err
}

// readChecked returns a function that reads a seed's frames, and fails at the last unless they have a digest.
func readChecked(file *backup.Reader, header *pb.Part, want []byte) func(*pb.Transfer) error {
	digest := backup.NewSeedDigest(header)
	return func(frame *pb.Transfer) error {
		if err := file.Read(frame); err != nil {
			return err
		}
		if digest.Add(frame); frame.End && !bytes.Equal(digest.Sum(), want) {
			return errOtherSeed
		}
		return nil
	}
}

func (e *env) dropSeed() error {
	if err := e.Seeds.Remove(backup.SeedName(e.shard)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// awaitLoss waits while the node's map is too old to have a shard that was neither there from the start nor split off.
// Only the map says where in its log the new epoch starts, so without it the replica would decide differently from its peers.
// It also waits for the date of a restored cluster, without which it would take that cluster's own seed for another's.
func (r *Replica) awaitLoss(ctx context.Context) bool {
	for s := r.Shard(); s.Id != 0 && s.Last == 0 && s.Version == 0 && s.Parent == 0 || s.Id != 0 && r.LacksDate(); s = r.Shard() {
		if r.setProblem("waiting for a map that has its shard"); !host.Sleep(ctx, r.Runtime, r.ElectionTimeout/4) {
			return false
		}
	}
	return true
}
