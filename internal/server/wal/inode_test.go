package wal

import (
	"syscall"
	"testing"
	"time"

	"github.com/ledgerlock/ledgerlock/internal/shared/host"
	"github.com/ledgerlock/ledgerlock/internal/shared/pki"
	"github.com/ledgerlock/ledgerlock/internal/testing/must"
	"github.com/ledgerlock/ledgerlock/internal/testing/sim/machine"
)

// badInode is a directory with one file that can be neither opened nor removed.
type badInode struct {
	host.Dir
	name string
}

func (d badInode) Open(name string) (host.File, error) {
	if name == d.name {
		return nil, syscall.EBADMSG
	}
	return d.Dir.Open(name)
}

func (d badInode) Remove(name string) error {
	if name == d.name {
		return syscall.EBADMSG
	}
	return d.Dir.Remove(name)
}

func TestASegmentWithADamagedInodeIsPassedOver(t *testing.T) {
	r := newRig(t, 1)
	r.write(entries(1, 1, 1, 1))
	r.write(entries(1, 1, 2, 2))
	r.NewMachine("node").Do(pki.Identity{}, time.Minute, func(p *machine.Process) {
		l, replayed, err := Open(badInode{p.Dir(r.disk), r.disk.Names()[1]}, segmentSize)
		must.Do(err)
		must.Equal(t, replayed[1].Promise.LastIndex, 1)
		l.Stored(1, 1)
		must.Do(l.Write(3, []*Record{entries(1, 1, 2, 2)}))
		must.Do(l.Collect())
	})
}
