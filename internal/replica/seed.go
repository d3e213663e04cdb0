package replica

import (
	"errors"
	"io/fs"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/backup"
	"github.com/ledgerlock/ledgerlock/internal/pb"
)

// A seed is a shard's file from a backup, put beside the node's log. It is a committed prefix, so a stale replica
// may always take its rows, and then copies only the rest from a peer. But it is adopted only on the same terms
// as any log: if it keeps the promise. So restoring a backup rolls nothing back.

var errForeignSeed = errors.New("it is from another cluster or shard")

// repairFromSeed reports whether the replica has adopted a seed. One that it can't adopt is used once.
func (r *Replica) repairFromSeed() (bool, error) {
	if r.opens { // the store that is aside comes back only to an empty place
		return false, nil
	}
	file, part, err := backup.OpenPart(r.Seeds, backup.SeedName(r.shard))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err == nil {
		err = r.plant(file, part)
		_ = file.Close() // it was only read
	} else {
		err = sourceError{err}
	}
	if errors.As(err, new(sourceError)) {
		r.Logger.Warn("a backup does not complete the repair", "reason", err, "store_index", r.store.Load().Stored().Index)
		return false, r.dropSeed()
	}
	if err == nil {
		r.Logger.Info("adopted a backup", "last_index", part.Log.LastIndex)
	}
	return err == nil, err
}

func (r *Replica) plant(file *backup.Reader, part *pb.Part) error {
	loss, log := r.Shard().Loss, part.Log
	inherited := loss != nil && part.Shard.Id == loss.Shard && log.LastIndex == loss.Index
	if !r.Ours(part) || part.Shard.Id != r.shard && !inherited {
		return sourceError{errForeignSeed}
	}
	entries, err := r.receive(r.store.Load().Import(), log, "a backup", file.Read)
	if err != nil {
		return err
	}
	if !keeps(log, r.promise) {
		return unfit(log)
	}
	for i, e := range entries {
		if inherited && e.GetType() != raftpb.EntryNormal { // the old shard's members are not this one's
			entries[i] = &raftpb.Entry{Index: e.Index, Term: e.Term}
		}
	}
	r.adopt(log, entries)
	return nil
}

func (r *Replica) dropSeed() error {
	if err := r.Seeds.Remove(backup.SeedName(r.shard)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
