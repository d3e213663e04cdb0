package deploy

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// seedsDir has a restore's seeds, from their verification until the nodes' folders have them. The next try replaces those of a killed one.
const seedsDir = ".unfinished-seeds"

// verify checks all of the source.
func (r *Restore) verify(ctx context.Context, progress func(step string)) error {
	if err := r.readSource(ctx, progress); err != nil {
		return err
	}
	return rescue.CheckRanges(r.Backup, r.Censuses)
}

// readSource reads the source once. If the cluster is to be written, it keeps the seeds.
func (r *Restore) readSource(ctx context.Context, progress func(step string)) (err error) {
	pass := rescue.Pass{Runtime: host.Real, Parts: r.Backup.Parts, Progress: progress}
	if r.dir == "" {
		r.Censuses, err = r.source.Verify(ctx, pass)
		return err
	}
	seeds, err := host.OpenDir(filepath.Join(r.dir, seedsDir))
	if err != nil {
		return err
	}
	lock, err := seeds.Lock()
	if err != nil {
		return err
	}
	r.seedsLock = lock
	r.Censuses, err = pass.WriteSeeds(ctx, r.source, seeds)
	return err
}

// Close removes the files that only Write needs.
func (r *Restore) Close() {
	if r.seedsLock != nil {
		_ = r.seedsLock.Close()
		_ = os.RemoveAll(filepath.Join(r.dir, seedsDir)) // They only take room.
	}
}

// placeSeeds puts each seed into the folders, in a directory, of the nodes that a new map gives its range to. It records their digests in that map.
func (r *Restore) placeSeeds(ctx context.Context, m *pb.ClusterMap, dir string) error {
	for i, shard := range m.Shards[1:] {
		shard.Loss.Seed = r.Censuses[i].Seed
	}
	for _, node := range m.Nodes {
		path := filepath.Join(dir, node.Name, folder.DataDir, folder.LogDir)
		log, err := host.OpenDir(path)
		for i, shard := range m.Shards[1:] {
			if err == nil && shard.MemberOn(node.Id) != nil {
				seed := filepath.Join(r.dir, seedsDir, backup.PartName(r.Backup.Parts[i].Shard.Id))
				err = errors.Join(shareFile(seed, path, backup.SeedName(shard.Id)), context.Cause(ctx))
			}
		}
		if err == nil {
			err = log.SyncDir()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// shareFile links a file that nobody changes into a directory, or copies it if the file system has no links.
func shareFile(path, dir, name string) error {
	if os.Link(path, filepath.Join(dir, name)) == nil {
		return nil
	}
	from, err := os.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	return backup.InDir(host.DirAt(dir)).Write(name, func(to io.Writer) error {
		_, err := io.Copy(to, from)
		return err
	})
}
