package rescue

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerlock/ledgerlock/internal/server/backup"
	"github.com/ledgerlock/ledgerlock/internal/server/replica"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// A filler finds, in other parts, the contents that a part has placeholders for. A request counts only if it is from
// the right entry and has the binding of the receipt, so a part from another history can give nothing wrong.
type filler struct {
	cluster pki.ClusterID
	wanted  map[uint64][]store.Gap // These are by the index of their entry.
	found   map[string][]byte      // These are by the key of their row.
}

// findLost returns what some backups have of the contents that a part lacks, by the keys of their rows.
func findLost(from loaded, part *pb.Part, shard *pb.ShardInfo, backups ...loaded) (map[string][]byte, error) {
	census, err := Verify(from.dir, part)
	if err != nil || census.Lost == 0 {
		return nil, err
	}
	f := filler{pki.ClusterID(part.Cluster), map[uint64][]store.Gap{}, map[string][]byte{}}
	for _, gap := range census.Gaps {
		f.wanted[gap.Index] = append(f.wanted[gap.Index], gap)
	}
	for _, b := range backups {
		for _, other := range b.Parts {
			if log := other.LogOf(); other == part || log.AsMade().Last < shard.First || shard.Last < log.First {
				continue
			}
			if err := f.search(b, other); err != nil && !errors.Is(err, backup.ErrDamaged) { // What came before the damage is sound.
				return nil, err
			}
		}
	}
	return f.found, nil
}

func (f filler) search(b loaded, part *pb.Part) error {
	r, _, err := backup.OpenPart(b.dir, backup.PartName(part.Shard.Id))
	if err != nil {
		return err
	}
	defer r.Close()
	for frame := new(pb.Transfer); !frame.End; {
		frame.Reset()
		if err := r.Read(frame); err != nil {
			return err
		}
		for _, row := range frame.Rows {
			if index, ok := store.EntryOfContents(row); ok {
				f.offer(index, row.Value)
			}
		}
		for _, e := range frame.Entries {
			requests, _ := replica.RequestsIn(e) // An entry that does not decode has committed none.
			for _, request := range requests {
				f.offer(e.Index, request.Data)
			}
		}
	}
	return nil
}

func (f filler) offer(index uint64, request []byte) {
	for _, gap := range f.wanted[index] {
		if f.found[gap.Key] == nil && isRequestOf(f.cluster, gap.Object, gap.Binding, request) {
			f.found[gap.Key] = bytes.Clone(request)
		}
	}
}

// isRequestOf reports whether an encoded request is the commit that a receipt's binding stands for.
func isRequestOf(cluster pki.ClusterID, object string, binding proof.Hash, encoded []byte) bool {
	request := new(pb.Request)
	return request.UnmarshalVTUnsafe(encoded) == nil && request.GetCommit() != nil && proof.Binding(cluster, object, request.GetCommit()) == binding
}

// filling passes on a part's frames, with contents in place of their placeholders. Such a row ends its frame, which could outgrow its limit otherwise.
func filling(read func(*pb.Transfer) error, contents map[string][]byte) func(*pb.Transfer) error {
	var rest *pb.Transfer
	return func(frame *pb.Transfer) error {
		if rest == nil {
			rest = new(pb.Transfer)
			if err := read(rest); err != nil {
				return err
			}
		}
		for i, row := range rest.Rows {
			if found := contents[string(row.Key)]; found != nil {
				row.Value = found
				frame.Rows, rest.Rows = rest.Rows[:i+1], rest.Rows[i+1:]
				return nil
			}
		}
		proto.Merge(frame, rest)
		rest = nil
		return nil
	}
}
