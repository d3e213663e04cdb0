package wal_test

import (
	"errors"
	"slices"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ledgerlock/ledgerlock/internal/server/wal"
	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pb"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
)

// meteredDir notes the size of each new segment, and has no space while it is full.
type meteredDir struct {
	host.Dir
	sizes []int64
	full  bool
	// fullAtSync makes the next sync of the directory find no room, and drop the newest file.
	fullAtSync bool
}

func (d *meteredDir) SyncDir() error {
	if !d.fullAtSync {
		return d.Dir.SyncDir()
	}
	d.fullAtSync = false
	must.Do(d.Remove(slices.Max(must.Get(d.List()))))
	return syscall.ENOSPC
}

func (d *meteredDir) CreateDirect(name string, size int64) (host.File, error) {
	if d.full {
		return nil, syscall.ENOSPC
	}
	d.sizes = append(d.sizes, size)
	return d.Dir.CreateDirect(name, size)
}

func openMetered(t *testing.T) (*wal.Log, *meteredDir) {
	dir := &meteredDir{Dir: must.Get(host.OpenDir(t.TempDir()))}
	log, _, err := wal.Open(dir, 2<<20)
	must.Do(err)
	t.Cleanup(func() { _ = log.Close() })
	return log, dir
}

func writeEntry(log *wal.Log, index uint64) error {
	entry := &raftpb.Entry{Index: &index, Data: make([]byte, 200<<10)}
	return log.Write(1, []*wal.Record{{Kind: wal.Append, Promise: &pb.Promise{LastIndex: index}, Entries: []*raftpb.Entry{entry}}})
}

func TestSegmentsStartSmallAndGrowUpToTheirLimits(t *testing.T) {
	log, dir := openMetered(t)
	for index := uint64(1); len(dir.sizes) < 5; index++ {
		if must.Do(writeEntry(log, index)); len(dir.sizes) == 4 {
			log.LimitSegments(256 << 10)
		}
	}
	must.Equal(t, [5]int64(dir.sizes), [...]int64{512 << 10, 1 << 20, 2 << 20, 2 << 20, 256 << 10})
}

func TestAWriteThatFindsNoRoomCanBeMadeAgain(t *testing.T) {
	log, dir := openMetered(t)
	must.Do(errors.Join(writeEntry(log, 1), writeEntry(log, 2)))
	dir.full = true
	must.Equal(t, errors.Is(writeEntry(log, 3), wal.ErrNoRoom), true)
	dir.full, dir.fullAtSync = false, true
	must.Equal(t, errors.Is(writeEntry(log, 3), wal.ErrNoRoom), true)
	must.Do(writeEntry(log, 3))
	again, logs, err := wal.Open(dir, 2<<20)
	must.Do(errors.Join(err, again.Close()))
	must.Equal(t, len(logs[0].Entries), 3)
}
