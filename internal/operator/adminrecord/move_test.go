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

const plenty = 1000

type disks map[string]*smallDisk

// newDisks returns the scene's place, as old, and two empty ones.
func newDisks(s *scene) disks {
	all := disks{"old": {Store: s.store}, "small": {Store: memstore.New()}, "third": {Store: memstore.New()}}
	for name, disk := range all {
		disk.name = name
		disk.room.Store(plenty)
	}
	return all
}

func (d disks) open(s *scene, where string) *Record {
	return must.Get(In(func(where string) (blob.Store, error) { return d[where], nil }, where, s.first))
}

func (d disks) move(s *scene, from, to string) error {
	return new(Keeper).moveEntries(s.Context(), new(pb.ClusterMap), d.open(s, from), d.open(s, to))
}

func TestWhereverAMoveStopsTheRecordIsReadWithNoCluster(t *testing.T) {
	const entries = 6
	for room := range int64(entries + 2) {
		s := newScene(t)
		for range entries - 1 {
			s.add(s.first, new(pb.RecordEntry))
		}
		disks := newDisks(s)
		at := func(where string) *Record { return disks.open(s, where) }
		move := func(to string) error { return disks.move(s, "old", to) }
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

func TestAnEarlierPlaceNeverPassesForTheRecordWhileThatMovesBack(t *testing.T) {
	for round := range int64(60) { // Entries are copied side by side, so each amount of room needs several rounds.
		s := newScene(t)
		disks := newDisks(s)
		must.Do(disks.move(s, "old", "third"))
		for range 3 {
			must.Get(disks.open(s, "third").Append(t.Context(), "", new(pb.RecordEntry)))
		}
		disks["old"].room.Store(round % 4)
		is(t, disks.move(s, "third", "old"), ErrUnreachable)
		_, err := disks.open(s, "old").Head(t.Context())
		is(t, err, ErrShort)
	}
}
