package store

import (
	"encoding/binary"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Missing is the kind of a record that stands for consecutive versions of an object, whose receipts no copy of the store could read.
// It lies where the last of them did, and links to the receipt before the first. So a chain is whole, whatever is missing from it.
// It has only an object, the Head of the last version, and First. That head's hash is zero if it is not known.
//
// Only a salvage makes one (salvage_bridge.go), and only for a new epoch: its floor makes every ID without a record too old to tell.
// The kind is also the first byte of the record's body, which needs feature level 2.
const Missing proof.Kind = 0x82

// MissingVersions are those that one such record stands for.
type MissingVersions struct {
	Object string        `json:"object"`
	First  proof.Version `json:"first"`
	Last   proof.Version `json:"last"`
}

// isLink reports whether the record is part of its object's chain.
func (f *Found) isLink() bool { return f.Kind == proof.Receipt || f.Kind == Missing }

// withinHorizon leaves out the versions that a retention would have dropped. Before the horizon it keeps only an object's last.
func (f *Found) withinHorizon(horizon position) {
	if f.position < horizon {
		f.First = f.Head.Version
	}
}

// appendMissing appends a record of the kind Missing, with its link.
func appendMissing(b []byte, f *Found) []byte {
	var back position
	if f.previous != 0 {
		back = f.position - f.previous
	}
	body := binary.AppendUvarint(binary.AppendUvarint([]byte{byte(Missing)}, uint64(f.First)), uint64(f.Head.Version))
	return wal.AppendSized(binary.AppendUvarint(b, uint64(back)), append(wal.AppendSized(body, f.Head.Hash[:]), f.Object...))
}

func parseMissing(body []byte, f *Found) error {
	in := wal.NewCursor(body[1:])
	f.Kind, f.First, f.Head.Version = Missing, proof.Version(in.Number()), proof.Version(in.Number())
	hash := in.Sized()
	if len(hash) != len(proof.Hash{}) || f.First == 0 || f.First > f.Head.Version {
		return corrupt("a record of missing versions is malformed")
	}
	f.Head.Hash, f.Object = proof.Hash(hash), string(in.Rest())
	return nil
}

// addFound is add for a record of any kind.
func (x *index) addFound(r *Found) {
	locator := proof.Locate(r.Object)
	if r.Kind != Missing {
		x.add(&r.Statement, r.Object, locator, r.position)
		return
	}
	for version := (r.First + milestoneEvery - 1) / milestoneEvery * milestoneEvery; version <= r.Head.Version; version += milestoneEvery {
		x.milestones = append(x.milestones, milestone{objectVersion{r.Object, version}, locator, r.position})
	}
}

// HasMissing reports whether some rows have a record of the kind Missing.
func HasMissing(rows []*pb.Transfer_Row) bool {
	return slices.ContainsFunc(rows, func(row *pb.Transfer_Row) bool {
		for in := wal.NewCursor(row.Value); isPositioned(row, recordsRow) && in.More(); {
			in.Number()
			if body := in.Sized(); len(body) > 0 && body[0] == byte(Missing) {
				return true
			}
		}
		return false
	})
}
