package rescue

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/ledgerlock/ledgerlock/internal/server/ledger"
	"github.com/ledgerlock/ledgerlock/internal/server/store"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
)

// As a last resort, a salvage remakes the heads that no store can read from their records (store/remake.go). That costs nothing
// if the store is complete, and the copy has no holes. Otherwise their fences may be too low, so a request that reads such a head
// might be decided otherwise than it was. The log then ends before the first.

// remaking is the work on one store's heads.
type remaking struct {
	*store.Remaker
	*Admin
	source offer
	shard  *pb.ShardInfo
	read   map[string][]byte // These heads could be read.
	gaps   []store.HeadRange // The latest reading has passed over these.
	exact  bool              // The remade heads decide every request as the lost ones would have.
	before uint64            // This is the first entry that reads a head which could not, or 0.
}

// surveyHeads finds out how many of the entries after a store can go with it. It fails unless that is worth a copy.
func (c *copier) surveyHeads(ctx context.Context, source offer, entries []*pb.Transfer_Entry) (*remaking, error) {
	m := &remaking{Remaker: store.NewRemaker(), Admin: c.Admin, source: source, shard: c.part.Shard, read: map[string][]byte{}}
	complete, err := m.isComplete(ctx)
	if err != nil {
		return nil, sourceError{err}
	}
	m.exact = complete && c.holesBeyond == nil
	firstNamed := map[string]uint64{}
	for _, e := range slices.Backward(entries) {
		eachRequest(e, func(request *pb.Request) {
			for _, name := range ledger.HeadsRead(request) {
				firstNamed[store.HeadKey(name)] = e.Index
			}
		})
	}
	unread, damaged, err := m.readHeads(ctx, slices.Sorted(maps.Keys(firstNamed)))
	if err != nil {
		return nil, sourceError{err}
	}
	last := source.StoreIndex + uint64(len(entries))
	for _, key := range unread {
		if index := firstNamed[key]; index <= last && !m.exact {
			m.before, last = index, index-1
		}
	}
	if !damaged || last <= *c.remakeBeyond {
		return nil, sourceError{fmt.Errorf("%s: its store can't be copied", source)}
	}
	return m, nil
}

// isComplete reports whether the store's records tell every head and fence.
func (m *remaking) isComplete(ctx context.Context) (bool, error) {
	rows, err := m.readValues(ctx, store.FirstValueKey)
	values := map[string][]byte{}
	for _, row := range rows {
		store.NoteValue(values, row)
	}
	return store.CompleteIn(values), err
}

// readHeads reads the heads that are left, up to the first damage, and then from each of some keys on. It returns those that it has passed over.
func (m *remaking) readHeads(ctx context.Context, keys []string) (unread []string, damaged bool, _ error) {
	m.gaps = nil
	for from, skip := m.Next, 1; from < store.PastHeads; {
		rows, until, err := m.readFrom(ctx, from)
		if err != nil {
			return nil, false, err
		}
		for _, row := range rows {
			m.read[string(row.Key)] = row.Value
		}
		if until > from {
			passed, _ := slices.BinarySearch(keys, until)
			from, keys, skip = until, keys[passed:], 1
			continue
		}
		if damaged = true; len(keys) > 0 && keys[0] == from { // The steps grow, since a whole table may be gone.
			n := min(skip, len(keys))
			unread, keys, skip = append(unread, keys[:n]...), keys[n:], 2*skip
		}
		next := store.PastHeads
		if len(keys) > 0 {
			next = keys[0]
		}
		if last := len(m.gaps) - 1; last >= 0 && m.gaps[last].Until == from {
			m.gaps[last].Until = next
		} else {
			m.gaps = append(m.gaps, store.HeadRange{From: from, Until: next})
		}
		from = next
	}
	return unread, damaged, nil
}

// readFrom returns all of the store's rows from one key until another, which is no higher if it meets damage at once.
func (m *remaking) readFrom(ctx context.Context, from string) (rows []*pb.Transfer_Row, until string, _ error) {
	p, err := m.dial(ctx, m.source.node, pb.Hello_TRANSFER)
	if err != nil {
		return nil, "", err
	}
	defer p.close()
	m.Progress(fmt.Sprintf("shard %d: reading the heads that are left on %s", m.shard.Id, m.source))
	p.Send(&pb.TransferRequest{
		Promise: committedTo(m.shard.Id, math.MaxUint64), Aside: m.source.Aside,
		Progress: &pb.Progress{Patch: &pb.Patch{From: []byte(from), Index: m.source.StoreIndex, Term: m.source.StoreTerm}},
	})
	var frame pb.Transfer
	if err := p.receive(&frame); err != nil {
		return nil, "", err
	}
	patch := frame.Progress.GetPatch()
	if patch.GetIndex() != m.source.StoreIndex || patch == nil {
		return nil, "", errors.New("its store has changed")
	}
	return frame.Rows, string(patch.Until), nil
}

// rest returns the heads and values that follow those which the store has sent by itself.
func (m *remaking) rest(ctx context.Context) ([]*pb.Transfer_Row, error) {
	if _, _, err := m.readHeads(ctx, m.Wanted()); err != nil {
		return nil, err
	}
	values, err := m.readValues(ctx, max(m.Next, store.FirstValueKey))
	if err != nil {
		return nil, err
	}
	return append(m.Heads(m.read, m.shard.Last), values...), nil
}

// readValues returns the store's values from a key on.
func (m *remaking) readValues(ctx context.Context, from string) (all []*pb.Transfer_Row, _ error) {
	for from < store.PastValues {
		rows, until, err := m.readFrom(ctx, from)
		if err == nil && until <= from {
			err = errors.New("its values are damaged")
		}
		if err != nil {
			return nil, err
		}
		all, from = append(all, rows...), until
	}
	return all, nil
}
