package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/seal"
)

// loaded is a backup with its manifest.
type loaded struct {
	*pb.Backup
	dir backup.Place
}

// Combine writes a backup that has, for each shard, the part of two backups that reaches further, with any contents and records that it lacks
// and the other has. It has the newer map.
// A restore takes one backup, and a salvage may lack a shard that an earlier backup has.
// The root keys are needed only to fill a hole from the entries with which a part ends.
func Combine(dir, one, other backup.Place, roots ...seal.RootKey) error {
	return CombineAs(nil, dir, one, other, roots)
}

// CombineAs is Combine by an admin, who may be nil. It signs the result only if admins of that one's CA have signed all of both.
func CombineAs(admin *pki.Credentials, dir, one, other backup.Place, roots seal.RootKeys) error {
	return blob.PastConflicts(func() error { return combine(admin, dir, one, other, roots) })
}

func combine(admin *pki.Credentials, dir, one, other backup.Place, roots seal.RootKeys) (err error) {
	newer, older := loaded{dir: one}, loaded{dir: other}
	if newer.Backup, err = Load(one); err != nil {
		return err
	}
	if older.Backup, err = Load(other); err != nil {
		return err
	}
	if cmp.Or(cmp.Compare(newer.Map.Version, older.Map.Version), cmp.Compare(newer.TakenMs, older.TakenMs)) < 0 {
		newer, older = older, newer
	}
	newer.Map = withSplits(newer.Map, splitsAfter(newer.Map, older.Map))
	lock, err := lockEmpty(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	var written []string
	defer removeOnError(dir, &written, &err)
	b := newer.CloneVT()
	b.Parts, b.KeyGeneration = nil, max(newer.KeyGeneration, older.KeyGeneration)
	for _, shard := range newer.shards(older) {
		from, part, err := further(newer, older, shard)
		if err != nil {
			return err
		} else if part == nil {
			continue
		}
		written = append(written, backup.PartName(shard.Id))
		if part, err = combinePart(dir, shard, part, from, newer, older, roots); err != nil {
			return err
		}
		b.Parts = append(b.Parts, part)
	}
	written = append(written, AccessFile, backup.Manifest)
	if err := combineAccess(dir, newer, older); err != nil {
		return err
	}
	if admin != nil && (!newer.isSignedUnder(admin.CA) || !older.isSignedUnder(admin.CA)) {
		admin = nil
	}
	return backup.SaveManifest(dir, b, admin)
}

// combinePart writes a shard's file from a part of one of two backups, with the contents and the records that only the other has.
func combinePart(dir backup.Place, shard *pb.ShardInfo, chosen *pb.Part, from, newer, older loaded, roots seal.RootKeys) (*pb.Part, error) {
	contents, err := findLost(from, chosen, shard, newer, older)
	if err != nil {
		return nil, err
	}
	part, lender := chosen.CloneVT(), older
	if from.Backup == older.Backup {
		part, lender = standIn(part, shard, newer.partOf(shard)), newer
	} else if chosen.Shard.Id != shard.Id {
		part = standIn(part, shard, older.partOf(shard))
	}
	part.Shard = shard
	copyChosen := func() (*pb.Part, error) {
		copied, err := copyPart(from.dir, chosen, dir, backup.PartName(shard.Id), contents)
		part.Sha256, part.Bytes = copied.GetSha256(), copied.GetBytes()
		return part, err
	}
	other := partFor(lender.Backup, shard)
	if _, err := copyChosen(); err != nil || len(part.Holes) == 0 || other == nil {
		return part, err
	}
	filled, err := fillHoles(dir, newer.Map, part, lender, other, roots)
	if filled == nil {
		return part, err
	} else if _, err := Verify(dir, filled); err != nil { // The other's records are of another history.
		part.Unread = append(part.Unread, fmt.Sprintf("%s, whose records do not fit its holes: %v", lender.dir, err))
		return copyChosen()
	}
	return filled, nil
}

func (b loaded) partOf(shard *pb.ShardInfo) *pb.Part {
	if i := slices.IndexFunc(b.Parts, func(p *pb.Part) bool { return p.Shard.Id == shard.Id }); i >= 0 {
		return b.Parts[i]
	}
	return nil
}

// shards returns those of the backup's map, in the order of their ranges, each with the range that its part was taken with.
// A child that the map calls unborn takes its range from its parent if this backup has a part of it, or the other has its log.
func (b loaded) shards(other loaded) (shards []*pb.ShardInfo) {
	for _, s := range b.Map.Shards[1:] {
		part, others := b.partOf(s), other.partOf(s)
		if s.Unborn {
			if part == nil && (others.GetLog().GetLastIndex() == 0 || others.LogOf().Id != s.Id) {
				continue
			}
			parent := shards[len(shards)-1]
			parent.Origin, parent.Last = parent.AsMade(), s.First-1
		}
		shard := cmp.Or(part.GetShard(), s).CloneVT()
		if s.Last < shard.Last { // Only the other backup has told of that split.
			shard.Origin, shard.Last = shard.AsMade(), s.Last
		}
		shards = append(shards, shard)
	}
	return shards
}

// further returns the part that a shard should go on from, or nil if neither backup has one.
func further(newer, older loaded, shard *pb.ShardInfo) (loaded, *pb.Part, error) {
	own, other := newer.partOf(shard), partFor(older.Backup, shard)
	if parent := partFor(newer.Backup, shard); own == nil && parent != nil && shard.Last <= parent.Shard.Last {
		own = parent
	}
	if other == nil {
		return newer, own, nil
	}
	err := checkDescent(older.Backup, other, newer.Parts[0].Cluster, newer.Rehearsal, newer.Map, shard)
	if errors.Is(err, errForeign) {
		return newer, nil, fmt.Errorf("%s does not go with %s: %w", older.dir, newer.dir, err)
	}
	if err != nil || own != nil && !reachesFurther(other, own) {
		return newer, own, nil
	}
	census, err := Verify(older.dir, other)
	if err != nil || !census.holds(other, shard) {
		return newer, own, err
	}
	return older, other, nil
}

// reachesFurther compares two parts of one shard's history. A parent's log goes on after a split, but only for its own range,
// so the indexes of two shards' logs can't be compared. A shard has a higher ID than its ancestors, and starts with all that they had.
func reachesFurther(part, than *pb.Part) bool {
	if part.LogOf().Id != than.LogOf().Id && part.Log.LastIndex > 0 && than.Log.LastIndex > 0 {
		return part.LogOf().Id > than.LogOf().Id
	}
	return part.Log.LastIndex > than.Log.LastIndex
}

// standIn labels an ancestor's part, or an older backup's, as a shard's. It keeps the gaps of the part that it replaces, which may be nil.
func standIn(older *pb.Part, shard *pb.ShardInfo, replaced *pb.Part) *pb.Part {
	part := older.CloneVT()
	part.Shard, part.Source, part.Current = shard, older.LogOf(), false
	part.Unread = append(part.Unread, replaced.GetUnread()...)
	if replaced.GetReached() > part.Log.LastIndex {
		part.Reached = max(part.Reached, replaced.Reached)
	}
	return part
}
