package rescue

import (
	"strconv"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// An accepted loss has told clients that the IDs which it gave up can never commit, so no restore may bring those back.
// The source's own map has the losses before it. The access log, of which the admin has a copy, has those after it.

// UpToLastVerdicts returns a manifest whose parts end with their last verdicts. The entries of an idle shard bring back no ID.
func UpToLastVerdicts(b *pb.Backup, censuses []Census) *pb.Backup {
	b = b.CloneVT()
	for i, part := range b.Parts {
		part.Log.LastIndex = max(censuses[i].LastVerdict, censuses[i].lastOfObject)
	}
	return b
}

// CheckGivenUp fails if a source has entries that an accepted loss has given up. Later are the admins' acts that followed the source's map.
func CheckGivenUp(b *pb.Backup, later []*pb.Act) error {
	for _, part := range b.Parts {
		from, last := part.LogOf().Id, part.Log.GetLastIndex()
		for _, shard := range b.Map.Shards[1:] {
			if last == 0 || shard.Last < part.Shard.First || part.Shard.Last < shard.First {
				continue
			}
			cut := cutOf(b.Map, shard, from, last)
			for _, loss := range lossesAfter(shard, later) {
				// The indexes run on through splits, so a loss that has kept fewer entries has cut the log of whichever shard had them.
				if loss.gaveUp(from, last) || from < loss.heir && last > loss.Index && !shard.Unborn {
					cut = loss.Loss
				}
			}
			if cut != nil {
				return errGivenUp(part, cut)
			}
		}
	}
	return nil
}

// lossesAfter returns the losses that some acts have released, of a shard and of those that came from it.
func lossesAfter(shard *pb.ShardInfo, acts []*pb.Act) (released []inheritance) {
	family := map[uint32]*pb.Loss{shard.Id: shard.Loss}
	for _, act := range acts {
		id, _ := strconv.ParseUint(act.Subject, 10, 32) // Any other subject gives 0, which is no shard with objects.
		subject, made := uint32(id), uint32(detailOf(act, "new_shard", 0))
		switch loss, related := family[subject]; {
		case !related:
		case act.Kind == "split_shard":
			family[made] = nil
		case act.Kind == "accepted_loss":
			family[made] = &pb.Loss{Lost: subject, Shard: uint32(detailOf(act, "log_of_shard", id)), Index: detailOf(act, "last_entry_kept", 0)}
		case act.Kind == "released_shard" && loss != nil:
			released = append(released, inheritance{loss, subject})
		}
	}
	return released
}

// detailOf returns one of an act's numbers, or a default if it lacks that.
func detailOf(act *pb.Act, name string, otherwise uint64) uint64 {
	for _, detail := range act.Details {
		if number, err := strconv.ParseUint(string(detail.Data), 10, 64); detail.Name == name && err == nil {
			return number
		}
	}
	return otherwise
}
