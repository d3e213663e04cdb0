package adminrecord

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/ledgerlock/ledgerlock/internal/shared/blob"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/memstore"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// smallDisk is a place with a name, which takes only so many more objects.
type smallDisk struct {
	blob.Store
	name string
	room atomic.Int64
}

func (d *smallDisk) String() string { return d.name }

func (d *smallDisk) Create(ctx context.Context, name string, fill func(io.Writer) error) error {
	if d.room.Add(-1) < 0 {
		return syscall.ENOSPC
	}
	return d.Store.Create(ctx, name, fill)
}

func TestWhereverAMoveStopsTheRecordIsReadWithNoCluster(t *testing.T) {
	const entries, plenty = 6, 1000
	for room := range int64(entries + 2) {
		s := newScene(t)
		for range entries - 1 {
			s.add(s.first, new(pb.RecordEntry))
		}
		disks := map[string]*smallDisk{"old": {Store: s.store}, "small": {Store: memstore.New()}, "third": {Store: memstore.New()}}
		for name, disk := range disks {
			disk.name = name
			disk.room.Store(plenty)
		}
		at := func(where string) *Record {
			return must.Get(In(func(where string) (blob.Store, error) { return disks[where], nil }, where, s.first))
		}
		move := func(to string) error {
			return new(Keeper).moveEntries(t.Context(), new(pb.ClusterMap), at("old"), at(to))
		}
		disks["small"].room.Store(room)
		is(t, move("small"), ErrUnreachable)

		if room < entries-1 { // The copy has failed, so nothing depends on that place, and it does not pass for the record.
			_, err := at("small").Read(t.Context())
			must.Equal(t, errors.Is(err, ErrDamaged) || errors.Is(err, ErrAbsent), true)
			must.Get(at("old").Append(t.Context(), "", new(pb.RecordEntry)))
			disks["small"].room.Store(plenty)
			must.Do(move([]string{"third", "small"}[room%2]))
		}
		disks["small"].room.Store(plenty)
		must.Equal(t, must.Get(at("old").Read(t.Context())).Head.Number >= entries+2, true)
	}
}
