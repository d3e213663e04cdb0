package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/shared/proof"
)

// Below feature level 2, a shard keeps every generation, in three values: its key, its activation and its retirement.
// They stay there at later levels.

// longGap is the number of skipped generations from which a value says where they end. It is part of level 1's rules.
const longGap = 256

const keyFormat = "key/%d"

func keyName(generation uint64) string { return fmt.Sprintf(keyFormat, generation) }

// gapName names the value that says where a long run of skipped generations ends.
func gapName(first uint64) string { return fmt.Sprintf("gap/%d", first) }

// tenureName names the value that holds one end of a generation's time as the active one: a statement with no object.
func tenureName(generation uint64, end proof.Kind) string {
	return fmt.Sprintf("tenure/%d/%d", generation, end)
}

// lastUnpaged returns the last generation that has values of its own, or 0.
func lastUnpaged(shard *pb.ShardState) uint64 {
	if shard.Kept == nil {
		return shard.Keyring.GetActive()
	}
	return shard.Kept.Unpaged
}

// rotateUnpaged stores a rotation below level 2.
func (l *Ledger) rotateUnpaged(from uint64, to *pb.Keyring, at *pb.RotationPoint) {
	if to.Active > from+longGap {
		l.store.SetValue(gapName(from+1), binary.AppendUvarint(nil, to.Active))
	}
	l.recordUnpaged(proof.Retirement, from, at)
	l.recordUnpaged(proof.Activation, to.Active, at)
	l.store.SetValue(keyName(to.Active), to.ActiveKey)
}

func (l *Ledger) recordUnpaged(end proof.Kind, generation uint64, at *pb.RotationPoint) {
	if generation != 0 {
		l.store.SetValue(tenureName(generation, end), rotationStatement(end, generation, at).AppendBody(nil))
	}
}

// unpagedTenure reads what recordUnpaged has stored, or returns nil.
func (l *Ledger) unpagedTenure(generation uint64, end proof.Kind) (*pb.RotationPoint, error) {
	body, err := l.store.Value(tenureName(generation, end))
	if body == nil {
		return nil, err
	}
	s, err := proof.ParseBody(body)
	if err != nil {
		return nil, fmt.Errorf("%w: the rotations of key generation %d: %w", store.ErrCorrupt, generation, err)
	}
	return &pb.RotationPoint{Shard: s.Shard, Epoch: s.Epoch, Index: s.Index, TimeMs: s.TimeMillis}, nil
}

// rewrapUnpaged puts a generation's key under a root key, and returns the next generation to look at.
func (l *Ledger) rewrapUnpaged(generation uint64, root string) (next uint64, err error) {
	next = generation + 1
	wrapped, err := l.store.Value(keyName(generation))
	if err != nil {
		return 0, err
	}
	if wrapped == nil { // That generation was never active here.
		gap, err := l.store.Value(gapName(generation))
		end, _ := binary.Uvarint(gap)
		return max(next, end), err
	}
	if wrapped, err = l.roots.Current().Rewrap(proof.KeyGeneration(generation), wrapped, root); err == nil {
		l.store.SetValue(keyName(generation), wrapped)
	}
	return next, err
}
