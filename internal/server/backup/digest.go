package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// SeedDigest identifies the seed of a new epoch by all that a replica takes from it. Two parts that end at the same entry
// may lack different records, and replicas that started from both would decide later requests differently.
//
// It does not depend on how the rows are cut into frames, which varies between two readings of an archive.
// Maps record it (pb.Loss.Seed), so its definition is part of their format.
type SeedDigest struct {
	hash    hash.Hash
	scratch []byte
}

// NewSeedDigest starts with a seed's first frame.
func NewSeedDigest(header *pb.Part) *SeedDigest {
	d, log, flag := &SeedDigest{hash: sha256.New()}, header.Log, map[bool]uint64{true: 1}
	d.write('p', uint64(header.FirstEpoch), uint64(header.Shard.Id), log.StoreIndex, log.StoreTerm, log.LastIndex, flag[log.Bequest], flag[header.RemadeHeads])
	for _, hole := range header.Holes {
		d.write('h', hole.From, hole.To)
	}
	return d
}

// Add takes the next frame.
func (d *SeedDigest) Add(frame *pb.Transfer) {
	for _, row := range frame.Rows {
		d.write('r', uint64(len(row.Key)), uint64(len(row.Value)))
		d.hash.Write(row.Key)
		d.hash.Write(row.Value)
	}
	for _, e := range frame.Entries {
		d.write('e', e.Index, e.Term, uint64(e.Type), uint64(len(e.Data)))
		d.hash.Write(e.Data)
	}
}

// Sum returns the digest of the frames so far.
func (d *SeedDigest) Sum() []byte { return d.hash.Sum(nil) }

func (d *SeedDigest) write(kind byte, numbers ...uint64) {
	d.scratch = append(d.scratch[:0], kind)
	for _, n := range numbers {
		d.scratch = binary.AppendUvarint(d.scratch, n)
	}
	d.hash.Write(d.scratch)
}
