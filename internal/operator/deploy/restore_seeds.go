package deploy

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/operator/rescue"
	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/control"
	"github.com/ledgerlock/ledgerlock/internal/server/folder"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// seedsDir has a restore's seeds, from their verification until the nodes' folders have them. The next try replaces those of a killed one.
const seedsDir = ".unfinished-seeds"

// verify reads the source once. If the cluster is to be written, it keeps the seeds.
func (r *Restore) verify(ctx context.Context) ([]rescue.Census, error) {
	settings := r.Evidence.Source.Map.Settings.CloneVT()
	r.options.takeSettings(settings)
	r.surveyed = contentsLast(settings)
	pass := rescue.Pass{Runtime: host.Real, Parts: r.Evidence.Source.Parts, Progress: r.options.Progress, Retention: r.surveyed}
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
	r.lock = lock
	return pass.WriteSeeds(ctx, r.source, seeds)
}

// contentsLast is how long replaced contents stay, since they also go with their history. Zero is for ever.
func contentsLast(s *pb.Settings) time.Duration {
	return time.Duration(cmp.Or(min(s.ContentsRetentionMs, s.HistoryRetentionMs), s.ContentsRetentionMs, s.HistoryRetentionMs)) * time.Millisecond
}

// dropped is the size of a part's contents that the old cluster had dropped, and that stay so. All come back if the record has a longer
// retention, since the restore may be meant for that, or if the part is cut, since they may be the heads' again.
func (r *Restore) dropped(part int) int64 {
	isCut := slices.ContainsFunc(r.Shortened, func(s rescue.Shortened) bool { return s.Part == part })
	if isCut || contentsLast(r.Backup.Map.Settings) != r.surveyed {
		return 0
	}
	return r.Evidence.Censuses[part].Dropped()
}

// Room is the disk space that a restore needs, in bytes.
type Room struct {
	// Dir is for the directory in which the folders are made.
	Dir int64 `json:"dir_bytes"`
	// Dropped is the size of the source's contents that stay dropped.
	Dropped int64      `json:"dropped_bytes"`
	Nodes   []NodeRoom `json:"nodes"`
}

// NodeRoom is the data in a node's folder, and the disk that its first start needs.
type NodeRoom struct {
	Name string `json:"name"`
	Data int64  `json:"data_bytes"`
	Disk int64  `json:"disk_bytes"`
}

// diskPerData allows for a node's seeds, the stores that it makes of them before it deletes those, their compactions, and its reserve.
// A node that fetches has no such seeds.
const diskPerData, diskPerFetched = 3, 2

// diskPerStore allows for the files that even an empty store has.
const diskPerStore = 1 << 20

// sizeOf is that of some parts' data, by their places.
func (r *Restore) sizeOf(parts []int) (bytes int64) {
	if a, ok := r.source.(*rescue.Archive); ok && r.options.Fetch != nil { // It has not been read.
		return a.BytesOf(parts)
	}
	for _, i := range parts {
		bytes += r.Evidence.Source.Parts[i].Bytes - r.dropped(i)
	}
	return bytes
}

// Room estimates the space from the sizes of the source's parts.
func (r *Restore) Room() (room Room) {
	parts, m := r.Evidence.Source.Parts, r.options.Topology.ClusterMap()
	for i, part := range parts {
		room.Dir, room.Dropped = room.Dir+part.Bytes, room.Dropped+r.dropped(i)
		if r.dropped(i) > 0 || r.seedEdit(i).Needed() { // Its seed is written a second time.
			room.Dir += part.Bytes - r.dropped(i)
		}
	}
	factor := int64(diskPerData)
	if r.options.Fetch != nil {
		room.Dir, factor = 0, diskPerFetched
	}
	shards := control.Place(m.Nodes, len(parts), int(m.Settings.Replicas))[1:]
	for _, node := range m.Nodes {
		var own []int
		for i, shard := range shards {
			if shard.MemberOn(node.Id) != nil {
				own = append(own, i)
			}
		}
		data := r.sizeOf(own)
		room.Nodes = append(room.Nodes, NodeRoom{node.Name, data, factor*data + int64(len(own))*diskPerStore})
	}
	return room
}

// cutSeeds leaves out of the seeds what the plan says was dropped or given up, and returns the digest of each.
func (r *Restore) cutSeeds(ctx context.Context) (digests [][]byte, _ error) {
	seeds := backup.InDir(host.DirAt(filepath.Join(r.options.Dir, seedsDir)))
	thinning, censuses := rescue.Pass{Runtime: host.Real, Progress: r.options.Progress}, []*rescue.Census(nil)
	for i, part := range r.Evidence.Source.Parts {
		if r.dropped(i) > 0 {
			thinning.Parts, censuses = append(thinning.Parts, part), append(censuses, &r.Evidence.Censuses[i])
		}
	}
	if err := thinning.ThinSeeds(ctx, seeds, censuses); err != nil {
		return nil, err
	}
	for i, census := range r.Evidence.Censuses {
		digest := census.Seed
		if edit := r.seedEdit(i); edit.Needed() {
			var err error
			if digest, err = edit.Rewrite(seeds); err != nil {
				return nil, err
			}
		}
		digests = append(digests, digest)
	}
	return digests, nil
}

// seedEdit is what the plan takes out of a part, or puts in doubt.
func (r *Restore) seedEdit(part int) rescue.SeedEdit {
	historyIn := func(parts []rescue.Shortened) rescue.History {
		if i := slices.IndexFunc(parts, func(s rescue.Shortened) bool { return s.Part == part }); i >= 0 {
			return parts[i].History
		}
		return nil
	}
	return rescue.SeedEdit{Part: r.Evidence.Source.Parts[part], Census: &r.Evidence.Censuses[part], Known: historyIn(r.Shortened), Unsure: historyIn(r.Doubted)}
}

// Uncuttable reads the parts that are shortened again, and returns the objects whose heads can't be put back whole.
func (r *Restore) Uncuttable(ctx context.Context) (objects []string, _ error) {
	for _, s := range r.Shortened {
		some, err := r.seedEdit(s.Part).Uncuttable(ctx, r.source)
		if err != nil {
			return nil, err
		}
		objects = append(objects, some...)
	}
	return objects, nil
}

// Close removes the files that only Execute needs.
func (r *Restore) Close() {
	if r.lock != nil {
		_ = r.lock.Close()
		_ = os.RemoveAll(filepath.Join(r.options.Dir, seedsDir)) // They only take room.
		r.lock = nil
	}
}

// placeSeeds puts each seed into the folders, in a directory, of the nodes that a new map gives its range to.
func (r *Restore) placeSeeds(ctx context.Context, m *pb.ClusterMap, dir string) error {
	if r.options.Fetch != nil {
		return nil
	}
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
