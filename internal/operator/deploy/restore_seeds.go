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
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// seedsDir has a restore's seeds, from their verification until the nodes' folders have them. The next try replaces those of a killed one.
const seedsDir = ".unfinished-seeds"

// verify reads the source once. If the cluster is to be written, it keeps the seeds.
func (r *Restore) verify(ctx context.Context) ([]rescue.Census, error) {
	pass := rescue.Pass{Runtime: host.Real, Parts: r.Evidence.Source.Parts, Progress: r.options.Progress}
	if r.options.Dir == "" {
		return r.source.Verify(ctx, pass)
	}
	seeds, err := host.OpenDir(filepath.Join(r.options.Dir, seedsDir))
	if err != nil {
		return nil, err
	}
	lock, err := seeds.Lock()
	if err != nil {
		return nil, err
	}
	r.seedsLock = lock
	return pass.WriteSeeds(ctx, r.source, seeds)
}

// cutSeeds leaves out of the seeds what the plan says was given up, and returns the digest of each.
func (r *Restore) cutSeeds() (digests [][]byte, _ error) {
	for _, census := range r.Evidence.Censuses {
		digests = append(digests, census.Seed)
	}
	seeds := backup.InDir(host.DirAt(filepath.Join(r.options.Dir, seedsDir)))
	for _, s := range r.Shortened {
		digest, err := rescue.CutSeed(seeds, r.Backup.Parts[s.Part], s.History)
		switch {
		case err == nil:
			digests[s.Part] = digest
		case errors.Is(err, store.ErrCannotCut):
			err = r.CannotLeaveOut(err, r.Evidence.Rehearsal)
		}
		if err != nil {
			return nil, err
		}
	}
	return digests, nil
}

// Close removes the files that only Execute needs.
func (r *Restore) Close() {
	if r.seedsLock != nil {
		_ = r.seedsLock.Close()
		_ = os.RemoveAll(filepath.Join(r.options.Dir, seedsDir)) // They only take room.
	}
}

// placeSeeds puts each seed into the folders, in a directory, of the nodes that a new map gives its range to.
func (r *Restore) placeSeeds(ctx context.Context, m *pb.ClusterMap, dir string) error {
	for _, node := range m.Nodes {
		path := filepath.Join(dir, node.Name, folder.DataDir, folder.LogDir)
		log, err := host.OpenDir(path)
		for i, shard := range m.Shards[1:] {
			if err == nil && shard.MemberOn(node.Id) != nil {
				seed := filepath.Join(r.options.Dir, seedsDir, backup.PartName(r.Backup.Parts[i].Shard.Id))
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
